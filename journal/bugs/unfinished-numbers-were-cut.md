# A number that the model had not ended was cut

**Found by** an independent test of clients on Granite 3.1 1B (model-run).

**How it showed.** "Cancel order 00457" called `cancel_order(order_id=0)`, and 09:05 became hour 0. "3/4 cup" became 3. Under bounds of 0 to 1 with
`multipleOf: 0.01`, 15% became 1. Under a maximum of 120, 125 became 12.

**Cause.** A pushed model's number was closed if it could end, whatever the model had wanted next. Only a number that an exponent could mend was taken back.

**Fix.** A refused digit or `/` shows that the number was not over, so it is taken back once, and begun with the digit that
it should have had. To tell `007` from `00`, the model may write zeros outside its grammar while they are held. Where another digit is allowed, it gets one, and does not end.

**Failed tries.** Choosing the likeliest other first digit, which would have made 007 into 1. Keeping the 0 that begins a fraction in any case, which made 2/5 into an integer 0.

**Measured** on 30 model-written texts that were written before the fix, each as an extraction and as a call, at temperatures 0 and 1.

| right | before | now |
| --- | --- | --- |
| 48 with leading zeros | 22 | 43 |
| 24 fractions | 7 | 17 |
| 24 such as 7/10, whose first number is wanted | 21 | 21 |
| 16 percentages under `multipleOf` | 9 | 16 |
| 8 just over a maximum, which should become it | 0 | 8 |

`python -m benchmarks.model.facts MODEL` had 149 and 150 of 153 right, as before.

**The fix hung a reply.** A later test (model-run) asked for `1.5e-0000`. The fourth zero left the grammar, the zeros were taken back to the second, which the grammar allows, and so on until
the deadline. Now only a second zero may leave the grammar. A first form of that also made `1.5e-0005` into `1.5e-000`. The same test saw `4/5` end as `0.0`, which now counts as having no decimals, so the 4 returns.

**The reverse,** a number below its minimum, is [still open](what-a-constraint-cannot-tell.md).

**Tests.** `test_a_number_that_cannot_stand_as_it_is_keeps_its_meaning` in `tests/model/test_doubts.py`. In `tests/engine/test_doubts.py`, replies of odd numbers under lies, drafts and moves.
A row of the test of a push had pinned 5 becoming 50 under a minimum. It now has `multipleOf`, and no bounds.

**Cost.** Under any grammar, a whole number is streamed once it has ended. A reply that `max_tokens` cuts may end in `00`. A ratio such as 3/5 under `number` becomes a decimal
if the model begins to copy it. These requests have revision 2.
