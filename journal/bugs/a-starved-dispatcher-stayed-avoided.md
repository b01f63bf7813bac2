# A dispatcher stayed avoided long after its starvation

**Found by** a model-run tester of the rule for [thin links](../thin-links.md) (`starved_dispatcher_stays_avoided`). No release had it.

**How it showed.** A primary ran for a tenth of the time for 30 s. Its layer was still at the standby half a minute later, where the manual says about 5 s.

**Cause.** Its echoes were late and its core was idle, as with a thin link. They were late without work too, so each retry lengthened the avoidance.

**Fix.** When a dispatcher says that it is no longer starved, engines forget its late echoes.
Ignoring echoes during starvation would have hidden a thin link on a crowded machine, where the standby is starved as well.

**Test.** `test_work_returns_as_soon_as_the_starvation_that_made_echoes_late_is_over`.

**Cost.** A link that really is thin is tried once more when a starvation ends. During one, the log may still say that rows queue on the way.
