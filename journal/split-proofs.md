# Split proofs

## The problem

With its proofs, a row is 110 kB, which is 9 ms of a GPU's uplink. The 33 GPUs of a layer then run near
saturation, the far ones too, and a layer takes over 30 ms. Proofs are 82% of those bytes, and any holder of the
slice can make them. A queueing model from earlier experiments promised a p99 gap of 1.05 s in place of 2.07 s at
60 layers, for three times the frames.

## The options

`fifth.toml` with seed 7 on one 32-core machine, one run each:

| | p99 gap, worst 30 s | median gap | first token, p99 | tokens/s | pieces a CPU-second |
| --- | --- | --- | --- | --- | --- |
| Proofs with the sum | 0.426 s | 0.365 s | 2.43 s | 2,502 | 31,500 |
| Split, each token released once checked | 0.417 s | 0.238 s | 1.73 s | 3,685 | 43,000 |
| **Split, released a steady delay after sampling** | 0.298 s | 0.238 s | 1.99 s | 3,649 | 42,900 |

So splitting alone wins the median and the throughput, and hardly the p99.

The loser stays as `--dispatch whole-proof`, and the eager release as `lab/baselines/eager_engine`.

## What mattered

- **Frames.** One call for each proof would be nine frames a row. Proofs wait 20 ms and go out by slice, in calls
  of 0.25 s, which adds a third of a frame to a row. Prompts became cheaper at the same time, because the far GPUs were
  free for them. So splitting costs the coordinators less for each piece, not more, which we had not expected.
- **Large batches make checks late and uneven**: 225 ms at the median and 350 ms at p99.9. Released as soon as they
  are checked, tokens carry that unevenness into their gaps. The engine now releases each token a steady delay
  after its sampling. This shortens no computation. It moves the checks' variation out of the gaps and into the
  first token, which comes 0.2 to 0.3 s later.
- **Blame.** A proof is checked alone, against the key of the first product. So when a sum disagrees with its
  proofs, its own device is at fault, and a lying prover can't frame an honest GPU.
- **Credit.** A sum alone can't be checked, so a device keeps the proofs that it did not send, and a claim
  carries them.
- **A lost dispatcher** leaves most chats with an unchecked row. Rolling them all back would cost each a token or
  two. The standby computes those rows again instead, and the engine compares the answers.

Splitting computes two thirds of every expert twice. So it is used only where it saves a reply 3 ms a layer, which
leaves it off on loopback, and in fleets without holders of whole layers.
