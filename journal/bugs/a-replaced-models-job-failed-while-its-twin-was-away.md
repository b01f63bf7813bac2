# A replaced model's job failed while its twin was away

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** Two fleets served one model. One got another while the second was down for seconds, and 8 of its 8 waiting jobs failed.

**Cause.** With no live fleet for a job, its home keeps it, and the home's refusal was final without a look at the other cards.

**Fix.** The job waits while any card, away or not, is like its home as that was.

**Test.** `test_a_job_whose_model_was_replaced_waits_for_a_fleet_that_has_it` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** If that fleet never returns and is not forgotten, the job ends only at its deadline.
