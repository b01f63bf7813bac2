# Uploads at several fronts took everybody's room

Found by an independent test of jobs (model-run).

**How it showed.** One account stored 2,280 MB of the shared 2 GiB, and another's batch ended with `storage_full`.

**Cause.** Each front counted only its own uploads.

**Fix.** An upload stores a claim, and then counts all claims and files. Of several that don't fit together, the later give way. A batch counts only what is stored.

**Test.** `tests/front/jobs/test_shares.py`.

**Cost.** Each upload reads all files' heads once. A lost front's claims hold their room for two minutes.
