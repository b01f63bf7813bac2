# Another field's bound cut a listed 150% to 1

**Found by** an independent test of constraints (model-run), on Granite 3.1 1B.

**How it showed.** Under `enum: [0.5, 1.0, 1.5, 2.0]`, "Zoom 150%" gave 1.5, but 1 if any other field had a `minimum`.

**Cause.** A number that can't end is taken back if the schema has a bound anywhere. After `150`, a listed 1.5 and a maximum of 1 allow the same next tokens.

**Fix.** A number from 101 to 999 whose hundredth is listed in the schema is first pushed past its point. There a listed number allows only zeros, and goes on to its exponent. A bounded one is taken back as before.
Shorter numbers are still begun anew, which serves them well: 50% then begins with a 0.

**Failed try.** Letting the bounded one take an exponent if that was likely, as other bounded numbers may. An opacity of 120% under a maximum of 1 became 0.0012.

**Measured** on model-written texts, at temperatures 0 and 1. Of 48 listed numbers beside a bound, 29 were right, and all are now. Of 12 bounded ones whose hundredth another field lists, none changed.
The 494 replies to the prompts of `benchmarks.model.facts` and `benchmarks.model.doubts` are the same, with their digests.

**Test.** `test_another_values_bound_does_not_cut_a_listed_number` in `tests/model/test_doubts.py`.

**Cost.** Such a bounded number costs two or three more passes. These requests have revision 3 already.

## The fix was undone

An independent try of it (model-run) asked for 100% under `[0.5, 1, 1.5, 2]`, beside a bound. Of 18 replies none was right, against 16 at `fd5caab`: the model was pushed from `1` to `15`, and the new rule then kept `150`.
So the rule and its tests are gone, and the bug is [open](../../README.md#known-issues).
