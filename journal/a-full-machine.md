# The main job on a full machine

## The problem

On `fifth.toml`, [the split by role](several-cores-a-layer.md) gained nothing, since each of its twelve dispatchers is a layer's primary.
Against 0.2.1, the aims were 1.4 times the tokens, 0.6 of the p99 gap and 0.6 of a dispatcher's CPU a row. We had 1.09, 0.74 and 0.82.

**All three are still missed, and so is the file's limit on CPU.** This page has the accounts, what we tried, and the limit that we met.

## The runs

Each is one run on 32 cores, with every answer and credit audited. `fifth.toml` was cut to a ramp of 18 s and 22 or 25 timed seconds, with its outage.
The last three also had a lower priority for the store, steward and origin, which the product does not have, and a late draft of the dealing of proofs.

| Scenario, seed | Variant | Tokens a second | p99 gap, s | A layer, ms | Dispatchers' µs a row | Pieces a CPU-second | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `fifth`, 12011 | 0.2.1; its emulators had no cores of their own | 2,961 | 0.80 | 25.2 | 191 | 25,000 | 385 |
| | 0.3.0 | 3,653 | 0.34 | 20.3 | 154 | 30,700 | 265 |
| `tenth` for 22 s, 12013 | 0.3.0; it misses two limits | 4,720 | 0.109 | 15.2 | 210 | 20,500 | 1 |
| `fifth`, 12041 | 0.3.0 | 4,186 | 0.235 | 17.0 | 139 | 33,100 | 34 |
| | `kept_for_sums` at 2 | 3,973 | 0.263 | 17.4 | 144 | 32,500 | 48 |
| `tenth`, whole, 41 | `kept_for_sums` at 2; it meets its limits | 4,913 | 0.104 | 14.4 | 183 | 21,900 | 5 |

The first pair lost too much CPU to give a ratio. In the fourth run, the time and the cores went to these:

| A layer | ms | The machine | Cores | A gap | ms |
| --- | --- | --- | --- | --- | --- |
| At the devices | 13.2 | Emulators | 10.1 | Twelve layers | 204 |
| Before and in the dispatcher, twice | 2.0 | Dispatchers | 9.5 | The median pace of release | 220 |
| Before the emulator reads, and its lag | 0.8 | Engines | 4.2 | The p99 as tokens leave engines | 229 |
| Between engine and dispatcher | 0.6 | Fronts; the store | 1.4; 1.0 | The p99 at the client | 235 |
| In the engine | 0.3 | Idle | 4.2 | | |

The limit of 40,000 pieces allows coordinators 200 µs a row. They took 242: dispatchers 139, engines 62, fronts 21 and the store 15.

## A dispatcher's row

These are samples and timers of a dispatcher with one layer's load, on a shared machine. A row took 140 µs, and the core was 0.77 busy.

| By code | µs a row | By task | µs a row |
| --- | --- | --- | --- |
| The interpreter | 62 | Polling, reading, waking and all else outside turns | 30 |
| The operating system | 35 | Writing frames | 27 |
| Checks of proofs and sums | 12 | Checking proofs, at 83 µs a call | 12 |
| Socket libraries, messages and tickets | 12 | Steps, chores and hedges, without their writes | 19 |
| The dispatcher's kernels | 7 | Jobs, calls, results and the turn itself | 50 |
| libc; NumPy | 6; 5 | | |

## Each change by itself

*The rig* is two clusters of one layer, side by side, with the same devices. Six made-up engines send each 4,300 replies' rows and 1,500 prompts' rows a second, at random times.
The two dispatchers swap cores twice a second, as do the two emulators. Equal sides differed by 1% in CPU. Its machine was shared, and each figure is one pair unless it says otherwise.

| Change | On the rig | Kept |
| --- | --- | --- |
| [The emulator settles fates in parts](emulator.md#a-pause-in-every-second) | A row took 0.8 and 1.3 ms less, in two calm pairs. **That is the bench's gain** | Yes |
| Visits ten times a second and not forty; the limp's naps without a task; a leaner timer | 2.8% less CPU | Yes |
| Far GPUs prove: `kept_for_sums` at 1.6 in place of 3 | 4% less CPU, 7% less at the emulator, and the median check 0.16 s in place of 0.26 | No: see below |
| Full strain from 0.6 of a core, with a third fewer steps | 0.4% less CPU, and the median check 0.34 s in place of 0.26 | No |
| That, with far GPUs that prove 256 pieces a call | 11% less CPU. A row took 0.4 ms longer at the median, and the p99 check 0.75 s in place of 0.39 | No |
| Proofs wait to be checked together, at the next step | The same CPU, and 0.01 and 0.05 ms less a row, in two pairs | No |
| Seven helpers on a reply's path written out by hand, and the timer set only when it changes | 0.8% less CPU | No |
| Replies never share a call | 14.25 ms a row to 14.17 | No |
| A queue weighs 3.5 and not 2 | 14.19 ms to 14.10 | No |
| The emulator never sleeps | 14.9 ms to 14.0, but nothing on the full machine | No |

In virtual time, `kept_for_sums` at 2 gave `fifth.toml` 2.4% more tokens, and real chats 2 to 4% less work. It lost its one pair above, so it stays at 3.

Engines wait for their own cores a sixth of the time, since the roles that are not pinned need more than the two cores that are left.
So we changed priorities every second within a run of `fifth.toml`, without its outage or an audit. None was kept: a store that gives way is a risk, and the quiet run shows almost no gain.

| A layer, ms | The host withheld 4.5 cores; ± 1.1 | It withheld none; ± 0.06 |
| --- | --- | --- |
| No change | 23.5 | 16.33 |
| The store, steward and origin at niceness 10 | | 16.25 |
| Short time slices for pinned processes | 23.2 | |
| That, and all others at niceness 10 | 21.0 | |
| All others as `SCHED_BATCH`; as `SCHED_IDLE` | 22.6; 20.2 | |
| Emulators never sleep | 23.3 | |

## Wrong guesses

- **That checks were slow because they ran cold.** Back to back, a call's check took 77 µs in place of 84. It is arithmetic.
- **That the first gain of deferred checks was real.** It read 0.7 ms, but the other side was still recovering from a stall at its start. The rig now waits before it loads them.
- **That dispatch had a second, slower state.** In `benchmarks.dispatch.one_layer`, a layer went from 12.6 ms to 13.9 and stayed there, unless a queue weighed 3.5.
  That benchmark's chats sleep for eleven of the latest rows' times, which probably makes waves. With the real engine in `benchmarks.engine.scheduler`, the weight changed tokens by -3 to +1%.
- **That wrong estimates cost time.** The dispatcher takes a GPU's 1.6 ms of sending for computing, and the reverse. But the two queues are in line, so its predictions hold.
  The nearest GPUs send 600 sums a second of a possible 625. Given the true paces, a layer was 0.2 ms shorter in virtual time, at a weight of 3.5.

## What we did not build

More dispatcher processes, so that every layer splits, or provers that serve several layers. A split cell's row costs 183 to 210 µs in place of 140.
Twelve would need three to five more cores, and the machine has four idle, in short spells. At a lower priority they would only let replies pass proofs, which deferred checks did for no gain.

## The limit that we met

- **Tokens and the gap.** With free CPU the policy makes 5,450 tokens a second, which is itself only 1.4 times 0.2.1's. So the aim leaves nothing for dispatchers, engines or the emulator.
  The devices' 12.4 ms are their round trips and uplinks, and only smaller sums would shorten those.
- **A row.** The aim is 103 µs, and 78 are not the interpreter's. Shorter Python gains little, as a quicker dispatcher wakes more often, and finds its caches colder.
  Waking a reader cost the sender 27 µs where a write to a busy one cost 10. After a millisecond's sleep, 21 µs of Python took 56.
