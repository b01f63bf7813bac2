# A rollout waited for a still fleet

**Found by** the suite's black-box run `harms`, which failed on `ca072f8` after it had passed twice.

**How it showed.** The second version completed no reply. For the last 28 s of the load there was a leader, and its log said
"the new slices have 78% of the capacity that the load needs; 0 downloads of them are running". The devices' records show that they already held both versions of their cells.

**Cause.** A version serves when it reaches a bar of capacity, or when the fleet has no more to give. The second meant five ticks in a row in which no new slice had a holder on the way, and no moves were frozen.
A holder that has just fallen silent, or proves its slices again, counts as on the way. So does every newcomer. The run has three devices that each miss a term every 14 s, and two new liars every 15 s.
Under such churn a version that missed its bar could wait for ever, and so could `shoal model publish --stage`.

| Option | Verdict |
| --- | --- |
| Count only downloads as on the way | It mends this run, but a large fleet always has a newcomer that downloads |
| Ignore devices that came after the publish | A thin fleet also moves its old devices to replace those that leave |
| Ignore what is on the way while it is a small share | It would not wait for the rollout's own last downloads, which may be some slice's second holder |
| A time limit | No one figure suits both a toy and 700 GB |
| **Ask whether the new slices still gain holders** | Chosen. The others were only reasoned about |

**Fix.** `Plateau` keeps the highest count of the new slices' holders, live or on the way. At each new high it notes the running downloads. The fleet has given what it can once those have ended,
and 5 s have passed with room at the origin and no new high. A freeze pauses that count, and no longer resets it. If over a quarter of the holders are on the way, as after a large loss, it waits for them too.

**Measured.** Five shipped rollouts and the twenty drawn ones of seeds 3000 to 3099 were simulated before and after. Two end 1 s sooner, and the others' times, downloads and carried load are the same.
`market/whole-rollout` was also staged, with its 667 devices and an origin of 20 Gbit/s. It was first called finished 93 s after the publish, where it had taken 125 s, with 197 holders against 198.
I expected a larger fleet never to finish. But at six times the size, both took 397 s. The old rule then called it unfinished again for two thirds of the time, and the new one hardly ever.

**Two more causes of delay.** With that fix the suite's run with jobs still switched 17 s after the version entered the map, twice, and only 12 and 13 s before its load ended. A log of each tick showed why.

- *The bar could not be reached.* Every device held both versions, and yet the new one had "81% of the capacity". Its weakest slice was held against the mean of all cells, and one cell was weak for both versions.
  That slice now needs no more than nearly what the old version's weakest has. Of the 25 simulations, one switches 1.5 s sooner, and one after 780 s where it took 961, with its least carried share down from 0.80 to 0.78.
- *A dead origin cost 11 s.* A worker drew one origin, and paused for 1 to 8 s if that failed. The check's workers know no fronts. Real ones do, but with one of three coordinators dead, one download in 27 draws it all three times.
  Another origin is now tried before any pause. The browser's worker is unchanged.

With both, that run had 12 to 23 s to spare on cores of its own, where it had had 11 to 13 s. [A paused origin still delays it](../margins-of-the-checks.md).

**Tests.** The two in `tests/market/test_rollouts.py` with `never_still` in their names. Before, none of their four cases ended, and two gave the very message of the failed run.
The two delays have the one with `weak_cell` there, and `test_one_origin_that_fails_costs_no_pause`.
