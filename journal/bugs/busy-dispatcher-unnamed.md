# A busy dispatcher went unnamed in half of the statuses

**Found by** a search for tests that fail by chance (model-run).

**How it showed.** With a dispatcher 84 to 95% busy, the status often said "Nothing is full", and `test_a_busy_dispatcher` could fail.

**Cause.** A busy dispatcher reports late. After 0.4 s the engine forgot its cells, so as to route around it, and its busy share was kept in
those.

**Fix.** The engine keeps the share until the next report, or until the link ends.

**Test.** `test_a_dispatcher_too_busy_to_report_in_time_is_still_said_to_be_busy`.

**Cost.** A dispatcher that froze while busy is named for up to 3 s.
