# Lines that waited for an absent engine held up short ones

Left open by [the same fix for responses](long-jobs-blocked-short-ones.md), whose author (model-run) noted it.

**How it showed.** With one chat allowed and the large engine away, a batch's long first line kept its short second line from running.

**Cause.** A line kept its account's slot between its attempts.

**Fix.** A line that does not fit a fleet with room gives way if another waits. The batch reads its file again for such lines, once the others have ended. Letting them wait without a slot was rejected, since a whole file could then sit in memory.

**Test.** `test_a_line_that_waits_for_an_absent_engine_lets_a_short_one_pass`.

**Cost.** A refused line still holds its slot for a second. While an engine is away, the file may be read again and again, with a pause of 0.2 s for each MiB.
