# A publish failed the rest of a batch whose lines named their version

**Found by** a model-run tester. Of 100 lines that named the serving version, over 80 got 404 after a publish.

**Cause.** [The same fault of responses](a-pinned-job-failed-after-a-publish.md) had been mended only for those. A batch's queue entry held no version, and a line asked only for the serving one.

**Fix.** A batch holds the serving version if its first line names it, as that line also decides its fleet. An attempt now says which version its job holds, for both kinds.

**Cost.** Such a batch holds up the next publish on a fleet with room for only two versions, as a response does. A batch's acceptance reads the first part of its file, also with one fleet.

**What remains.** If the first line names no version, a later line that does still gets 404 after a publish. Reading all lines at the acceptance would cost up to 200 MB for each batch.

**Test.** `test_a_batch_that_names_its_version_outlasts_a_publish`.
