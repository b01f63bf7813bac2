# A publish failed the rest of a batch whose lines named their version

**Found by** a model-run tester. Of 100 lines that named the serving version, over 80 got 404 after a publish.

**Cause.** [The same fault of responses](a-pinned-job-failed-after-a-publish.md) had been mended only for those. A batch's queue entry held no version, and a line asked only for the serving one.

**Fix.** A batch holds the serving version if its first line names it, as that line also decides its fleet. An attempt now says which version its job holds, for both kinds.

**Cost.** Such a batch holds up the next publish on a fleet with room for only two versions, as a response does. A batch's acceptance reads the first part of its file, also with one fleet.

**Later lines.** If the first line named no version, a later line that did still got 404 after a publish. Reading all lines at the acceptance would cost up to 200 MB for each `POST`, and reading them once the batch runs would race a publish.
An upload already splits its file into lines, so it now notes the versions that they name, by one search of the bytes. A batch keeps its home's version if that is among them. This does not tie the batch to fleets with that version, so its other lines still run at a stand-in.
A false match, such as a `model` in a line's metadata, only keeps a version for longer. The test is `test_a_later_line_keeps_the_version_that_it_names_through_a_publish`.

**Files of 0.4.0** have no such note. The front that runs their batch now reads the file first, and ties the batch to the version of its fleet that some line names. That covers a batch that 0.4.0 accepted too, with no step in the upgrade. It looks at every version that has not retired, so a publish would have to finish and retire the old one during that reading to win the race. Such a batch reads its file twice. The test is `test_a_later_line_of_an_old_file_keeps_its_version`.

**What remains.** A version that is written with JSON's escapes, or comes after 64 others, is not noted.

**Test.** `test_a_batch_that_names_its_version_outlasts_a_publish`.
