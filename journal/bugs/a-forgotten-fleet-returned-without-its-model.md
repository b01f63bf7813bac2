# A forgotten fleet returned without its model

**Found by** two model-run testers, in 0.4.0.

**How it showed.** With a version staged, it retired the one that it had served, and served nothing. After a later publish, a restore took it back to a retired version.

**Cause.** Forgetting deleted its state, which alone had the serving version and the serial.

**Fix.** A fleet that serves nothing first wants the version that the staged one stands beside. Forgetting leaves an empty state with the serial. Keeping the versions in that too was considered and not tried: a new fleet of that name would begin with a map whose files nobody has.

**Test.** The one with `serves_nothing` in `tests/origin/test_commits.py`, and that with `keeps_its_serial` in `tests/front/fleets/test_ids.py`.
