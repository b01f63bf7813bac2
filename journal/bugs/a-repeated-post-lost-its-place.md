# A repeated POST lost its job's place

**Found by** a model-run tester, in 0.4.0.

**How it showed.** At another fleet, it showed the job as queued, with no `shoal.place`.

**Cause.** A POST was routed by its model, and only the job's keeper knows its place.

**Fix.** A POST whose id has an open job goes first to its keeper.

**Test.** The one with `repeated_post` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** With several fleets, such a POST with an id costs one more read of the store.
