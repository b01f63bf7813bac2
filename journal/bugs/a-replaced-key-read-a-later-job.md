# A replaced key's stream read a job that started later

**Found by** a model-run tester of 0.4.0. A stream on a queued job stayed open through a rotation, and got the whole reply 15 s later.

**Cause.** Every other long wait ends with a second look at the key. A job's stream had none, though it can wait for a day.

**Fix.** It looks every 5 s while the job waits, and once more after the job has started, before the first token or the stored answer. From then on it is a running chat, and finishes.

**Cost.** If the store goes away in the moment that a job starts, its stream may wait for the store.

**Test.** `test_a_replaced_keys_stream_ends_while_its_job_waits_and_a_running_one_goes_on`.
