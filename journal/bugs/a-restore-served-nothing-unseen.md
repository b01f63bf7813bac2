# A restore from before the last publish served nothing, unseen

Found by an independent test of the operator's tools (model-run).

**How it showed.** The restored store wanted a version whose files had retired. Nothing served, no alert fired, and the restore
had not said to publish again.

**Cause.** Published versions go back with the store, and no gauge followed `/readyz`.

**Fix.** The restore [keeps the later version](a-restore-undid-later-orders.md) if its folder knows of it. Otherwise it has said to publish again, and `shoal_ready` is 0.

**Tests.** `test_another_version_takes_over_from_one_whose_files_are_lost` reads the gauge.

**Cost.** None.
