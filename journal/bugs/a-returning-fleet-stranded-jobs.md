# A returning fleet stranded its jobs

**Found by** a model-run tester, in 0.4.0.

**How it showed.** Jobs that a stand-in had begun under its own version stood still once their home returned. So did a job whose id a plain request had bound in another fleet, with no fault at all.

**Cause.** A live home always kept its jobs, and could only wait out the refusal that named the other version.

**Fix.** The keeper of a bound job is a fleet that has its version. A fleet that learns of the binding from a refusal writes it into the queue entry, since the one that bound it may have been stopped first.

**Test.** Those with `when_its_own_returns` and `is_bound_to` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** A call about another fleet's job reads its queue entry too. If nobody asks about the job, its new keeper may take a minute to find it.
