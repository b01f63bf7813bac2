# A job that never began failed with `version_gone`

Found by an independent test of jobs (model-run).

**How it showed.** A job waited in an engine's line during a publish, and its coordinator stopped. The old version retired.

**Cause.** An id is bound when an engine takes the chat, but the ticket held the version only from the start.

**Fix.** The ticket holds it from the binding.

**Test.** `tests/front/jobs/test_versions.py`.

**Cost.** One more write for a job that waits at an engine. An old version retires only after such jobs have ended.
