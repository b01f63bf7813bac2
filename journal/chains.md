# Chains of drafts

## The problem

A token is 60 round trips, whatever the dispatcher does. Drafts make several tokens a pass, but they come in bursts, cost rows, and take time to make.

All acceptances here are emulated. Unless said, figures are from `benchmarks/engine/chains.py`: the real engine in virtual time, as that
benchmark first was: 60 layers of 16 ms that never queue, 1% of rows hedged, replies of 50 to 160 tokens, and a bar of 0.19. Tokens a second include
the first token's wait. [Drafts under load](drafts-under-load.md) tells what changed later.

## Acceptance

The range of three seeds.

| Acceptance | Tokens/s | Median gap | p99 gap | First token | Rows a token |
| --- | --- | --- | --- | --- | --- |
| None | 1.01 | 0.99 s | 1.00 s | 1.8 s | 1.0 |
| 0.5 | 1.51 to 1.52 | 0.75 s | 0.87 to 1.01 s | 3.4 s | 1.7 |
| 0.7 | 2.16 to 2.18 | 0.52 s | 0.64 to 0.68 s | 4.3 s | 1.8 |
| 0.85 | 3.16 to 3.25 | 0.34 s | 0.43 s | 4.5 s | 1.5 |

A pass of five rows takes a fifth longer than one of a single row, since it waits for its slowest row at every layer.

## Waiting for drafts, or letting them follow

A drafter that needs time can hold the pass back, or its drafts can follow as a second pass that trails the first through the layers. Acceptance 0.7, one seed:

| A chain takes, of a pass | Wait: tokens/s | p99 gap | Follow: tokens/s | p99 gap |
| --- | --- | --- | --- | --- |
| 0.02 | 2.10 | 0.69 s | 2.29 | 0.64 s |
| 0.1 | 2.02 | 0.70 s | 2.16 | 0.65 s |
| 0.3 | 1.76 | 0.83 s | 1.95 | 0.75 s |

Following is quicker, since a wrong first guess then costs no time, and it needs no limit on the wait. It costs twice the jobs. So a drafter that answers at once
shares the real row's job, and any other follows. The engine needed nothing new for it: a prompt's passes already follow each other.

We first timed a stride by its leading pass alone. With late drafts the pace was then too quick, and the p99 gap 0.93 s at 0.1.

## One job, or a pass for each draft

We expected seven rows to take little longer than one. On the collective's devices they take twice as long, and a lone chat at 60 layers made only
1.8 tokens a second on five machines. Having the dispatcher spread the rows more widely changed nothing. But drafts that followed had been quicker above
than a chain that was ready at once (2.29 against 2.17), since a wrong guess ends the stride before the later rows are back. A lone chat on 6 layers, on real sockets:

| | Tokens/s |
| --- | --- |
| No drafts | 13.5 |
| The chain as one job | 23.6, 23.6, 23.7 |
| **A pass for each draft** | 31.5, 33.4 |

That is seven times the jobs, so it is done only on an engine with at most eight chats and a light trunk, while the fleet is under half full.
At 60 layers on five machines, the lone chat then made 3.09 tokens a second.

## Pacing

Without it, the median gap is 0 and the p99 1.34 s, with a first token after 1.6 s. At acceptance 0.7, one seed:

| Bursts averaged | Stretch | Buffer of 2 passes: p99 gap | Of 3 passes |
| --- | --- | --- | --- |
| 16 | 0.1 | 0.72 s | 0.62 s |
| 16 | 0.25 | 0.69 s | 0.70 s |
| 48 | 0.1 | 0.84 s | 0.56 s |
| 48 | 0.25 | 0.64 s | 0.64 s |

A third pass costs 1.1 s before the first token, and helps only a pace that is tight. We took 32, 0.25 and 2, and later 0.15 and 3.

## The bar

It rises from 0.05 with a power of the fleet's fullness. On real sockets, with a tenth of `fifth.toml`'s devices and chats on 6 layers, at acceptance 0.7, one run each:

| Power | Tokens/s | Median gap | p99 gap | Uplinks in use |
| --- | --- | --- | --- | --- |
| No drafts | 816 | 0.106 s | 0.111 s | 40% |
| 1.5 | 1,037 | 0.083 s | 0.105 s | 56% |
| 3 | 1,103 | 0.069 s | 0.097 s | 66% |
| 6 | 1,150 | 0.065 s | 0.094 s | 74% |

We took 5. With chats of real length on the same fleet, which they fill, work was 2,425 tokens a second with drafts and 2,391 without, at power 3.

Each chat's and each engine's record of a drafter scale its chances. Taken at face value, the record's noise switched an honest drafter off: at a bar of
0.62 a chat made 1.27 tokens a second, where one draft gives 1.7. A little bad luck is now forgiven, which gives 1.42.

A long gap at first counted as a full fleet. At full scale the bar then stood at 1 with the uplinks 30% used, so that rule was dropped, and the door now
judges a stride divided by the tokens that it yields.

Next door, a draft's row costs nearly as much time as the real one. So the engine fits a stride's length to its drafts, and the slope is a floor for the bar.
