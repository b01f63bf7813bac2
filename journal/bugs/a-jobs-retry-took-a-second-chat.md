# A plain retry of a running job counted as a second chat

Found by an independent test of clients' records (model-run).

**How it showed.** With a limit of one chat, the retry got 429.

**Cause.** A job counted under its own key, and a plain request under its id's.

**Fix.** A job's ticket has its id's key, and it counts under that.

**Test.** `test_a_plain_retry_shares_its_jobs_chat`.

**Cost.** A job that an earlier release accepted still counts apart.
