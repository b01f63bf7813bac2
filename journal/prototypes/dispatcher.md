# Prototypes of the dispatcher

Four studies shaped the dispatcher, in this order. All figures here are those prototypes'. They ran on shared VMs whose speed drifted, so compare only within a table.

## Which rules does dispatch need?

A simulation of one layer played 40 generated fleets. Seven rules carried a median 92% of the fleet's bound under overload, and the same on 40 fleets that they were not tuned on.
Each row changes one rule. A difference of 0.01 in work, or 0.1 in a gap, is noise.

| Change | Work over the bound, at 1.5 times full load | Median gap over a lone chat's, at half load | p99 gap over the median, at half load |
| --- | --- | --- | --- |
| None | 0.93 | 1.22 | 1.5 |
| Proofs travel with their sum | 0.72 | 2.37 | 1.4 |
| Late calls are hedged only after 5 s | 0.82 | 1.45 | 17.5 |
| A device that is overdue still gets work | 0.89 | 1.20 | 2.6, and 235 at worst |
| Devices that serve replies get long batches too | 0.91 | 1.63 | 1.8 |
| Large devices prefer proofs, as small ones do | 0.88 | 1.34 | 1.5 |
| A reply runs 16 tokens ahead of its checks, and not 64 | 0.92 | 1.22 | 1.6, and 33 at worst |

A price on extra sums added no work. Teams of devices with complementary slices lost two points, since overlapping holdings give a row more choices.
[The rules were built as they stood](../dispatch-rules.md).

## Tables, or sockets in C?

The dispatcher of `e50028a` kept a Python object for each row and call. This is its cost at 5,000 rows a second, against other designs, in three runs each.
The two tables come from different hours.

| Design | µs a row |
| --- | --- |
| Objects | 165 to 182 |
| The same, compiled by mypyc | 139 to 154 |
| The same, polling once a millisecond, on sockets in C | 142 to 147 |
| Lean Python for each call, on those sockets | 102 to 121 |
| Arrays and small C kernels, on those sockets | 66 to 76 |

| Design | µs a row | With TLS | At real width, with TLS |
| --- | --- | --- | --- |
| Objects | 112 to 133 | 133 to 160 | 392 to 422 |
| **Arrays and kernels, on the socket libraries** | 55 to 65 | 70 to 78 | 262 to 320 |
| Arrays and kernels, on sockets in C | 34 to 61 | 64 to 79 | 269 to 292 |

Sockets in C save about 10 µs, which is not worth parsing strangers' bytes by hand. io_uring saved nothing: a frame out and one in cost 17 to 19 µs with it, and 16 to 18 with epoll.
So the product got [tables and a tick](../tables-and-tick.md), on the libraries.

## Why does a slow dispatcher get slower?

A coordinator was stopped for 60% of 12 s. Its dispatcher blamed its own lag on the devices, split rows among more of them, and so made more work for itself.

| During the fault | Calls for sums, a job | Tokens a second | p99 gap, ms |
| --- | --- | --- | --- |
| No change, seven runs | 1.2 to 1.8 | 1,280 to 1,550 | 362 to 507 |
| **It measures its lag, blames no device, and lets rows share calls,** three runs | 0.2 | 1,700 to 2,010 | 209 to 303 |
| Engines move rows to a quicker standby, one run | 1.2 | 2,330 | 385 |

When all answers were late alike, every call and every hedge was hedged: 4.5 and 17 hedges a job, with p99 gaps of 7.0 and 7.9 s. Making hedges wait while even the promptest answers are late gave 0.3 and 0.4 hedges, and 1.3 s.
Calm runs lost 0.5 to 5% of their tokens. We [took these two changes](../bugs/limping-dispatcher.md), and [moved rows later, by another signal](../limping-coordinators.md).

## What would a cheaper row buy?

At `8a0946a` we hoped to make a row two or three times cheaper. Nothing did. The operating system, our C and the libraries were 39% of a row, so removing all Python could give at most 2.5 times.
Each line is a pair of runs side by side, with one dispatcher and 667 emulated devices.

| Change | µs a row: before; after | A layer, ms |
| --- | --- | --- |
| Python 3.13 | 145; 142 | 18.0; 17.6 |
| mypyc | 141; 142 | 17.6; 17.8 |
| Cython | 151; 159 | 18.6; 18.6 |
| No proofs at all, which bounds what moving them can gain at toy width | 148; 125 | 18.1; 17.1 |
| A usual row goes through C from frame to frame, two of three pairs | 117; 86 and 129; 92 | 16.2; 15.2 and 17.5; 15.9 |

The last made a row 1.33 times cheaper on a whole cluster, and left the p99 gap as it was. It needed 1,600 lines of C, and an exception in it stopped the whole dispatcher.
The product took [small kernels](../row-kernels.md) instead, and kept its loop in Python.

At real width, proofs do matter: the loop carried 2,380 to 2,720 rows a second with them, 3,410 to 4,390 with their checks in a thread, and 5,340 to 6,180 without them. That led to [the split by role](../several-cores-a-layer.md).

**A wrong guess.** On this one-layer rig, two cells shortened a layer with drafts by 18%, so the study advised splitting cells by load.
On a whole cluster with drafts, two cells took a layer's time at the devices from 13.1 to 14.7 ms up to 18.9 to 19.6, since each cell has only half of the near GPUs.

The study also derived that engines' load reports would take 14.6 Gbit/s at 250,000 devices, which [was mended](../growth.md).
