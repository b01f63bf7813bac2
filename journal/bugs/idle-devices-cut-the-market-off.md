# Idle devices cut the market off from a dispatcher

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** One address connected 1,040 devices that each listed 4,096 made-up slices. After a change of leader the first report had 280 MB, so the link was dropped for ever. The dispatcher held 1,184 MB.

**Cause.** A dispatcher kept each list as strings, and passed all of them on in one message.

**Fix.** It keeps eight bytes for each entry, and reports only slices that are on offer or granted. A report holds about 250,000 entries, those of devices at work first, and the rest follow. The market shares the strings of long lists, and grants a distrusted newcomer only one cell of what it lists.

**Test.** `tests/dispatch/test_reports.py` and `tests/market/test_failures.py`.

**Cost.** No limit on devices changed, and reports keep their form. A new leader hears of a very large fleet in several reports, a fifth of a second apart.
