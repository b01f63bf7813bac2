# A member that crashed during `force-start` suspended every key again

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One of two remaining members was killed just after a forced start had begun. The other went on, and the keys were reinstated. When the first returned with its folder,
every chat got 401 until they were reinstated again. It showed on real members whether the leader or the follower was killed.

**Cause.** A forced start is named after its plan. The crash ends that plan, so the store is told a second name, and takes the returning member's note for a new forced start.

**Fix.** The store is also told the names that earlier tries can have had. A leader may die before anybody has heard of its plan, so while the store stands still each member
notes the others' stops, after which plans are named. To keep the first name would not do: a note that outlived one forced start would hide the next, and revoked keys could work.

**Tests.** `tests/store/test_forced_starts.py` kills each of two real members after its note. `tests/store/test_mark.py` shows that no later start is hidden.

**Cost.** Two small files in a member's folder, and some names in the mark for each forced start. `fd5caab` passes over all that, and suspends the keys again as before.
