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

**What is left.** Retired slices give way to a publish that needs their room, and always leave as much free as they take, up to 32 GiB. Where every coordinator had to delete one, its receipts still go unpaid.
To hold up a publish, or to fill the store's disk, would be worse.

**An independent reading (model-run)** agrees that a claim can't be paid without its result. What is left is a choice between that credit and a publish or a full disk, and no proof that it has no fix.
