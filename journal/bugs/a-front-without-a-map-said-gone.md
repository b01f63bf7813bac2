# A front that had just started could call an old id gone

**Found by** an independent test of upgrades (model-run), as a lead, and a reading of the front.

**How it showed.** In a scripted test only. A retry of an old release's id came before the front's first map, and the map came while the store was read.
It got a final 410, though an old coordinator still served and could have answered it.

**Cause.** A front without a map took all fronts to be of its own release.

**Fix.** Without a map it assumes that they may differ, and so says 503.

**Test.** `test_nor_is_an_old_id_gone_at_a_front_that_gets_its_first_map_meanwhile`.

**Cost.** None.
