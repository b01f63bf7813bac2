# Marks of 3/20 became 0.5, and a listed 20% became 0.02

**Found by** an independent test of constraints (model-run), on Granite 3.1 1B. Both came with [two earlier fixes](steps-lists-and-an-element.md), and were never released.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Under `multipleOf: 0.5`, marks of 2/20, 3/20 and 4/20 all gave 0.5 | A fraction whose first decimal was refused counted as rounded, whichever digit the model was then pushed to | It counts as rounded only within 0.25 of its quotient. Otherwise its first number returns. No nearest multiple of a step up to 0.5 is further off |
| Under `enum: [0.02, 0.05, 0.2]`, 20% gave `20.0e-03` | The model is pushed to an exponent that it never meant. When its digit there was refused too, chance chose among the allowed ones | It is then pushed to a 2, as for a percentage. A digit of its own that is allowed stays |

**Measured** on model-written texts, at temperatures 0 and 1. No reply that was right became wrong.

| replies | before | now |
| --- | --- | --- |
| 48 marks under a step of 0.5 or 0.25, that keep their first number | 17 | 25 |
| 40 quantities under those steps, that end at a nearest multiple | 33 | 33 |
| 92 under an `enum` of numbers, that are right | 73 | 83 |

The 494 replies to the prompts of `benchmarks.model.facts` and `benchmarks.model.doubts` are the same, with their digests.

**Still open.** [Some of both kinds](what-a-constraint-cannot-tell.md#steps-and-listed-numbers) are still wrong.

**Tests.** In `tests/model/test_doubts.py`, those of a multiple that is far from its fraction, and of a listed number whose exponent is refused.

**Cost.** Each push under a schema searches the last tokens once more. These requests have revision 3 already.
