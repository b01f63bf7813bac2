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

**The founding key.** A coordinator that missed *every* rotation has the founding key, which looks like that of a cluster that never rotated. If the upgrade ran there, the key worked until another coordinator started.
So an upgrade or a restore now ends that key too, and says so, unless something shows that no rotation is hidden:

| The store | Must rotate | Why |
| --- | --- | --- |
| Each coordinator in its identity has a beat of 0.3.x since the last of 0.2.1, or 0.3.x founded it | No | Each has noted the keys that its secret replaced |
| In a folder of `shoal up` whose copies of the secret agree | No | There are no others. At first only `shoal up` itself was spared, so it could not publish after a restore |
| Any other, also halfway through a rolling upgrade to 0.3.x | Once | A coordinator that has yet to start may have a later secret |

We did not spare a lone coordinator of 0.2.1, since a restore or a forced start empties the list of beats. The note has a name of its own: an ordinary one would make a restore call a sound secret outdated.
That costs an operator's request a second read, beside the first. 0.3.0 forgot a coordinator that stayed away for its whole upgrade of two days. A secret that only such a one has is unknown, as under any release.

**Tests.** `tests/cluster/test_admin_keys.py`, and `tests/upgrade/test_first_admin_key.py`. With real installs of 0.2.1 and 0.3.1, every key of 0.2.1 got 401 from the first answer on, and the next rotation's got 200.
The two cases that showed the bugs had asked that the latest key of 0.2.1 works. They now ask that none does, and that one rotation mends it.
