# A heavy background request held up everybody's heavy requests

A lead from a test of the front (model-run), which the test below confirmed.

**How it showed.** While one large background request waited for the store, no large request at that front was parsed.

**Cause.** Heavy bodies [take turns at being parsed](retries-held-large-bodies.md), and a job kept its turn until it was stored.

**Fix.** Its turn ends after the parsing. Only its own account's heavy jobs wait for the rest, which bounds their memory.

**Test.** `test_a_heavy_job_that_waits_for_the_store_holds_up_no_heavy_chat`.

**Cost.** A front may hold one parsed heavy job for each account, where it held one in all.
