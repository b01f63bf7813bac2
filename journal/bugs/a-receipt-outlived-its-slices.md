# A receipt without a result went unpaid once its version had retired

**Found by** the project's own review of its limits (model-run).

**How it showed.** A worker has over 128 MiB of unconfirmed results, as in a long outage of the store. It then stops and loses its slices, as with `--memory-only`. If their version retired before it was back, the receipts beyond those 128 MiB were never paid.

**Cause.** A claim needs its result. The worker kept only the work, and nobody had the slices any more.

**Fix.** Coordinators keep a retired version's slices for as long as their check keys, which is a day, and fronts and origins give them out (`origin/retired_slices.py`).
With a slice store they keep only a note, by which a front still fetches the slice from there. Workers need no change.
The claim is checked as any other, so a liar gains nothing, and the ledger counts each piece once.

To pay without a result would pay for every ticket, computed or not. Two other ways were weighed and not built:

- The worker could decline calls once its results fill their room. A result is up to 16 times as large as its work, so an outage of the store would stop chats that much sooner.
- It could write all results to its disk. That is up to 4 GiB beyond its volunteer's budget.

**Tests.** `tests/worker/test_retired_receipts.py`, which was expected to fail before, and `tests/origin/test_retired_slices.py`.

**Cost.** A day's disk for the slices that each publish replaces. They are public for that day too.

**What that left.** Retired slices gave way to any publish that needed their room, and always left as much free as they took, up to 32 GiB. Where every coordinator had to delete one, its receipts went unpaid.
The choice between that credit and a publish is real, but it is the operator's, and Shoal made it unasked.

## A publish must ask

Every coordinator gets a publish's offer first, and now refuses it if it fits only in the room of retired slices. The error names `--drop-retired`, with which each frees just enough.
A coordinator that missed the offer waits, as for any lack of disk.

A refusal alone would have changed little. The sweep's margin would have deleted the same slices two seconds after a publish that only just fitted. So the margin is gone too.
They still go for two things that matter more: the store's own reserve, and a version that the cluster already serves. Each such delete is logged.

**Tests.** Two in `tests/origin/test_retired_slices.py` failed before.

**Cost.** A disk may now stay as full as the store's reserve allows for a day, and a second publish within that day may need the flag. That includes a rollback, which sends its slices again although they are among the retired ones.
