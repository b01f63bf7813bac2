# Small faults of the join page, and an alert that could not fire

- **Found by:** independent tests of the pages and of the operator's tools (model-run).
- **A double tap on Start landed on Stop,** which had taken its place. Stop now ignores a click that the browser counts as the second of two. Test: `test_the_second_tap_of_two_on_start_does_not_stop`, with a made event. No real phone was tried.
- **A name of 64 letters made the page 868 px wide,** since it could not wrap. Test: `test_a_long_name_does_not_widen_the_page`.
- **At its cap the page asked for a higher one, but hid that control.** It now says to stop first. "Data this month" is also drawn at rest. These two have no test.
- **`ShoalFrontNotReady` could not fire while the steward was down,** since a front got even its own values from there. It now falls back on its own. The other processes' values are still missing then. Test: `tests/process/test_own_metrics.py`.
