# A batch's line stayed on the old version

Found by an independent reading of the jobs' code, and confirmed by its test (model-run).

**How it showed.** The manual says that lines get the new version after a publish. One that continued a conversation got the old one.

**Cause.** A conversation stays with its cache for a while, and lines followed that rule too.

**Fix.** They don't.

**Test.** `test_a_line_that_goes_on_from_a_chat_gets_the_new_version`.

**Cost.** Such a line's prompt is read afresh.
