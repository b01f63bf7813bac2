# Starved parsers were taken for frozen

**Found by** a rerun of the script `slow_admission_binds_retired_version` on a crowded machine. Valid schemas got 503, "processes keep being lost".

**Cause.** A compile may take 4 s of CPU, but after 30 s by the clock all of a version's parsers were begun again, and the third time gave the 503. We read this from the code, and did not trace the crowded run itself.

**Fix.** The wait goes on while one of those processes runs or waits for a core, and none is stopped. Their limits of CPU still bound them.

**Test.** `tests/model/test_starved_parsers.py`. The script was not run again under load.
