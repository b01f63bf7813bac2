# After an upgrade, a retry with a long decimal got a false 409

Found by an independent test of jobs (model-run).

**How it showed.** A request with a bound of 21 digits was answered under revision 7. Under revision 8, the same request got `id_reused`.

**Cause.** Revisions 6 and 7 hashed a schema with their notes of long decimals. A retry of their ids was read without any.

**Fix.** It is read with the notes that its revision made.

**Test.** `test_a_retry_is_read_with_the_long_decimals_that_its_revision_noted`.

**Cost.** None.
