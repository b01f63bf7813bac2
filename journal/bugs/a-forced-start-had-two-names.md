# A member that crashed during `force-start` suspends every key again (open)

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** One of two remaining members was killed just after a forced start had begun. The other went on, and the keys were reinstated. When the first returned with its folder,
every chat got 401 until they were reinstated again.

**Cause.** A forced start is named after its plan. The crash ends that plan, so the store is told a second name, and takes the returning member's note for a new forced start.

**Fix.** None yet, and none was tried. To keep the first name is not enough: a note that outlived an earlier forced start would then hide a later one, and revoked keys could work.
The store would have to be told every name.

**Tests.** `tests/open/test_two_names_of_a_forced_start.py` is expected to fail. It scripts the members' notes, without processes.

**Cost.** Chats are refused until `shoal store reinstate --all`. Nothing is lost.
