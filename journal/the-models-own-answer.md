# A reply is built from the model's own answer

This rule was replaced before its release: see [the next page](only-the-models-tokens.md).

**Problem.** After [three rounds](every-wanted-value.md), eight known gaps remained. `{"grams": 2}` could become `{"mg": 2}`, and `MW` could become `mW`. Text after a fence was never compared.
Each round had let the model write a second time under a mask, and had then listed the differences that were harmless. Every such list had holes.

**Decision.** A grammar only judges. When it refuses the likeliest token, the model finishes its answer alone. `mending.py` changes that answer's spelling, and the result is dictated through the same grammar.
Text that can't be read, and a dictated token that is refused, end the reply with 422. Nothing is drawn a second time, so nothing is compared.

This deleted the comparison, the look ahead for each refused token, a call's second try with its part of the grammar, and the separate rules for arguments between tags.

## Two earlier pages were wrong about takeovers

They held that values can't be dictated, since an engine that takes over knows nothing of the tokens that were taken back. But a front already resumes only from a token that has a digest, and skips the repeats.
So only a dictation's last token gets one. Mirrors get checked tokens all at once, and a dictation is checked only when whole.

The engine's tests then found two hangs. A chat that outgrew its memory lost its held tokens, and was promised the same memory again. And a pass that took back only its own pick was never removed.

## Options

All prompts and right answers are model-written, and all runs are of Granite 3.1 1B.

| option | why not |
| --- | --- |
| Refuse at the first bad token, and mend nothing | The simplest. Only 6 of 978 replies needed mending. But a fence would be an error, and other models write one often |
| Write `{` for the model | It is the old gap under a new name |
| Drop prose around the JSON | "In grams:" is prose |
| Mend the capitals of long words | `Mbar` and `mbar` are long. None of the 23 errors in those 978 replies was a capital |
| Double a backslash that begins no escape | Built first. A model-run review found `"it\'s"`, where it must go, and code in which it must stay |
| Finish the answer greedily | Built first. A model that always writes a fence then had no temperature |
| Take long padding for the answer's end | Built first. It could cut a list. It is now an error |

## Required calls

Left alone, Granite wrote a call that the grammar refuses in 31 of 102 prompts, mostly one tool's arguments before another's name. The second try had hidden that.
These are the same prompts at temperature 0. Later rows count a call as valid under either of two tags, and do not check formats.

| | invalid, of 102 | right facts |
| --- | --- | --- |
| The form of a call is explained | 15 | 59 |
| Limits stand in each parameter's description | 7 | 69 |
| That, and the opening is written up to the name | 7 | 71 |
| The opening, and no limits in words | 9 | 67 |
| **The opening, and limits in the system message** | 3 | 65 |

So Shoal writes a required call's opening. The caller has asked for that, and the model has said nothing yet. It does mean that such a call may differ from the one that the model would have begun in another order.

## The prompt

| change | without | with |
| --- | --- | --- |
| The answer's form is stated for every schema, `json_object` too: errors in 68 loose requests | 32 | 8 |
| It is repeated after the user's words: errors in 82 replies with prose or lists | 12 | 5 |
| "Never change a number that the user gives": numbers that the model itself made fit, of 44 that did not | 7 | 0 |

The second row's run also told the model to give only a list's main items. I left that out, since it invites dropping a payment. Its share of that gain was not measured.
The last sentence left ordinary numbers as they were: 105 right facts before and after. Shown `{"...": ...}` as a form, Granite copied the dots as keys.

## The rate of errors

**The aim of 1% is missed, at 5.0%.** `--prompts office` was written last, and each code ran it once, at temperatures 0 and 1.

| code | errors, of 300 | right facts, of 384 |
| --- | --- | --- |
| Before | 9 | 339 |
| After | 15 | 325 |

The 15 come from 11 prompts, and the 9 from 6, so the rise may be chance. In seven, Granite chose the wrong one of three tools, and had no value that fitted it. Six values broke a format, a pattern or a length,
one list was too long, and one answer was not the object asked for. No rule that keeps facts could serve those answers. Naming the tool first may cost right facts among several tools. That was not measured by itself.
On the sets that were used for tuning, the new rule gave 13 errors in 618 replies, as the old one had, and 10 in the 360 of `labels`, also as before. No larger model was measured.

## Costs

A mended reply does not stream from its first slip on, and a takeover starts again from there. Its dictation takes a pass for 16 tokens. A list of 48 numbers in quotes takes the reference one pass more than its own text.
Mending 650 bytes takes 9 ms of the engine's processor, and 64 kB take 0.8 s.

Some replies that 0.2.1 served rightly are now errors: prose before a call under a response format, a stray key beside a call's name, a comma before a closing bracket, and a fenced answer that `max_tokens` cuts.

## An independent test

This test was model-run, by a model that had written none of the code. It used new scripted answers in all six formats of calls, and 48 new requests to Granite. Twelve of those also went to 0.2.1.

| Find | Then |
| --- | --- |
| `"it\'s"` gained a backslash | An error |
| Prose became the value of a schema for a plain string | An error |
| An answer that ended at `[` became an empty list | An error |
| Every seed gave the same answer after a fence | Mended |
| Stop strings did not end the model's own answer, and all four plain prompts got 422 | Mended. Three of the four are served |
| White space could run on to the end of the context. The first fix then cut a list short | An error |
| A named tool got 422 if the model went on to another, even with parallel calls off | Served if they are off |
| `[1,250]` for a list of strings becomes two items | Left, since JSON reads it so |
| At temperature 1, a drawn 650 under a maximum of 500 becomes 65, if 65 is the likeliest answer | Left. It is what temperature 0 gives |

Six of the requests still get 422 where 0.2.1 gave a valid reply. They have a bare quote, a bare backslash, a missing argument, a stray key, a second tool after the named one, and a plain prompt under `json_object`.
Several were written to be hard, so that is no rate.

These held:

- 500 random values were written with random slips. None of the 411 that were served had changed or broke its schema. Ten that fitted were refused, for a Python escape, or for a number in quotes where strings are allowed too.
- For 100 of those, an engine with drafts and lying devices gave the reference's reply or error. Served ones were also the same after takeovers.
- Seven of Granite's requests were the same whole, streamed and retried, with `logprobs`, `n`, `stop` and a cut among them.
- Before the fixes, five were the same when both engines were killed in mid-reply, twice, and `shoal reference` agreed on the three that it was given.

**Tests.** `tests/model/test_mending.py` and `test_kept_values.py`, and `tests/engine/test_doubts.py` for takeovers.
