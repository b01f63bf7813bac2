# After a lost link to its engine, nobody paid for a prompt

Found by an independent test of this round's fixes (model-run).

**How it showed.** A request of 24,004 tokens was charged 4.

**Cause.** Placed again, the attempt looked like a second one to its engine, which said that another pays. The front believed that.

**Fix.** An attempt that was told to pay stays the payer.

**Test.** `test_an_attempt_that_was_told_to_pay_still_does_after_a_lost_link`.

**Cost.** Two attempts that began at different engines both pay, even if they meet at one later.
