# Where dispatchers sit, and how they choose

## The problem

A token is 60 round trips in a row, and its gap is their sum. In the main job about 33 GPUs hold each layer,
and their uplinks are the scarce thing. A queueing model of one layer, from earlier experiments, gave a p99 gap
of 24 s for a random holder, 7.5 s for the earliest finish, and 2.07 s with hedging. So someone has to know each
device's queue and speed, and neither can be declared by a stranger.

## Shared dispatchers, or each coordinator its own

A dispatcher can own a layer's devices for the whole cluster, at the price of a second hop. Or each coordinator
can dial its own, which saves the hop, but then no dispatcher knows a device's queue, and every device holds a
connection to every coordinator. The second is kept as `own_dispatchers_steward` and `own_dispatchers_engine` in
`lab/baselines`.

| `fifth.toml`, seed 7, 32 cores, one run each | p99 gap, worst 30 s | tokens/s | pieces a CPU-second | hedged |
| --- | --- | --- | --- | --- |
| **Shared** | 0.298 s | 3,649 | 42,900 | 1.4% |
| Each its own | 0.459 s | 3,176 | 29,800 | 4.2% |

That is with three coordinators on loopback, where the second hop is cheapest. Sharing costs more between real
machines, but owning needs 16 connections for each device in the main job, and we did not run that.

## Learning a device's speed

A call's time is modelled as a round trip, a time for each summed row and a time for each proved piece. Counting
bytes would have been simpler, but a phone's time is a third computing, and emulated links are charged at full
width while the dispatcher sees toy frames. A three-state Kalman filter learns all three from whatever calls a
device gets. On `benchmarks/dispatch/one_layer.py` it finds a GPU's 1.7 ms a row within 0.3 ms, and hedges 1.1% of pieces
when 1% of calls are slow.

It worked at once in virtual time, and failed three times on real sockets:

| What went wrong | How it showed | Fix |
| --- | --- | --- |
| After a stall, queued calls came "very early", and each scaled all estimates down | Estimates reached zero, dispatchers crashed on a division, p99 gap 18 s | Only a call that did not queue proves a device faster, and a step at most halves an estimate |
| All calls that one pause held up counted as evidence of slowness | GPUs 14 ms away were thought 1.9 s away, and then never used again | Only a call sent after the first late answer counts, and doubtful devices are probed sooner |
| A row's cost drifted to 0.02 ms, so no queue was expected, and the round trip took the blame | A GPU 11 ms away was ranked at 31 ms | A row costs at least 0.7 of a piece |

The model has one known blind spot. A holder of a whole layer that is bound by computing, not by its uplink,
gains nothing from split proofs, and three parameters cannot tell it from one that does.

## Prompts

Prompts wait at the dispatcher, and go to whichever spare holder is free first. The plan gave them to the
phones. That was the wrong guess once proofs were split: a row costs a GPU 110 kB in an eighth of a frame, and
costs phones 270 kB in four frames, and the farther GPUs are idle anyway. So GPUs take most prompts, and phones and
laptops take the proofs.

Spilling prompts to phones also caused a collapse. With 3,000 more chats than the fleet could carry, spilled rows
saturated the dispatchers' CPU, which made more rows spill: 3,300 tokens/s fell to between 1,500 and 3,000, and one
dispatcher stalled for over a second. A busy dispatcher now keeps rows whole, rows are split only as fast as they
are taken, and late rows go in larger calls. Admission had been on or off, and let hundreds of chats in at each
dip. It now comes back by 3% a second.

With those changes, the same surge on one 32-core machine left 3,545 tokens/s, against 3,682 without it, and no chat
stalled. A refusal took 1.16 s at p99.

A prompt's 16 rows went to two GPUs, in calls of 0.1 s, while others idled. Calls of 0.07, 0.05 and 0.035 s cut a layer's
time from 102 ms to 74, 56 and 50 ms in virtual time, for 313, 492 and 1,083 calls a second in place of 195. We chose 0.05 s
while holders are free.

## CPU

The logic alone costs about 50 µs a row with warm caches, and cost 140 to 165 µs in a real run. The profile was
flat: two thirds interpreter, a fifth kernel, 2% in the checks. Much of it was cache misses on small objects that
lived for the 250 ms that a proof takes. Queueing proofs as bytes, hedging them by the batch, and keeping
acknowledgements by device took `fifth.toml` on three machines from 39,500 to 43,900 pieces per coordinator
CPU-second.

On one machine that also ran the fleet, the same code made only 30,600 pieces a CPU-second. Two changes closed the gap:

| change | pieces a CPU-second | also |
| --- | --- | --- |
| A busy layer bundles up to three sums in a call | 35,700 | The first token's p99 fell from 3.9 to 2.2 s |
| Each dispatcher and engine keeps one core | 42,000 | The scheduler had been moving them between caches |

[Convoys](convoys.md) later replaced the bundles.

## The hedge storm

The runs of `collective.toml` gave a p99 gap of 3.04, 10.2, 3.55 and then, with the fixes below, 2.07, 2.86 and 5.65 s. We blamed the 10.2 s on machines
that lost their CPU, which was only the trigger. After a stall every call is late at once, all are hedged, the hedges
queue on the few fast devices, and so they are late too. In `benchmarks/dispatch/one_layer.py`, a stall of 0.6 s made a
reply's p99.9 5.8 s. Pieces are now hedged only so fast, and no device is given more than 0.25 s of
queue. The same stall now costs 0.63 s.

The run of 3.55 s had machines with up to 53% of their CPU stolen. We tried 32 coordinators of 4 cores, to spread the
packets. That was worse, because the machine that held the store's primary saturated. Overload had its own loop:
each refusal read the store, so retries slowed the admitted chats.

The variants of `fifth.toml` vary with the VMs more than with the code. Before sums were bundled, on quieter VMs, the
usual gap was 0.318 s, and against it slow calls gave 1.54 x, fast devices turning slow 1.44 x, adjacent hot experts
1.07 x, long prompts 1.26 x and far devices 1.14 x. A prompt of 4,000 tokens took 6.9 s there.

Not built: cancelling a hedge's loser. The losers are slow calls that were already computed, about 1% of the
work, and a cancel is a frame of its own.
