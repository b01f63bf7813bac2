# A time namespace ended a batch after seconds

**How it showed.** In two fault runs, a batch with a day to go expired 11 and 19 s after it was accepted, just as its coordinator came back. The rig starts each coordinator in a time namespace, with an uptime that is shifted by up to 35 days.

**Cause.** A front that has not yet heard another is [alone](../lone-clock.md), and counts a job of its own boot by the uptime. A boot was known by the kernel's `boot_id`, which a time namespace does not change. Containers can have one too.
The runs' shifts were not logged, so this is inferred from the code and the moment. With that shift, a test gave the same result.

**Fix.** A boot's name includes the namespace's shift, unless that is 0. So the names in earlier releases' jobs still hold, and another shift counts as a reboot, which ends nothing early.

**Test.** `test_a_restart_in_a_time_namespace_ends_no_job` failed without the fix.
