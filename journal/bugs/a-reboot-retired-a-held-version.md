# A reboot retired a version that jobs waited for

**Found by** a model-run tester. A fleet had one full coordinator and a small member of the store. Jobs waited for a version that had been replaced, and the full one was down for 75 s. All the jobs then failed, an hour before their deadline.

**Cause.** Only fronts report the versions that jobs hold. The small member led, heard of none, and retired the version.

**Fix.** No version retires while the map has no front.

**Test.** `test_no_version_retires_while_no_front_can_say_that_jobs_wait_for_it`.
