# A job for the default model got its successor

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** Three jobs, for `alpha`, for an alias and for no name, were accepted as `alpha`. After `gamma` was published, it answered the last two.

**Cause.** Such a job's wish named no model, so the last check had nothing to compare.

**Fix.** Where names are listed, a new attempt of such a job wishes for its home's model. An id that is bound already keeps its own, so this is not part of the comparison of requests.

**Test.** `test_a_job_for_the_default_model_is_not_answered_by_its_successor` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** Such a job now fails with `model_not_found` if no fleet has its model. In a cluster of one open fleet, every name still means whichever model that serves.

**Open, and made by this fix.** A model-run tester changed `served_model_name` in one of two fleets, with the same version. Waiting jobs that named no model failed with `model_not_found`, since they ask for the old name. Beside a closed fleet, a broken stream's retry got a 410 that calls its version retired. `Home` should keep the accepting version, and an id whether a closed fleet took it. The fix stays, since the old bugs were a wrong answer and a leak.
