# A forced start between two calls of a restore left half a store that served

**Found by** a reading of [an earlier fix](a-restore-ended-with-holes.md) (model-run), and shown on three real members.

**How it showed.** `shoal store restore` was stopped by a signal just after it had renewed its claim. Two members were lost, the third, which lagged, was forced to start, and the command went on.

| It was stopped | What happened |
| --- | --- |
| After its last renewal | It said "Restored 100 records" and exited 0. The store had 64, and `shoal store backup` took it for whole |
| Before a batch, and the third member lacked even the claim | It failed, and left 32 records without a claim. Those passed for a whole store, and a second restore was refused |

**Cause.** The claim was checked in one call, and relied on in the next.

**Fix.** On MongoDB, one command checks the claim's revision and writes the batch, and one checks it and deletes the claim. So no member's log has records without the claim,
or the claim's end without every record. The move of a `store.sqlite` does the same. In both cases the command now fails, the store is refused, and a second run restores all 100.

**Tests.** In `tests/store/test_mark.py`, the restore whose store goes back at any step no longer excuses these two steps. `tests/store/test_contract.py` has the two commands on a real replica set.

**Cost.** A restore reads each account's record once more. It needs `$merge`, which `readWrite` allows.
