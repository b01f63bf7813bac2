# A restore undid cancels, and brought deleted results back

Found by a review of restores (model-run).

**How it showed.** A cancelled job ran again, and a batch's deleted result could be downloaded.

**Cause.** Only whole deletes were noted in the coordinator's folder.

**Fix.** The folder notes a mark, which a restore adds to the job's record. Fronts apply it as they read. So the note has none of the job's content.

**Test.** `tests/front/jobs/test_endings.py`.

**Cost.** A cancel writes one small file. A restored result's sealed bytes stay in the store until they expire.
