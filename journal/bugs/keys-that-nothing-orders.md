# A replaced admin key worked until a second coordinator came

**Found by** [an earlier fix](an-upgrade-kept-a-replaced-admin-key.md), which left it open.

**How it showed.** 0.2.1 had rotated the admin key twice, and one coordinator had missed the second rotation. Its key worked under the new release until a coordinator with the other key had served.

**Cause.** A rotation before 0.3.0 left no trace. The store refused such keys only where two had met.

**Fix.** No such key works. `shoal rotate admin-key` needs only the files, and its key has an order. That deletes the search for rivals, and three kinds of note.

**Cost.** An operator who last rotated with 0.2.1 must rotate once more. We had refused that price before, since it fell in the middle of a rolling upgrade. Now it is one step of a planned stop.

**A folder may know the other key.** It missed a rotation, or went back to 0.2.1 and rotated there, and would call the latest secret outdated.

| Option | Result |
| --- | --- |
| Ask whether 0.2.1 served the folder last, as 0.3.1 did | It does not help the coordinator that only missed a rotation |
| Never note such keys | The folder would take the founding key back |
| Forget every key that the secret lacks | An old copy could wipe the folder's memory of later rotations |
| **Forget one key, if it is the only one lacked, and the secret's own first key is new to the folder** | Chosen. A folder that saw any later key replaced knows at least two. The founding key stays refused, since it lacks the new one |

**Still open.** A coordinator that missed *every* rotation has the founding key, which looks like that of a cluster that never rotated.
The upgrade notes what its own secret has replaced. But if it runs on that very coordinator, the key works there until another one starts.
Closing that would take the key from every cluster of 0.2.1, and from every restore of its backups.

**Tests.** `tests/cluster/test_admin_keys.py`, and `tests/open/test_admin_keys.py` for the rest. With real installs of 0.2.1 and 0.3.1, every key of 0.2.1 got 401 from the first answer on, and the next rotation's got 200.
The two cases that showed the bugs had asked that the latest key of 0.2.1 works. They now ask that none does, and that one rotation mends it.
