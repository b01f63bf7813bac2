# `shoal up` spread an old secret over the latest

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** After a rotation, the first of three coordinators' folders was put back from before it. `shoal up` wrote that folder's secret over the two others, which were the only copies. Ids from after the rotation then got 409 for good.

**Cause.** It took the first copy that it found, as was right before a secret could be rotated.

**Fix.** It takes the copy that has been through most rotations, and of those one that gives the folder's `admin.key`. So an old folder undoes no `rotate admin-key` either, and of those it takes the text that most copies have.
A copy that can't be read is passed over if more copies give that key than can't be read. At first any such copy stopped it, and a changed digit in the first copy still spread, as a second independent test (model-run) found.
If only two copies differ by such a digit, the first is still taken.
`shoal rotate` took the latest, but spread a changed digit too, as a third test (model-run) found. It now takes the same vote, and `shoal init` refuses copies that differ.

**Cost.** None.

**Test.** `test_an_old_secret_never_replaces_the_latest`, and those after it.
