# Streaming a job took a chat

Found by an independent test of jobs (model-run).

**How it showed.** With a limit of one chat, streaming a job at another coordinator gave 429 to a chat there.

**Cause.** A follower runs the job's whole task, which counted a chat.

**Fix.** Only the front whose job it is counts one.

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** None.
