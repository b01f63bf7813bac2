# An identical retry under a signed id got 409

**Found by** a model-run tester of 0.4.1's later fixes, with real processes.

**How it showed.** A closed model's retry got `id_reused` at an open fleet with the same weights, while its own had no devices. So did any model's after two fleets had swapped names.

**Cause.** A signed id did not say which model took it, so a front assumed its own name, and compared the retry's with that.

**Fix.** Among several fleets, a signed id ends with six hex digits of its name's hash, under its signature. To drop the comparison would have let the id pass for another listed model. To sign the name without showing it would have failed a retry that names none, after a new name.

**Tests.** `test_after_a_swap_of_names_a_retry_keeps_the_name_that_it_had`, and the first one, in `tests/front/fleets/test_lookalikes.py`.

**Cost and what is left.** Such an id is seven characters longer. One from 0.4.0, or from a cluster that then had one fleet, has no name and keeps the old rule: see `tests/open/test_names.py`.
