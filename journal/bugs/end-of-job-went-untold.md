# The end of a job could go untold

Found by the test that pauses each of a job's calls to the store.

**How it showed.** Another front kept an ended job in its roster. A stream there would wait for its last event until the next scan, up to a minute later.

**Cause.** A scan missed the deleted ticket before the store had confirmed the delete. It stopped the job's task, which had yet to tell the others.

**Fix.** Deleting a ticket and telling of it go on though their task is stopped.

**Test.** The `pause` cases of `tests/front/jobs/test_every_store_call.py`.

**Cost.** None.
