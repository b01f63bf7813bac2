# An id was freed after an older front had answered it

**Found by** an independent test of the front's fixes (model-run).

**How it showed.** During an upgrade, the last 0.2.0 coordinator was paused until it left the map. Six ids got `store_away` at an upgraded front, which was then paused too.
The old one came back and answered their retries. The upgraded front came back and freed them, and after a publish three got a second, different answer.

**Cause.** A front freed ids if it saw no older front at the time of the refusal. One that was away did not count, and it runs a retry without any write.

**Fix.** No look at the other fronts can be sure, so the binding itself now keeps them out. While no older front is in sight, a named request is bound under revision 2 or later,
which 0.2.0 and earlier refuse to run. Only such a binding is ever freed, also from the list of an earlier process. Every front that runs one confirms it first.

**Tests.** `test_an_id_that_an_older_front_could_run_is_never_freed`.

**Cost.** A coordinator of 0.2.0 or earlier that returns to an upgraded cluster can't run the ids that were bound in its absence, and gives their retries 409 or 410 unless it can replay them. The upgraded fronts answer them.
An id that was bound beside an older front stays bound, even if that front has gone by the time of its refusal. So do most that the first build of 0.2.1 had yet to free when it was upgraded.
