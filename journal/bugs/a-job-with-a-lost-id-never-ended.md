# A job whose id was lost never ended

**Found by** a model-run tester. After a repair had marked its id as lost, and its deadline had passed, a job got 410 for every GET, cancel and DELETE, and counted as running for good.

**Cause.** Before an overdue job fails, its front looks for a stored answer. That look raised any error that a wait might end, and `id_lost` was not on the list of those that none can.

**Fix.** It is now, so such a job also fails at its first attempt, and not its third.

**Test.** `test_a_job_whose_id_is_lost_ends_and_can_be_deleted`.
