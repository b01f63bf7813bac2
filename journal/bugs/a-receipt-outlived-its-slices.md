# A receipt without a result goes unpaid once its version has retired (open)

**Found by** the project's own review of its limits (model-run).

**How it shows.** A worker has over 128 MiB of unconfirmed results, as in a long outage of the store. It then stops and loses its slices, as with `--memory-only`. If their version retires before it is back, the receipts beyond those 128 MiB are never paid.

**Cause.** A claim needs its result. The worker kept only the work, and nobody has the slices any more.

**Verdict.** A fix is possible, but none was built. To pay without a result would pay for every ticket, computed or not. So somebody must keep more:

- The worker could decline calls once its results fill their room. A result is up to 16 times as large as its work, so an outage of the store would stop chats that much sooner.
- It could write all results to its disk. That is up to 4 GiB beyond its volunteer's budget.
- Coordinators could keep a retired version's slices for a day. That takes a whole model's disk for each publish of that day, and must give way when the next needs room. This is the one to try.

**Test.** `test_a_receipt_without_a_result_is_paid_after_its_version_has_retired` in `tests/open/test_workers.py`.
