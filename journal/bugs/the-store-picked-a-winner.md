# Restores and trials let a program choose between two stores

Independent tests of the store and of untried leads (model-run) found these in 0.3.0, on the real programs.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Moving an SQLite store back after a broken-off restore left it malformed for good | The restore wrote at the same path, and SQLite applied its WAL to the old file | A restore fills and checks a draft, and then swaps it in. A store that is set aside gets an empty WAL, which replaces any other when it is moved back |
| Members that returned one by one from a trial, or from an undone restore, copied that over the live data | The gate let the replica set that was founded later win | A member that holds another store waits, and says what to do. It notes its replica set's id, and inspects data without that note before it joins |
| Live folders then served the trial | A folder followed any shared store that was begun later | It follows only one that names its last, and never a trial. While its member's folder is newly put back, it follows none |
| The old store served on after a real restore, and took a revoked key | A folder accused only stores in its own past, and took a restore under 0.2.1 for a rehearsal | A live folder doubts every other live store of its cluster |
| A trial at a live address took all devices, or paid their receipts into its own ledger | It had the live name, tickets and URLs, and a higher epoch | It has its own of each. Its directory lists dispatchers under a new field, which only a worker that knows no live coordinator uses |
| `verify` passed a copy with a damaged WAL | It ignored the count of commits beside the file | It compares them. A copy without that file still can't be told |
| A restored batch failed every line | Its input was deleted between the backup's reading of heads and of parts | The backup then drops what was deleted, and copies changed jobs anew |
| Another cluster's backup from 0.2.0 replaced the store | It has no mark, so nothing was compared | The ledgers' salts are compared. Without those, a store that was founded with a mark refuses it |
| A restore set aside a store whose steward hung | Only the mark was watched, for 3 s | Tallies and the lead are watched too, for 20 s |

Looking for the same mistake showed that a member deleted its earlier `set-aside`, and that growth overwrote `store.sqlite.moved`. Both are now numbered.

## Tests

In `tests/store/`, `test_undoing.py` kills an SQLite restore after each commit and rename, and then both undoes and repeats it. `test_growth.py` brings another store's disk to real members.
`test_every_step.py` does the same for a trial, and for both at `store_uri` on a real MongoDB. `test_host_orders.py` stops both on three members, and undoes or finishes them in every order of hosts. Its commands, folders and gate are real, but an SQLite file stands for each replica set. These showed no further bug.
`test_histories.py` draws orders of hosts, restores and trials, with real folders but stores in memory. See also `test_trials.py`, `test_trial_devices.py`, `test_backed_up_jobs.py` and `test_replacing.py`.

An older check, of a backup made after half a restore, watched the WAL in the store's place to time its interruption. Its copy watches the draft's, and has had no second reader yet.

## Wrong turns

Our first try read the present store's mark with SQLite's `immutable=1`, which creates a missing file. That empty file made a resumed move take the half-moved store for another one. An existing test caught it.

A live worker still joined a trial in one run of the new test. A restored map names no coordinator at first, and that empty directory made it forget its live fronts. It now keeps them.

We did not let a backup hold parts back from deletion, since a deleted file would then outlive its delete.

## Costs

- Where 0.3.0 chose, the store now waits for the operator. A rehearsal in a live folder under 0.2.1 counts as real.
- A restore over a store at `store_uri` waits 17 s longer, and each member inspects its disk once at its upgrade.
- Tabs and older workers can't lend to a trial. All trials of a cluster share one name.
- In a folder that has never served, dispatchers start only once the store answers.
