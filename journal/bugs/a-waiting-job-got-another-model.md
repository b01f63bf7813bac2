# A waiting job was answered by another model

**Found by** a model-run tester, in 0.4.0.

**How it showed.** Eight of eight jobs and lines for beta were answered by gamma, which had replaced it while they waited. Later, an open fleet that was only to close a forgotten closed fleet's overdue job ran it, on its own model.

**Cause.** Each attempt looked the name up again. Once no fleet listed it, it counted as "any name". The second front of a forwarded request did the same.

**Fix.** A job keeps the list of models that its acceptance saw, and a forwarded request carries what its first front decided: see [the decision](../deciding-once.md). A fleet that is not like a job's own begins no attempt at it.

**Test.** Those with `replaces_its_own`, `first_front_chose` and `only_closes` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** Such a job now fails with `model_not_found`, unless another fleet has its model. In a cluster of one open fleet any name still works, so its jobs follow a publish as before.
