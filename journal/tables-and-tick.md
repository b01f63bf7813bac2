# The dispatcher as tables and a tick

The dispatcher that this replaced is at `e50028a`. The first release's policy, which was kept as the baseline `whole-layer`, is there too.

## The problem

The policy was right and too dear: a row cost 155 µs, two thirds of it in the interpreter, on small objects that went cold while they
waited for their proofs. On `fifth.toml` it made 29% fewer tokens than the first release. A prototype with arrays and kernels had halved that cost.

## What was chosen, and why

- **Masks in place of queues.** A row's bits say what it waits for, and each step sorts the rows that wait. A hedge sets a bit again, a rejected draft
  changes a number, and a dropped job clears bits. Sorted queues needed code for each of those. The price is a sort: a serve takes 0.16 ms with 1,000
  rows waiting and 0.51 with 16,000, where queues took 0.04.
- **A sweep in place of counted references.** Five times a second, the rows that no job, call or sum names are freed. Nothing can be released twice.
- **A thin Python loop over results,** where the prototype matched, checked and logged them in one kernel. So the fence is still the one line
  `leases.honours`, the kernels see no device's bytes, and they fit 800 lines with all of the planning. This is most of what we lost against the prototype.
- **A small object for each open job and each owed call.** They hold what is bytes or a link anyway. All numbers are in columns.
- **A sum is used only if none of its picks has one.** Before, a late sum could replace the parts that it contained. Without that, a row's
  state is one mask. Trials' sums are therefore never used, or one could block a real sum.
- **Next door is no second path.** Such a result notes its proofs and its sums as any other does, and is judged in the same step.
- **Proofs are dealt holder by holder,** from all the slices that each holds, and not slice by slice.

## What a row costs

One layer on loopback: 667 devices, and 32 engines whose jobs arrive singly. Each of 16 VMs ran every variant in turn; these are the medians. The VMs differ
twofold among themselves, so compare within the table.

| At 5,000 rows/s | µs a row | A reply, ms |
| --- | --- | --- |
| `e50028a` | 164; 158 | 15.6; 15.1 |
| The prototype, which has no probes, trials, claims or reports | 85; 77 | 14.6; 14.5 |
| Tables, reading sockets at once | 131 | 13.6 |
| Tables, resting 6% of an idle row's time | 116 | 14.1 |
| The same, with proofs dealt 3 times a unit and not 16, and cheaper look-ups | **107** | 14.4 |
| The same, resting 12% | 99 | 15.2 |
| At 12,000 rows/s | 76, on 0.9 of a core | 23.0 |

So a row costs 0.68 of what it did, and not half. **We had expected the cost to lie in rows and pieces. Once those were arrays, it lay in calls:** about
21 µs to send one, 22 to read its result and 24 to take it, and a row needs 1.15. System calls and the socket libraries are half of that. No Python function has over 7%.
Judging half as often saved little, and cost a lone chat's first token 35 ms, so only learning is that rare.

At real width with TLS, a row fell only from 662 to 595 µs (one run each, on a busy machine). Checks, copies and TLS are three quarters of it, and tables touch
none of them. A checking thread was not built.

Ticks on three layers of `fifth.toml`, as the medians of 16 VMs of 8 cores that each ran all:

| | p99 gap, s | Tokens/s | First token, s |
| --- | --- | --- | --- |
| The first release | 0.094 | 3,535 | 0.77 |
| No rest | 0.065 | 3,870 | 0.67 |
| **A rest of 6%** | 0.063 | 3,978 | 0.67 |
| 12% | 0.066 | 3,809 | 0.67 |
| 6%, with batches of proofs a third shorter | 0.067 | 3,976 | 0.52 |

## Who proves

Smallest first gave phones 48% of the pieces and laptops 2%, though a phone's batch is half as large and comes back later. Now the largest holders are kept
for sums, up to three times what sums have lately needed, and the quickest of the rest prove. Laptops do 41% of the pieces of `fifth.toml`. In virtual time:

| | Frames a row | A check, median and p99, s | Work over the bound, family at load 1.5 |
| --- | --- | --- | --- |
| `e50028a` | 2.70 | 0.26, 0.58 | 0.96 |
| Now | 2.44 | 0.22, 0.51 | 0.95 |
| Now, offering waiting rows 8 times a unit and not 16 | 2.44 | 0.22, 0.51 | 0.93 |

## Narrow slices

With 256 slices of one expert, on phones that hold two or three each and send 3 Mbit/s, an overloaded layer's uplinks stay 31% full, before and after (virtual).
We suspected the dispatcher, since a row leaves only when all eight of its slices have a free holder. It is placement. Three copies of each cold slice
take most of the memory, so the 13 hot slices have 10 holders each. Those are 100% busy, and the median other phone 14 to 26%.

| | Holders of a hot slice; of a cold one | Uplinks in use | Work over the bound |
| --- | --- | --- | --- |
| Three copies first, in each group of devices | 10.5; 4.9 | 0.31 | 0.41 |
| One copy first, then by demand | 37.9; 3.5 | 0.60 | 0.77 |
| The same, passing over 256 rows that don't fit and not 32 | | 0.61 | 0.79 |

This is the benchmark's own placement, which copies the market's reserve of three holders. The market was not changed: fewer copies of cold slices trade
against outages, and that was not measured. With the real market, [the cause was another](narrow-slices.md).

## Where it ended

[These were its figures](figures-of-54de758.md). The first release's speed is won back, by 4 to 14% of tokens, and the gap is not halved.

- **Once the dispatcher was cheap, the devices were the layer.** They take 13 of its 18 ms on `fifth.toml`, so by arithmetic even free coordinators would give a median gap of 0.16 s, against 0.22.
- **A row in `fifth.toml` still costs 150 µs**, and not the 107 of the one-layer benchmark. The busiest dispatcher runs at 0.84 of a core. The difference was not traced.
- **The bench itself cost a tenth.** The emulated fleet ran on the coordinators' pinned cores. Keeping it off them took a layer from 20.1 to 18.2 ms. The first release was given the same.
  Before that, on seeds 5201 to 5203, the gaps were 0.297, 0.321 and 0.283 s against its 0.479, 0.313 and 0.273, and the tokens 3,657, 3,478 and 3,599 against 2,982, 3,740 and 3,656.
- **At full scale the gap belongs to the slowest coordinator.** Within a reply, the p99 gap is only 1.11 times the mean. The slow replies all lived on the one or two VMs whose hosts
  took 10 to 19% of their CPU. In the one run with no such VM, the gap was 2.21 s. A front that steered chats away from a slow engine is the next thing to try.
- **Coordinators' memory rose** steadily through a full-scale run, from 22 to 35 GB in all. We did not find out why.

## A row at full width

`benchmarks.dispatch.full_width` took from 380 to 670 µs a row at full load in 0.2.0, on two AMD EPYC VMs. One later pair of runs took [a tenth less](#what-a-row-costs). The manual's sizing uses 430.
