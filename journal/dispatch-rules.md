# One dispatch policy for any fleet

Figures marked *virtual* come from `benchmarks/dispatch/one_layer.py`: the real dispatcher with emulated devices in virtual time, on
seeds 1 to 14 of the family, one run each. There, 0.02 of work and 5% of a gap are noise. The others are whole runs of the
bench on VMs of 8 cores, one run each, and two such VMs can differ by a tenth.

## The problem

The first policy treated a holder of a whole layer as a case of its own, and steered by thresholds in milliseconds. With GPUs
of 7 GB it made 382 tokens/s where those of 12 GB made 3,683. A simulation had found rules in the fleet's own units that
carried 0.92 of the bound. They were built as they stood, and carried 1.00 (virtual; results now pack tighter than the bound
assumes). What follows is where the real dispatcher needed something else.

## The constants hardly matter

| Change (virtual) | Work, load 1.5 | Gap, load 0.5 | Frames a row |
| --- | --- | --- | --- |
| None | 1.00 | 0.092 s | 2.97 |
| Deadline 1.15, or 1.6, times the earliest | 0.99, 0.99 | 0.091, 0.095 | 3.02, 2.90 |
| 2.5%, or 10%, of calls overdue | 1.00, 0.97 | 0.092, 0.094 | 2.94, 3.09 |
| Batches of 1, or 3, units | 0.96, 1.01 | 0.092, 0.092 | 4.08, 2.55 |
| Twice the slack for batches | 0.99 | 0.090 | 2.95 |

## What was changed

- **Four estimates, not three.** A sum and a proof pack differently, and the lab charges them at another width than the
  dispatcher sees. They move together until a device has sent both.
- **Proofs come in batches of one length for the whole pool.** In each device's own units, the farthest phones got the longest
  batches and set every token's check. On `fifth.toml` the checks' p99 fell from 0.90 to 0.47 s (virtual). The first try
  let a far phone be free for prompts before it was free for proofs: sums outran proofs, checks took 1.1 s and not 0.4, and work
  *rose* to 1.09, since unchecked rows counted. Now no batch is longer than one of proofs.
- **R is from the quickest round trips.** A learned one takes in a batch's download, and batches are measured in R. On
  seed 9 the two fed each other until R had doubled.
- **The nearest holders are kept for replies.** A near GPU that once took a long batch was always the first free for the next.
  Keeping 1.5 times as many as have had a reply took the p99 gap from 0.194 to 0.170 s at load 0.5, and from 0.31 to 0.25 s at 1.5 (virtual).
- **A slice's wait is at what its holders can give.** At its share of the demand, a hot slice with few holders seemed to have a
  short queue, so no large device stepped in. On seed 13 with even placement, the median check fell from 2.3 to 1.0 s (virtual).
  Sparing such a slice's holders from other proofs changed nothing. Only placement mends that fleet: it carries 0.35 of its bound
  with even placement, and 1.03 with holders dealt by demand.
- **Holders next door bring their proofs.** On loopback, computing is what is scarce, and a separate proof computes two thirds of
  an expert again. With 32 chats on Granite, tokens/s fell from 76-91 to 50. Proofs with the sum, and one holder for all the rows that come
  together, gave 93-98. The scale-free test would be whether a proof's bytes take less time than its expert, but answers tell
  those two apart too poorly, and a wrong guess costs a GPU five times its uplink. A ping under 1 ms is never wrong.

## The dispatcher's own CPU

The simulation had free coordinators. On the VMs a call costs about 75 µs and a row about 100, spread over system calls and
cache misses, with no function of ours above 6%. The scans over holders and the loops over pieces are in C. Then, on seed 2 at
load 1.5, where the dispatcher is the limit:

| | Work, tokens/s | Calls | Median gap |
| --- | --- | --- | --- |
| Calls as large as is best for the devices | 5,119 | 962,000 | 0.153 s |
| Larger as the CPU fills ("thrift") | 6,105 | 726,000 | 0.122 s |
| The same, and replies wait four times as long to share a call | 6,500 | 745,000 | 0.122 s |
| Thrift from a quarter of the CPU, not a half | 5,705 | 542,000 | 0.133 s |
| The event loop turns only once a millisecond | 5,346 | 637,000 | 0.149 s |

With thrift, the engine was the busiest process. Unbounded, thrift made checks outlast 64 tokens on a model of three layers,
so a batch of proofs grows to three idle gaps at most.

## Holders that answer only probes

Probes could be told by their scale, and a probe's answer restored a holder. Making probes look better is not enough: one always
follows a new lease, and when a pool has had no rows there is nothing to look like. So a probe now earns only the first real call.
Standing comes from real calls alone, apart for sums and proofs, and a doubted holder is tried on copies of real work.

## A queue that was taken for distance

A fault test showed four busy devices' round trips growing from 22 to 780 ms in ten seconds, and a run on real machines had a
third of its pieces come late. An uplink that is thought too quick has a small share of each prediction, so the round trip took the
blame for the queue. A longer round trip then made the uplink seem free sooner, so the queue never drained. Now a busy device's
round trip is believed only up to 1.5 times its quickest, and any more is blamed on its uplink and processor. A call that was
alone in flight can still raise it. In the same test the round trips stay under 42 ms.

## First tokens

A call is computed whole before any of it is sent, so a short prompt in one batch waits for all its rows twice. While few rows wait,
batches are now a quarter as long. Reading a short prompt took 0.65 s and not 0.80 on `fifth.toml`, and 1.4 and not 1.7 on
`phones-fifth.toml`, for 1 to 3% more frames (virtual).

## Tried, and left out

On `fifth.toml` the first policy, rebuilt as a baseline on the same estimates, has a median gap of 0.176 s against 0.185 to 0.192, and
takes twice as long over a short prompt (virtual). One cause is that a GPU's time for a sum is learned as 0.8 ms where it is 1.4:
short calls are mostly round trip, which absorbs a steady error. A second learning step, on whether calls that queue longer than
usual are also later than usual, found 1.2 to 1.5 ms and gave 0.186 against 0.192. At three times its gain an estimate collapsed to zero, so
it was not worth its risk.

## Seeds that were never tuned on

Seeds 7101 to 7120, each at both loads, one run each on a VM of 8 cores. No promise was broken, and no jam was logged.

| | Median seed | The rest |
| --- | --- | --- |
| Work over the bound, load 1.5 | 0.93 | The worst are 0.58, 0.71 and 0.74; then 0.87 |
| Share of the uplinks in use, load 1.5 | 0.74 | |
| Pieces, ten gaps and 10 s after the fault, over before it | 1.00 | The worst is 0.94 |
| Refused at load 0.5 | None | None |
| p99 gap over the median, load 0.5 | 1.6 | The worst are 4.8, 4.6 and 3.6; then 2.5 |

The three long tails are all in the half minute when some of a fleet's few very fast GPUs were slowed or paused. The two that did least
have bounds of 9,800 and 7,000 tokens/s, where the one engine or a dispatcher was near the end of its core.

Fleets outside the family, at load 1.5, as work over the bound: uplinks 15 times slower, 0.96; 16 experts of 700 MB, 1.01; phones alone, 0.86; links
that stall in order, 0.78; 256 slices of one expert, 0.62, with a dispatcher at 0.91 of its core. With 96 layers it is 0.98 (virtual).

## The earliest finish is selfish

The first run of `fifth.toml` on one machine of 32 cores made 2,429 tokens/s, far under the released version. Four things came of it.

- **A queue is charged for the delay that it passes on.** If each row takes the earliest finish, the nearest GPUs queue until they
  are as slow as the farthest in use, and everyone gets that time. This was the rest of the first policy's lead, whose cruder queue
  happened to overcharge. Virtual:

  | A wait counts, besides itself | 0 | 1 | **2** | 4 times |
  | --- | --- | --- | --- | --- |
  | `fifth.toml`: tokens/s, p99 gap | 4,596, 0.28 s | 4,953, 0.26 | 5,229, 0.21 | 5,224, 0.20 |
  | `small-gpus-fifth.toml` | 3,742, 0.36 s | 3,968, 0.33 | 4,115, 0.30 | 4,277, 0.28 |
  | The family at load 1.5: work, median gap | 0.99, 0.126 s | 0.97, 0.114 | 0.98, 0.113 | 0.97, 0.109 |

- **Rows that share a call were booked as if they overlapped.** Booked as they are run, the p99 gap fell by 14% and the median by 2%.
- **Platoons held answers for engines on the same machine,** where frames wait only for the dispatcher's own CPU. Without the hold, the median
  gap fell by a further 5% and the p99 by 8%. These two are from 30 short runs of three layers on 10 VMs, fitted by VM and variant.
- **A long prompt's proofs stayed at the back of a standing queue** for all of their 240 R, since large devices wait for a queue of some length.
  Now, while no rows wait, they also step in for one that has long stood. In the test rig such a check took 0.6 s and not 9.7.

## Prompts in a dispatcher that is short of CPU

At first prompts were held while the event loop lagged, but for 128 rows each R. That alone could fill a core, and rows that pass a gate cost
their CPU only later, with their proofs. A ration that moves slowly replaced it. With real chats on three layers, the median gap was shorter in
six pairs of six, by 6 to 39%, and work was the same (9,800 against 9,500 tokens/s). With 256 slices of one expert, where replies alone
nearly fill the core, work fell from 1,757 to 1,340 for the same gap (one run each, on different VMs).

## The final rules, on twenty more new seeds

Seeds 7201 to 7220, as above. No promise was broken, and no jam was logged.

| | Median seed | The rest |
| --- | --- | --- |
| Work over the bound, load 1.5 | 0.87 | The worst are 0.41 and 0.70. The first has a bound of 10,100 tokens/s, and a dispatcher at 0.9 of its core |
| Pieces, ten gaps and 10 s after the fault, over before it | 0.98 | The worst are 0.65, 0.74, 0.81 and 0.82; then 0.93 |
| Refused at load 0.5 | None | None |
| p99 gap over the median, load 0.5 | 1.8 | The worst are 3.4 and 2.8 |

Why four were slow to come back is not known. One is the fleet above, and in the other three the market had made 55 to 206 downloads.

**Where CPU is short, the released version still wins on its own fleet.** On three layers of `fifth.toml`, on ten VMs that each ran both, its
median gap was 0.058 s against 0.066, for 3,759 tokens/s against 3,378. Its convoys made 190,000 calls where these rules make 334,000, and its
busiest dispatcher used 0.58 of a core against 0.80. Charging for queues also keeps rows from sharing a call, even under strain.

No setting closes that gap. The same three layers ran on 7, 5 and 4 cores, and the rules changed every 5 s, three or four times each:

| Reply rows a second, on | 7 cores | 5 | 4 |
| --- | --- | --- | --- |
| As they are | 3,595 | 3,351 | 3,000 |
| The charge for a queue falls with the square of thrift | 3,522 | 3,311 | 2,928 |
| Sharing a call is worth three times as much | 3,730 | 3,392 | 3,073 |
| Thrift begins at 10% of a core | 3,438 | 3,445 | 2,813 |
| That, with longer batches of proofs: a fifth fewer calls | 3,580 | 3,208 | 3,098 |
| The released version, in tokens a second of a run of its own | 3,841 | 3,642 | 3,576 |

A fifth fewer calls saved only 5% of the CPU, so the cost lies in each row and piece: about 150 µs a row, spread thinly over the
interpreter. What is left to try is to keep rows and pieces in arrays, and to move a call's whole path into C.

A last sweep ran all 60 layers of `fifth.toml` on a host that was short of CPU, two or three times each:

| Rules | Reply rows a second |
| --- | --- |
| As they are | 1,809 |
| Rows are held 6 ms for company, and a call costs 0.6 | 1,866 |
| That, and the charge for a queue falls with the square of thrift | 1,876 |
| Thrift begins at 10% of a core, batches of proofs are longer, and a call costs 0.3 | 1,910 |
| All of these | 1,964 |

The best gains 9%, where the released version was 42% ahead on the same host (2,785 tokens/s against 1,965). It was not kept, since it had not run on the family.
