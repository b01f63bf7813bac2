# Eight full disks stopped all downloads

**Found by** an independent test of the core (model-run).

**How it showed.** With eight workers that could not download, a healthy one waited 110 s for slices that nobody held.

**Cause.** Eight stalled downloads meant that the origin was down. Then nothing could start, so nothing could show otherwise, and the stalled still counted as supply.

**Fix.** While the origin seems down, one urgent download at a time tests it. Stalled downloads are no supply, their devices go last, and newcomers are not blamed for them. One that stalled while others went on is no witness.

**Test.** `tests/market/test_failures.py`.

**Cost.** In a real outage of the origin, one device every 10 s may give up a spare copy.
