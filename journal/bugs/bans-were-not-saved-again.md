# Bans that could not be saved were not saved again

Found by a reading of the code (model-run).

**How it showed.** By reading: after one failed save, a restart without the store, or a restore, lost the latest bans.

**Cause.** The steward tried the save only when the bans changed.

**Fix.** It tries again in each round.

**Tests.** `test_bans_that_could_not_be_saved_are_saved_once_they_can_be`.

**Cost.** None.
