# Jobs of 0.3.1 had no fleet

**Found by** a model-run tester, while the others were mended.

**How it showed.** A cluster whose fleet got a name at its upgrade never ran its open jobs.

**Cause.** Such a job names no model, and took that from the card of `main`, which did not exist.

**Fix.** Without that card, it goes to a fleet with the default model.

**Test.** The one with `before_there_were_fleets` in `tests/front/fleets/test_ids.py`. It had demanded that such a job has no keeper, which was this bug.
