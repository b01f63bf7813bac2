# Convoys for busy layers

## The problem

The main job met its 2.5 s in one run of three. The bad runs were on machines that had lost CPU to their hosts, so the
system had too little room. Every reply row was two frames between an engine and a dispatcher, each a packet and a
wake-up of a cold process: in the main job an engine has under three chats at a layer, and they arrive apart. The
dispatcher's bundles of three sums saved only the frames to devices. Its logic cost 41 µs a row with warm caches, and
the process 107 µs.

## The options

1. **Keep a job for each row, and only send them together.** This is what the convoys for large experts did. It saves
   packets but none of the work for each job, and needs a timer at every layer to collect the answers. Not built for fleets.
2. **Make the convoy one job.** It comes back as one, so it stays together with no waiting after its first layer. This
   replaced the bundling timer, the dispatcher's gathering of rows and the convoys' lingering. The price is that a few
   chats wait for each other's hedges, where the plan had no barrier across chats at all.

A convoy costs latency, since it waits for its slowest call. In virtual time, at 3,700 reply rows a second
(`benchmarks/dispatch/one_layer.py --convoy N`), a layer's mean was:

| rows in a convoy | two sums a call | one sum a call |
| --- | --- | --- |
| 1 | | 13.8 ms |
| 2 to 4 | 16.6 ms | 15.2 ms |
| **3 to 6** | **17.2 ms** | 16.1 ms |
| 5 to 10 | 18.3 ms | 17.3 ms |

The old bundles took 18.5 ms, at 4,000 rows a second. So convoys are no slower than what they replaced. On real sockets,
with half of `fifth.toml` on one coordinator, one run each, on a machine that other work loaded unevenly:

| | p99 gap | median gap | pieces a CPU-second |
| --- | --- | --- | --- |
| Bundles of three | 0.155 s | 0.117 s | 46,200 |
| **Convoys of 3 to 6, two sums a call** | 0.123 s | 0.113 s | 65,400 |
| 3 to 6, one sum a call | 0.118 s | 0.107 s | 55,100 |
| 2 to 4, one sum a call | 0.123 s | 0.104 s | 47,600 |

We chose two sums a call, because between machines packets are dearer than on loopback. The first run of the main job with
it, seed 71 on 26 quiet VMs, gave a gap of 1.74 s, a median of 1.43 s and 61,700 pieces a CPU-second. Its dispatchers were
at most half busy, and its engines under a third.

On `shoal up`'s default toy, with 128 chats, two alternating runs went from 5,100 and 5,800 tokens/s to 18,700 and 10,900.
With 1 and 8 chats the difference was within the noise.

## What we guessed wrong

- **That the 40% would hold on a full machine.** On the whole of `fifth.toml` with three coordinators, old and new gave
  42,300 and 44,800 pieces a CPU-second. Engines saved 22%, but dispatchers sent 40% more calls, since calls of two replaced
  calls of three and prompts had been made quicker. Proofs in calls of 0.4 s in place of 0.25 s took back a tenth of the calls.
- **That a layer's own load should decide.** A dispatcher with five quiet layers is as busy as one with a crowded layer.
- **That any holder of the whole layer will do for sums.** A review put one 60 ms away, beside slices at 10 ms, and the median
  gap went from 0.036 s to 0.186 s. Sums now go there only if a spread would be slower.

The review also removed guards one at a time. Two that promise 1 rests on had no test: a lie that is found before its
job's last sum arrives, and a lie in a job that is then split. Both have one now.

## The release buffer

The steady delay hid the checks' unevenness, but passed every hedge on to the reader. Tokens are usually checked 0.1 s
before their release, so a late one can leave sooner. In a model of 12 layers, the p99 gap over the mean was 1.19 with
the plain delay, 1.07 with gaps of at most 1.08 times the median, and 1.04 with the mean plus half a standard deviation,
which we chose. At 60 layers with 4% of slow drift, it was 1.10, 1.08 and 1.05 to 1.07. The buffer speeds up nothing, and its
cost is up to 1 s before the first token. `lab/baselines/eager_engine` runs without it.

- The first version let one stall raise the delay to 1 s. A chat runs at most 16 tokens ahead, so later replies took
  11 s in place of 2.5 s. Strides are now clipped, and holding never stops a chat from running ahead.
- The second followed a slow second so quickly that the buffer was never spent. When 600 phones redialled, the worst
  window stayed at 0.31 s, like the old code's, though the other two fell from 0.28 s to 0.25 s. The gap now rises over
  seconds. That alone gave 0.286 s in a short run, and with the larger batches of proofs 0.253 s.

## Stalls

A dispatcher that was silent for 0.8 s used to lose its links, and every row that went to its standby asked for proofs
with its sum, five times the bytes. Those rows now run ahead like any others, and the link is kept for 3 s.

After a frozen primary woke, chats paused up to 2.2 s. Its log showed why: it had timed its GPUs while the standby was using
them, at 5 to 17 ms a row in place of 2, and was still wrong 8 s later, because the error had widened the filter's idea of
noise. Four early answers in a row now reset its confidence. In `tests/dispatch/test_pace.py`, the worst error 30 calls after
a jam fell from 71% to under 30%.
