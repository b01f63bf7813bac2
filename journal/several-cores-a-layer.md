# Several cores for a layer

Since 0.4, [carriers](carriers.md) replace the split by role.

## The problem

Every token passes every layer's dispatcher. Each is one core that is nine tenths busy, while the uplinks are under half full.
`cells_per_layer` gives a layer more cores, but an operator must set it, and each cell has only its share of the near GPUs.

**We built two designs, and the split by role is in the product.** At first each lost on one of the two loads that we ran. Those runs were short of cores, and the split had [a flaw](#why-the-split-lost-at-first).
The other design's patch applies to the commit that last changed it.

## The designs

**Cells that split by load** ([`cells-by-load.patch`](cells-by-load.patch)). Heartbeats carry each dispatcher's CPU time and pieces. Every 10 s the leader gives another cell to a layer
whose primaries all use 0.8 of a core, as long as each cell would still have a process if the largest coordinator were lost. A core with half the rows is hardly less busy, so cells
merge by their pieces: after a minute under 0.6 of what one cell fewer has carried. Only the rule is tested. It has not run in a cluster.

**A split by role** (`dispatch/roles/`, in 0.3). A cell's standby already has a lease on every device, and is idle. So a primary that uses 0.6 of a core keeps only replies' sums.

- It sends those rows to the standby, which has them proved, and returns eight numbers a row. The primary holds its sums against those.
- Engines send prompts straight to the standby. The two tell each other how long each device is booked.
- Each fences, checks and credits only its own calls. If the link ends, or the standby is silent for 0.5 s or lacks a holder, the primary queues the proofs itself.
- A standby offers this only while it is no cell's primary, gets no replies and does not limp badly. So it has room for a lost coordinator's work.
- The offer names the check keys, since numbers made under another secret would convict honest devices. An earlier release makes no offer, and is sent no rows.

Heartbeats and the credit for sums stay with the primary. A layer gets two cores at most, and a lone coordinator, which has no standby, only one.

## The runs

Two layers of `drafted-tenth.toml` and of `real-chat-fifth.toml`, with a layer's devices and chats unchanged, no outage, and 20 timed seconds after a ramp of 8 or 10. Three clusters ran side by side
on a quiet 32-core machine, on 10 cores each, with `--cores 12 --fleet-processes 3`. They changed places for seeds 9301, 9302 and 9303. "Two cells" is `cells_per_layer = 2`, which is where the first
design ends up. The engine still had chains of drafts. No answer or credit was wrong. The host withheld CPU in the first run of real chats.

| Real chats | One dispatcher | Two cells | By role |
| --- | --- | --- | --- |
| Work, tokens/s | 5,414, 6,634, 6,449 | 5,534, 7,395, 7,571 | 5,871, 6,612, 6,584 |
| Reply tokens/s | 2,232, 2,640, 2,629 | 2,334, 2,730, 2,716 | 2,280, 2,793, 2,692 |
| p99 gap, ms | 62, 55, 58 | 62, 54, 55 | 65, 51, 51 |
| Median gap, ms | 46, 39, 40 | 47, 39, 41 | 46, 37, 38 |
| First token at p99, s | 1.25, 1.25, 1.11 | 1.08, 0.89, 0.88 | 1.65, 0.86, 1.02 |
| A layer, ms | 21.4, 18.7, 18.9 | 21.8, 18.8, 19.2 | 21.3, 17.4, 17.9 |
| Of it, in coordinators | 5.3, 4.5, 4.8 | 2.6, 2.5, 2.5 | 3.5, 2.4, 2.6 |
| Of it, on the way | 1.3, -0.1, -0.2 | 4.5, 2.6, 2.6 | 3.9, 1.3, 1.5 |
| The busiest dispatcher, cores | 0.74, 0.88, 0.88 | 0.61, 0.75, 0.73 | 0.64, 0.71, 0.71 |

| With drafts | One dispatcher | Two cells | By role |
| --- | --- | --- | --- |
| Reply tokens/s | 3,418, 3,538, 3,539 | 3,192, 3,426, 3,371 | 3,480, 3,544, 3,625 |
| p99 gap, ms | 54, 50, 49 | 67, 62, 64 | 59, 60, 55 |
| Median gap, ms | 36, 34, 35 | 43, 40, 40 | 40, 36, 38 |
| First token at p99, s | 1.29, 1.37, 1.29 | 1.14, 1.01, 1.06 | 0.97, 1.12, 0.99 |
| A layer, ms | 32.6, 31.4, 30.2 | 39.8, 36.3, 36.8 | 35.0, 33.7, 32.9 |
| Of it, at the devices | 21.4, 20.6, 20.3 | 26.3, 24.0, 24.5 | 23.0, 22.6, 22.6 |
| Of it, in coordinators | 7.2, 8.2, 6.8 | 3.6, 3.6, 3.5 | 4.3, 4.3, 4.2 |
| Of it, on the way | 2.9, 1.8, 2.2 | 8.4, 7.6, 7.6 | 6.4, 5.8, 5.1 |
| The busiest dispatcher, cores | 0.74, 0.78, 0.75 | 0.59, 0.65, 0.63 | 0.63, 0.67, 0.66 |
| All dispatchers' µs a row | 166, 161, 162 | 237, 240, 233 | 213, 217, 214 |

Two other scenarios were not run. On 32 cores `fifth.toml` has 12 dispatchers for 12 layers, so neither design has a process to give. `speed/full-width.toml` has eight chats, and no standby.

## What we take from it

- **The split by role is the better for the gap.** Its layer was shorter than two cells' in all six runs, and its p99 gap in five. Two cells read more prompts: 2 to 17% more work than one, against 0 to 8%.
- **With drafts, both lengthened the p99 gap in every run:** by 10 to 22% by role, and by 24 to 30% with cells. That is the main job's number, so neither is the default.
- Both nearly halved the time in coordinators, and lost it again on the way, which on loopback is a wait for a core. Each cluster nearly filled its ten, and with drafts the emulator was 8 to 13 ms late at p99,
  against 2 on a whole machine. **Running three at once was our mistake:** it tested more processes without more cores.
- The only sign from a whole machine is the 10 s before the fault in [the limping runs](limping-coordinators.md). The p99 gap was 111 ms by role, in one run, and 125 and 123 ms without, on other seeds.
  During the limp it was 215 ms by role, and 184 and 194 without.
- We had expected the split by role to cost nothing at the devices. With drafts it cost 2 ms. Perhaps the two learn of each other's bookings too late, or a less busy dispatcher drew more drafts. We did not find out.

## On a whole machine

We ported the split by role, and ran it alone on 32 cores, of which the host withheld about one. The variants took turns every 1.5 or 2 s within one run of 24 s, on seed 10001. Answers were not audited.
"Longer batches" is [full strain](a-layers-time.md), which a busy dispatcher now has by default.

| A layer, ms; replies' rows a second | One dispatcher | By role | Longer batches | Both |
| --- | --- | --- | --- | --- |
| `tenth.toml` | 16.2 ± 0.1; 4,146 | 15.4 ± 0.3; 4,342 | **15.0 ± 0.1; 4,613** | 15.1 ± 0.2; 4,489 |
| Four layers of `real-chat-fifth.toml` | 22.9 ± 1.9; 2,611 | **16.4 ± 0.2; 3,391** | 21.1 ± 1.0; 2,771 | |

With short chats, longer batches gain as much on one core. With real prompts the split is far better, though all rows together stayed at 8,300 a second, and turns so short may flatter it.
It costs the dispatchers 27 to 54% more CPU, and hedges 2.6% of the pieces in place of 0.7 to 1.6%. A run with drafts did not end in time, and gave no figures.

## Why the split lost at first

Timed runs could not say why, so we gave `benchmarks.engine.scheduler` a second dispatcher, and counted each kind of device's bytes. With free CPU, the split made 5% *fewer* tokens than one dispatcher.
Proofs took 57% of the GPUs' uplinks, where one dispatcher gives them 1%. A dispatcher keeps its largest holders for sums, as many as its sums have lately needed, and the standby knew only of the prompts' sums.
Now the primary tells it of the replies' too. Its option `--split` is a tidier form of that rig, without the counts. In virtual time, on seed 11002, with a dispatcher's costs at 0.8 of 0.2.1's:

| Tokens a second; first token's median, s | One dispatcher | By role, before | By role, now |
| --- | --- | --- | --- |
| `tenth.toml` | 4,626; 1.22 | 5,172; 0.93 | 5,460; 0.60 |
| The same, with free CPU | 5,540; 0.62 | 5,276; 0.82 | 5,546; 0.61 |
| `drafted-tenth.toml` | 5,171; 1.58 | 6,790; 0.98 | 6,872; 0.95 |
| Four layers of `real-chat-fifth.toml` | 3,203; 1.22 | | 4,013; 0.91 |

Three more things changed before it became the default.

- **A slight limp no longer ends a split.** On a full machine, dispatchers reach grade 1 now and then. Each time, one core got the work of two. A run with drafts in which that happened four times had a p99 gap of 1.85 times its median.
- **It ends by the two cores' load,** and not by the rows since it began. A split that a herd of handshakes had begun, with no rows at all, would never have ended.
- **A chain of drafts is one job while dispatchers are three quarters busy.** Frames hardly queue at a split cell, so engines took it to have room for a job for each draft.

## Faults

`tests/promises/test_roles.py` plays the promises' random faults in virtual time, and 72 runs on further seeds passed too. On real sockets we made every primary split at any load, on eight crowded cores:

| Run | Splits begun | Outcome |
| --- | --- | --- |
| `python -m checks local --faults all --set dispatchers=2`, seed 11003, 300 s | 10 | Passed |
| Three layers with liars. Each of six dispatchers in turn is killed, or stopped for 0.4, 2 or 10 s, 14 times in all | 16 | 1,085 replies, all exact. No credit was lost or doubled |
| The same fleet under 0.2.1, whose coordinators are killed in turn and come back as 0.3.0 | 3 | 969 replies, all exact. No credit was lost or doubled |

The run with drafts that once did not end has not come again, and we have no cause for it.

## What it gained

Single runs on a quiet machine of 32 cores, with every answer and credit audited. All but the first were cut to 15 to 22 timed seconds, with their outages.
"Exact" proofs were the default until [compact ones](compact-proofs.md) were. Runs on seeds 11015 and up, and the last two on 11011, also had [the rule for engines that limp](limping-coordinators.md#what-was-left).

| Scenario, seed | Variant | Tokens a second | p99 gap, ms | First token, median, s | A layer, ms | Of it, at the devices |
| --- | --- | --- | --- | --- | --- | --- |
| `tenth`, whole, 11033 | Split, compact, at most one draft | 4,918 | 106 | 0.75 | 14.4 | 12.4 |
| Four layers of `real-chat-fifth`, 11012 | One dispatcher, exact | 3,160; 11,107 with prompts | 79 | 1.36 | 17.1 | 12.2 |
| | Split, exact | 3,441; 11,579 | 71 | 1.29 | 15.1 | 12.8 |
| `drafted-tenth`, 11031 | 0.2.1 | 4,185 | 142 | 0.73 | 17.4 | 13.4 |
| | **Split, compact: the default** | 5,450 | 106 | 1.52 | 24.2 | 20.2 |
| | The same, with one draft a pass | 5,323 | 100 | 1.14 | 20.4 | 17.1 |
| | That, with `kept_for_sums` at 5 | 5,201 | 107 | 1.18 | 20.7 | 17.2 |
| `drafted-tenth`, 11011 | Split, exact | 5,662 | 97 | 1.23 | 23.7 | 20.2 |
| | The same, with a job for each draft half of the time | 5,154 | 150 | 1.30 | 22.8 | 17.0 |
| | Split, exact, with rows that share calls; 22 s withheld | 5,482 | 114 | 1.19 | 24.4 | 20.0 |
| | Split, compact; 36 s withheld | 5,251 | 125 | 1.20 | 26.7 | 21.7 |
| `fifth`, 11015, which has no idle standby | Exact | 4,209 | 236 | 1.57 | 16.8 | 12.9 |
| | Compact | 4,237 | 243 | 1.13 | 17.1 | 13.2 |

`tenth.toml` met its limits, with 0.4% to spare on tokens. Our only run with drafts and one dispatcher lost 313 s of CPU to its host, so the gain over 0.2.1 is that of all of 0.3.0's changes.

**With drafts the aim of 6,500 is missed.** Virtual time reaches 6,900 to 7,200, at 16 ms a layer with one draft and 19 with two. Real runs spend more than that at the devices alone, with a fifth fewer rows.
We guess that a job waits for the latest of its two or three calls, from emulators that are nearly nine tenths busy. Coordinators now take only 2 ms of the 24.
Sharing calls nearly halved them, and left the primary at 0.76 of a core in place of 0.83. One draft a pass trades 2% of the tokens for a first token that is 0.4 s earlier. One pair was too little to change the rule.

**The main job on one machine gains nothing,** since its 12 layers have 12 dispatchers. A row there still costs 144 µs. The profile of a busy dispatcher is flat: the loop and reading 26%, writing 19%, and nothing else over 5%.
[A later attempt](a-full-machine.md) found too few idle cores to split every layer there.
