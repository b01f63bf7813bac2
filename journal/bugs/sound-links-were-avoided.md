# Sound links were avoided at full size

**Found by** a run of the main job on 60 shared VMs. No release had it.

**How it showed.** Engines logged 12,654 times that a dispatcher "is avoided", while the cluster was idle too. They sent those layers to standbys, which were slower.

**Cause.** The rule for [thin links](../thin-links.md) had been tried with a few links. It allowed for the least queue of all links, which among 120 is always 0, and it judged links that carried nothing. Nothing checked that a move had helped.

**Fix.** It allows for the median link's queue, and judges only links with work. [Replies' times](../routes-by-time.md) undo a move that did harm.

**Test.** `test_a_link_without_work_is_not_blamed_for_late_echoes` and `test_a_starved_primary_keeps_most_work_from_a_standby_that_proves_slower`.
