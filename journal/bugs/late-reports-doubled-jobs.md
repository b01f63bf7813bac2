# A dispatcher that reported late had its jobs sent to the standby too

**Found by** [a study of compact proofs](../proofs-by-device.md) in virtual time.

**How it showed.** A dispatcher with a full core went on answering jobs, but reported after more than 0.4 s. Engines sent all its jobs to the standby as well. No answer changed.

**Cause.** Only a report counted as a sign of life.

**Fix.** Any message counts, until the last report is 1.5 s old.

**Tests.** `tests/engine/test_late_reports.py`. The first was expected to fail before.

**Cost.** A frozen dispatcher is passed over 0.4 s after its last message, which can be 0.2 s after its last report.
