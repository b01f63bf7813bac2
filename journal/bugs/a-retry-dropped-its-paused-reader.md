# A retried stream dropped a reader that paused

Found by an independent test of the front (model-run).

**How it showed.** A retry with 1.2 MB to catch up was cut, with no error, when its client read nothing for 40 s. A first attempt survives that.

**Cause.** Catching up used the limit of a reply that has ended, which is 30 s.

**Fix.** While a reply runs, catching up waits only at 4 MiB, under the rule for every running stream.

**Test.** `test_a_retry_that_catches_up_may_pause_as_a_first_attempt_may`.

**Cost.** A retry may buffer 4 MiB, as a first attempt may.
