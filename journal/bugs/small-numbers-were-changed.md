# Under bounds of 0 to 1, 1.6e-19 became 1.0

**Found by** a review of [the fix that caused it](schemas-changed-numbers.md) (model-run). It was never released.

**How it showed.** Granite gave 1.0 for the elementary charge. It also gave 1 for 10%, 18% and 87%.

**Cause.** To keep 80% from becoming 8e-05, a number could start out of bounds only if the prompt had scientific notation. And a leading 1
is within the bounds, so the 8 of 18 was refused, and the number ended.

**Failed tries,** on 46 model-written prompts.

- *The logits at the first digit.* The logit of 0 was up to 13.1 below the model's own digit before small numbers, and up to 14.5 before percentages.
  That of `e` was 16 to 25 below, and 23 to 29. Neither tells them apart.
- *Keeping the digits, and adding an exponent.* The nearest that fits makes 5% into 0.5. The model's own choice makes 8 out of 10 into 0.08.

**Fix.** Where the digits end, it is plain: the logit of `e` was at most 7.3 below the best for small numbers, and at least 12 for percentages.
So the model now writes its number, which nobody sees yet. If it is valid it stays. If it is not, and `e` is within 9, it gets the `e`.
Otherwise it is taken back, and begun with another digit, which after 10 to 99 is a 0. The prompt is not read.
`532e-9` is now allowed too, which also lets 10 be told from 100.

An engine takes tokens back as it does after a lie, once the logits under them are checked. Until then it settles, mirrors and releases none of them.
What was ruled out follows from the logits, so an engine that takes over needs only the tokens. One that is too small to see a number's end says so,
and the reply moves to a larger one.

**Measured** with `python -m benchmarks.model.doubts MODEL`: 40 further model-written texts, each as an extraction and as a call, one seed each.

| right, at temperatures 0 and 1 | the prompt's notation | a plain mask | now |
| --- | --- | --- | --- |
| 40 small numbers | 4, 4 | 20, 20 | 21, 20 |
| 40 shares | 32, 31 | 14, 14 | 40, 39 |

The 9 was chosen before these were run. They showed two slips. After 87, the digit drawn next was a 1, hence the 0. And a model that wanted ` x 10` was pushed to a digit, and then taken back (15 and 17 small numbers).
Now only `e` is offered there. The small numbers that are still wrong are about as many as under the plain mask: Granite does not know them, or writes 1 or 0 by itself.
The one share is a 0 for 9 out of 10, at temperature 1. On the 46 prompts, 1.5% still ends as 1.

`python -m benchmarks.model.facts MODEL` still has 149 and 150 of 153 right, against 145 and 143 under a plain mask of this grammar, and none runs on.
Its 1 for 92% remains: there Granite wants to write a string, and never begins 92.

**Tests.** `tests/model/test_doubts.py`; `tests/engine/test_doubts.py`, under lies, drafts, short memory and a move after each token; that of
a small number in `tests/model/test_tools.py`, which replaces the one that pinned the old rule; that of a reply in doubt in `tests/front/engines/test_long_prompts.py`.

**Cost.** Under bounds, a number is streamed once it has ended. Each try costs its passes, which the fleet computes and nobody is charged for:
about three for most percentages, and at most 64 and one more try at each place. `Start` has a new last field, and `Failed` a new cause, which only a front that sets
that field gets. These requests have revision 2.
