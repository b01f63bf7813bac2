# Failover

## The problem

With one of three coordinators killed, frozen or cut off, chats on the others may pause for at most 2 s. Standby
dispatchers and mirrored KV caches were built for that, and the first full runs kept every promise, yet paused for 3.8
to 9.4 s. The p99 was fine: a handful of chats in each fault had all the long pauses.

All figures are the longest pause of a chat on another front, on a 32-core AMD EPYC VM whose load from other work was
20 to 45. Each is one run, so differences under about 0.3 s mean nothing.

| step | scenario | killed | frozen | cut off |
| --- | --- | --- | --- | --- |
| As first built | `faults.toml` | 3.9, 4.5 | 4.1 | 3.8 |
| The mirror keeps and mends its copies | `coordinator-faults.toml` | 0.7 | 2.4 | 2.6 |
| A moved reply skips the release delay | the same | 0.9 | 2.0 | 2.0 |
| Silence is noticed after 0.8 s, and one missing pass is as urgent as a reply | the same, two seeds | 0.7, 0.7 | 1.5, 1.3 | 1.5, 1.3 |
| All that, with no mirror (`lab/baselines/unmirrored_engine.py`) | the same | 3.5 | 3.2 | 4.0 |

1. **The mirror threw running chats away.** An engine lets an idle sequence go when a later turn contains it. A copy
   is idle at its mirror, and a new chat's copy holds only the system prompt, which every longer chat contains. Later
   copies then had nothing to follow on from, and were dropped in silence. Now a sequence counts as an earlier turn
   only if its whole prompt is shared, and a mirror that finds a gap asks again.
2. **The fault made checks look slow.** Tokens are released a steady delay after sampling, which is learned from
   recent checks. A freeze drove it to its limit of 1 s, and each moved chat paid that on top.
3. **Keep-alives went out only on idle ticks**, so an honest link could be silent for 0.4 s. With one on every tick it
   is 0.2 s, and the patience could drop from 1 s to 0.8 s. A busy peer may now stall for 0.2 s less.

Hedging rows to the standby before the link is given up would save about 0.4 s more. It was not built: a chat whose
engine is frozen would gain nothing.

## Retries

A binding names the first engine and mirror, which is wrong once a chat has moved twice, and useless after a restart.

| option | store writes a second, for 5,000 chats on three fronts | verdict |
| --- | --- | --- |
| Ask every engine | 0 | Nothing survives a restart. |
| A record for each reply, every 5 s | 1,000 | Far more than all other writes together, and each must be swept. |
| Append each front's new tokens | 1.5, small | A retry must read and join many records. |
| **Rewrite one record for each front** | 0.45, of 672 kB | Chosen. One scan finds any reply, and there is next to nothing to sweep. |

Only the last was built; the other rows are counts. It costs a front 0.15% of a core.

Checkpoints did not shorten the recovery after a restart of everything: throughput took 19 s from the first token to
reach three quarters of its usual level without them, and 12 to 32 s (five runs) with them. The fleet is fully busy in that time,
reading 120 conversations again, and this scenario's replies are short beside their conversations. They matter for a
long reply, which would otherwise be generated again at a token a second. Only KV caches on disk would cut the rest.

## Downloads after a change of leader

On a fleet at rest, three changes of leader started 47 downloads: each time, one holder of a whole layer moved. A new
market classes every round trip afresh, so the layout that it inherits looks uneven. A wider margin for inherited
devices failed (one run had an excess of 2.02 against a margin of 2), and would have left thin fleets uneven for good.
Now an inherited device changes layer only if the numbers of holders are uneven too. That gave 0 downloads.

A leader that is cut off still reaches devices through its own dispatchers for a moment. Its successor restored the
older grants, and four devices fetched again what they had just dropped. A grant that the device is plainly not
following now yields to what it has and is loading.

## What was guessed wrong

- Poor speed estimates at the standby and the market's moves were suspected of the long pauses. Neither was needed to
  explain those at a fault's start.
- The report's bystander figures were wrong both ways. They left out every gap of a reply that a later fault struck,
  and counted a client's backoff after its own deadline. They are now judged gap by gap.
- A run can keep every promise with a front that is dead inside. On Python 3.11, cancelling PyMongo while it waits for
  a primary can leave its lock held. One front answered a single 500, and then 503 for the rest of the run. The
  driver's calls are now shielded from cancellation.

## What remains

Five seeds of `faults.toml` had two faults with pauses over 2 s.

- 7.5 s for one reply: a draining version's slice lost its last holder just after a change of leader, and had none
  for 7 s.
- Up to 3.0 s for four replies, 4 s after a frozen coordinator woke. No slice was uncovered and no process was busy.
  The guess, untested, is that rows go back to a primary once it has most of its leases, before it knows its devices'
  speeds again.

Both were mended later: a draining slice keeps a reserve ([pricing](pricing.md)), and [the guess was right](convoys.md#stalls).
