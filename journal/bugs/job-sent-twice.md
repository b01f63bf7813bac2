# An engine could send a dispatcher one job twice

**Found by** reading the code, in an independent test of the core (model-run).

**How it showed.** It was not seen on a running system. The dispatcher would close the link.

**Cause.** A dispatcher's word that it had dropped a job could cross with that job's second sending, and the engine then sent a third.

**Fix.** The engine answers that word with `Drop`.

**Test.** `test_a_job_that_a_dispatcher_may_still_have_is_dropped_before_it_is_sent_again`.

**Cost.** One small message.
