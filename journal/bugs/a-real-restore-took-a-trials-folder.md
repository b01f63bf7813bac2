# A real restore took over a trial's folder

**Found by.** an independent test of the store (model-run), as a lead.

**How it showed.** The restored cluster offered only a trial's dispatchers, which live devices refuse.

**Cause.** Processes asked the folder whether they were in a trial, before it had met the new store. The folder also keeps the trial's bans, deletes and unstored credit, and would give them to the live store.

**Fix.** A real restore refuses a folder whose last store was a trial. Such a folder, which a forced start can still move, asks the store what it is.

**Cost.** The operator must empty the folder first, as the manual already said.

**Tests.** `tests/store/test_undoing.py`.
