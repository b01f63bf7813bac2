# A closed fleet's front gave 503 for ever

**Found by** a model-run tester, with the black-box check.

**How it showed.** A request that must stay closed named a model that only an open fleet has. An open fleet's front gave 404, and a closed one's gave 503.

**Cause.** Only an open front asked whether any closed fleet has the model. A closed one took the other name for a card that was out of date.

**Fix.** Both ask.

**Test.** The one with `every_front_gives_404` in `tests/front/fleets/test_lookalikes.py`.
