# An identical retry under a signed id got 409

**Found by** a model-run tester of 0.4.1's later fixes, with real processes.

**How it showed.** A closed model's retry got `id_reused` at an open fleet with the same weights, while its own had no devices. So did any model's after two fleets had swapped names.

**Cause.** A signed id did not say which model took it, so a front assumed its own name, and compared the retry's with that.

**Fix.** Among several fleets, a signed id ends with six hex digits of its name's hash, under its signature. To drop the comparison would have let the id pass for another listed model. To sign the name without showing it would have failed a retry that names none, after a new name.

**Tests.** `test_after_a_swap_of_names_a_retry_keeps_the_name_that_it_had`, and the first one, in `tests/front/fleets/test_lookalikes.py`.

**Ids without a name.** One from 0.4.0, or from a cluster that then had one fleet, kept the old rule. Now every new id has its name. One of 0.4.0 passes for any name under which some fleet has served its version, which [the cards remember](a-job-for-the-default-model-got-its-successor.md#a-new-name-and-a-new-version). Any other listed name still gets 409. The tests are the two with `409` in the same file.

**Cost.** An id is seven characters longer, in every chunk of a stream.
