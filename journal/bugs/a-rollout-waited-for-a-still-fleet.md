# A rollout waited for a still fleet

**Found by** the suite's black-box run `harms`, which failed on `ca072f8` after it had passed twice.

**How it showed.** The second version completed no reply. For the last 28 s of the load there was a leader, and its log said
"the new slices have 78% of the capacity that the load needs; 0 downloads of them are running". The devices' records show that they already held both versions of their cells.

**Cause.** A version serves when it reaches a bar of capacity, or when the fleet has no more to give. The second meant five ticks in a row in which no new slice had a holder on the way, and no moves were frozen.
A holder that has just fallen silent, or proves its slices again, counts as on the way. So does every newcomer. The run has three devices that each miss a term every 14 s, and two new liars every 15 s.
A large fleet is never still either. There a version that missed its bar could wait for ever, and so could `shoal model publish --stage`.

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

**Tests.** The two in `tests/market/test_rollouts.py` with `never_still` in their names. Before, none of their four cases ended, and two gave the very message of the failed run.
