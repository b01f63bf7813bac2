# 1/1000 became 1, a listed number got 30 zeros, and XML lost an element

**Found by** independent tests of clients (model-run), and repeated on Granite 3.1 1B.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `1/1000` under `multipleOf: 0.01` gave 1 | The fraction was [begun anew](unfinished-numbers-were-cut.md) as `0.00`, and its 1 was refused. That counted as having no decimals, as in an integer, so the numerator returned | A zero stays if the model wanted a further decimal. An integer is told at its point, where only zeros may follow |
| 20% under `enum: [0.05, 0.1, 0.2]` gave `20.000…0e-02`, with 29 zeros | Only an exponent could end the 20, but a pushed model likes another zero better. Under bounds it is pushed to the `e`, but a listed number did not count as bounded | Where only a zero or an exponent may follow, it is pushed to the exponent |
| Under `tool_choice: "none"`, `<tool_calls>` in XML gave way to other text | Any tag that began with `tool_call` counted as a call | After other text, that tag is a call only if JSON follows it |

A listed number is not taken back as a bounded one is, since its own digits are right: 150% under `[0.5, 1.0, 1.5, 2.0]` ends as 1.5.

**Measured** on model-written texts. Each number is asked for as an extraction and as a call, at temperatures 0 and 1.

| replies | before | now |
| --- | --- | --- |
| 60 fractions under a step, that end at a nearest multiple | 16 | 29 |
| 36 such as 7/10, whose first number is wanted | 36 | 36 |
| 104 under `enum` or `const`, that are right | 100 | 100 |
| Of those, with over 20 zeros | 32 | 0 |

In none of 312 other replies under bounds did the number change. In the fractions that are still wrong, Granite ends its number by itself, works it out wrongly, or [writes a space before the `/`](what-a-constraint-cannot-tell.md#2--3-becomes-2).
Of 24 replies about an element `<tool_calls>`, 9 changed, and all of those now have it. None of 78 that tempt a call changed.
The 494 replies to the prompts of `benchmarks.model.facts` and `benchmarks.model.doubts` are the same, with their digests.

Three coordinators of `fd5caab`, and then of `faaec0d`, were upgraded in turn. At each stage, clients hung up on changed and unchanged requests, and retried at every front.
In each run none of 96 ids got a second answer, in 600 attempts. From `fd5caab`, only changed requests got 410, and only those that were still unfinished at the end.

**Tests.** In `tests/model/test_doubts.py`, those of a fraction that is finer than its step, of a listed number, of an element for several calls, and of odd numbers.
Rows of the test of a move in `tests/engine/test_doubts.py`. Those of revision 2 in `tests/front/ids/test_revisions.py` and `tests/engine/test_releases.py`.

**Cost.** With [the next fixes](numbers-begun-with-the-wrong-digit.md), all requests with a grammar have revision 3, but for those that allow no call to a model that thinks. All others keep theirs.
During an upgrade from `fd5caab`, they are [served as any changed request is](upgrades-mix-releases.md), and fronts of the two releases adopt none of each other's abandoned replies.
While the store is away, a new front leaves a copy of an answer with an old one, but an old front leaves none with a new one.
