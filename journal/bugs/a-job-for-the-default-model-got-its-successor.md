# A job for the default model got its successor

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** Three jobs, for `alpha`, for an alias and for no name, were accepted as `alpha`. After `gamma` was published, it answered the last two.

**Cause.** Such a job's wish named no model, so the last check had nothing to compare.

**Fix.** Where names are listed, a new attempt of such a job wishes for its home's model. An id that is bound already keeps its own, so this is not part of the comparison of requests.

**Test.** `test_a_job_for_the_default_model_is_not_answered_by_its_successor` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** Such a job then failed with `model_not_found` if no fleet has its model. In a cluster of one open fleet, every name still means whichever model that serves.

**A fault of the fix.** A model-run tester changed `served_model_name` in one of two fleets, with the same version. Waiting jobs that named no model failed with `model_not_found`, since they ask for the old name. So did those that gave the old name. Beside a closed fleet, a broken stream's retry got a 410 that calls its version retired.

**Its cause.** A job knew its model only by name, so a new name looked like a successor. An id did not say whether a closed fleet took it, so an open fleet had to refuse any name that it did not know.

**Its fix.** `Home` keeps the version that accepted the job. That very version answers it under any name, in its own fleet or in a twin that was renamed alike, unless the fleet was opened or closed. The answer has the name under which the job was accepted.
An idempotency record says whether its fleet was closed, and so does one bit of a signed id. Any fleet with the version may end what an open one began. Only a closed fleet's records grow: an open fleet's is known by its revision.

| Other way | Verdict, by reasoning |
| --- | --- |
| A card remembers its former names | It would serve 0.4.0's jobs too. But to replace a model, an operator renames and then publishes, and the successor would answer |
| Compare the manifests' names | All toys have one, and so may two fine-tunes |
| Any fleet with the version stands in | Two names for the same weights may be meant to keep requests apart |

**Its tests.** `tests/front/fleets/test_renaming.py`, and `tests/cluster/test_moving_jobs.py` with real processes.

## A new name and a new version

A job still failed if both had changed, in either order. We had looked for a way to tell that from a successor, and there is none. But a job needs no successor: it can keep the model that it had.

**Fix.** A card lists its fleet's former names, each with the last version that had it, until that retires. A job that waits under such a name holds that version and runs on it, as if it had named it. This also covers a plain replacement by another model, which had failed the job, and jobs of 0.4.0, which a model-run tester failed with only a new name at the upgrade.
So the first row of the table above was half right. Former names alone would let a successor answer. With their versions they don't.

**Tests.** `test_a_job_gets_the_last_version_that_had_its_name` in `tests/front/fleets/test_renaming.py`, and `tests/steward/test_cards_of_a_leader.py`.

**Cost.** The old version stays until those jobs have run, even if a twin could run them. On a fleet with room for only two versions, [the next publish waits for that](a-pinned-job-failed-after-a-publish.md).
