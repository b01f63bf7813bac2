# A host stopped the black-box check

**Found by** two runs of `tests/checks/test_local.py` whose [records were lost](../checks-of-0.4.1.md#runs-that-failed-and-were-not-traced): a bystander of `nodes` took 8.06 s, and `carriers` gave a 429 with no fault behind it.

**What was tried.** `carriers` ran on five cores of a shared VM, where `make test` gives it eight.

| Run | Outcome |
| --- | --- |
| Beside five cluster tests | It broke off, since the creditor got no work in 30 s. All engines called themselves starved |
| Alone, before the changes for speed | One bystander took 10.7 s, one request ended late, and one 503 had no fault behind it. All came in the same 11 s, in which the recorder stood still for 1.8 s, and all three fronts read requests a second late. In the four spells before, that had been 0.3 s at most |
| Alone, after them, with `/proc/stat` read each second | Those checks and two more broke, in 14 s in which the recorder stood still for 6 s |

**Cause, in that last run.** The VM's host withheld the cores. In its worst 5 s, they ran for a sixth of the time, and the rest was steal. Without steal, the run kept 80 to 100% of the five cores busy.
The judge takes only the recorder's own stalls off a request's time, though a front may stand still at other moments. It excuses no error for a stall.

The two lost runs fit this, but that can't be proved now. The 429 did not recur.

**Not changed.** The limits stay. To tell such a failure from a bug, look for seconds of `stalled_ms` in the failed attempts, at several fronts at once.

The run with fleets failed once too, with three quarters of its cores stolen for 15 s. That showed [a bug of the product](a-forwarded-stream-ended-twice.md), and no chatter got through to the cluster. So such a run is still worth reading.
