# After a swap of names, jobs got the other model's answers

**Found by** a model-run tester of 0.4.1's later fixes, with real processes.

**How it showed.** The fleets of `a` and `b` swapped names while jobs for `a` waited. When their own fleet lacked devices for 15 s, the other's weights answered them. Without any fault, a batch's line for `b` got the weights of `a`.

**Cause.** The fix for [a new name](a-job-for-the-default-model-got-its-successor.md) added the version as a second way to be the job's model. The name alone still counted too.

**Fix.** A job keeps the fleets that served other models when it was accepted, each with its name and version. Such a fleet is not the job's model while it serves that version, and a line with such a name gets 404 from the version that accepted the batch. While the job's own fleet serves its version under a new name, the old name counts only with that version.
Refusing every version that had another name would have been simpler. But an operator may try weights in a second fleet, and then publish them to the first, whose jobs must go on.

**Tests.** `test_a_fleet_that_takes_a_models_name_does_not_get_its_jobs` and `test_after_a_swap_of_names_a_line_for_the_other_model_is_still_refused` in `tests/front/fleets/test_lookalikes.py`.

`tests/cluster/test_moving_jobs.py` had demanded half of this bug: a fleet took the other's name, and was to answer its waiting batch with its own weights. That is also the state in the middle of a swap. For a while the test's two fleets had the same weights, which was weaker. They differ again, and the batch that moves across versions is one that comes after the new name.

**Cost.** A job's records grow by about 30 bytes for each fleet with another model. While its renamed fleet is away, a job waits though a twin with the old name and another version could run it.
