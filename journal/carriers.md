# Carriers: many processes for a layer's bytes

**A layer of `real-bytes.toml` fell from 52 to 58 ms to 27 to 31, with 1.6 to 1.8 times the tokens. The aims were 20 ms and 2.2 times. A row's CPU rose by half, where it was to fall to 0.6. One layer did not carry 12,900 rows a second.**

## The problem

With real rows, a layer's dispatcher [filled its core](real-bytes-benchmark.md) at about 1,700 rows a second. In a profile at 2,000, checks took 55%, copies, TLS and the kernel 28%, and Python 13%.
So most of that core went to bytes, which any process could handle.

## The design

[The manual](../docs/dispatch.md#carriers) has it. These were the choices.

| Question | Choice | What we turned down, and why |
| --- | --- | --- |
| Light load | The codec that carriers run also runs in the dispatcher, which starts none for a small fleet or on a full machine | Always a child: a prototype cost 912 µs a row against 470 when lightly loaded |
| When do carriers start? | By devices and spare cores | By load. A TLS session can't move, so every device would have to dial again at the very peak, and a standby gets its whole load at once. A fork would keep the sessions, but also threads and locks |
| Who accepts? | The dispatcher, which passes the descriptor on | A shared port can't tell a herd where to go, and a frozen carrier would hold its share of new connections |
| Engines' links | Stay in the dispatcher | At carriers, a row would cross four pipes and not two, and one frozen carrier would stall all devices' work. It costs the dispatcher 25 kB of TLS a row, which may be what 12,900 needs back |
| Where are rows? | At their slots of the table, in one sparse file. The table's sweep already knows when no call names a row. An ended call keeps its rows until its carrier has answered a later ping | A ring, which overran in the prototype. An allocator would be a second account of the same lifetimes |
| Sums | A ring that the dispatcher empties at once. When it is full they go inside the message | |
| A call's work | Written from shared memory for the call, and again for the check | Keeping it would hold some 250 MB of cold copies at the full rate (derived) |
| Keys | Sent by the dispatcher | From the disk they could differ, and convict honest devices. Shared, they would save 23 MB a layer and carrier, but could not be freed while any call is owed |
| A frozen dispatcher | Carriers block on their pipes | Buffering would let strangers fill their memory |

## The runs

A quiet 32-core machine ran `real-bytes.toml`, cut to 8 + 20 s, on seeds 7111 to 7113. Both releases had the same bench and Python 3.11, and took turns. Every answer and credit was right.
The code was `558dd391`, which also has faster check kernels. Lines with one figure ran once.

| | A layer, ms | Tokens a second | p99 gap, s | Dispatch, µs a row | Engines, µs a row | The emulator's lateness at p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 0.3.1 | 58.0, 55.5, 52.4 | 1,314, 1,326, 1,374 | 0.37, 0.23, 0.24 | 615, 586, 554 | 392, 387, 371 | 2 |
| No carriers | 43.6 | 1,646 | 0.19 | 469 | 393 | 2 |
| **Four carriers, the default** | 31.5, 27.8, 27.3 | 2,048, 2,338, 2,360 | 0.21, 0.14, 0.14 | 939, 850, 848 | 556, 536, 545 | 25, 20, 21 |
| Two carriers | 28.7 | 2,259 | 0.14 | 832 | 579 | 18 |
| Four cells, no carriers | 27.0 | 2,326 | 0.14 | 871 | 571 | 19 |
| The default, on Python 3.13 with a new OpenSSL | 28.1 | 2,326 | 0.13 | 853 | 540 | 20 |

- **Carriers by themselves** took a layer from 43.6 ms to 27.3, on the same seed. The time in the dispatcher fell from 20.7 ms to 2.9.
- **The emulator is now the limit.** Its busiest process used 0.94 to 0.99 of a core in the last four lines. So they can't rank those designs: **four cells did as well as carriers.**
  We keep carriers since they need no setting, and don't divide a layer's few near GPUs, which [cost cells a quarter of the gap](several-cores-a-layer.md) with drafts.
- **A row's CPU rose for every role,** by 40% for engines, whose work had not changed. We take that for a full machine. Against the engines' figure, dispatch went from 1.5 in 0.3.1 to 1.2 without carriers, and back to 1.6 with them.
- **The split by role** can't run there, since a lone coordinator has no standby. We did not time it beside carriers. With carriers, `real-chat-small.toml` cut to 24 s did 15,289 tokens of work a second, at 20.3 ms a layer and 3,014 reply tokens.
  0.3.0 with its split had done 14,855 to 15,171, with 3,696 to 3,793 reply tokens, on another cut and machine. One such pair of `drafted-tenth.toml` gave 4,760 against 5,770.
  At toy width most of a row's cost is planning, for which the split had two cores. So **toy-width runs with idle standbys may have become slower.**
- **Light load** was timed only on a crowded machine. One layer at 2,000 rows a second took 449 µs a row in one full process, and 679 with three carriers. A reply's median was 35 ms against 14.
  `fifth.toml`, its lone chat and a small `shoal up` start no carriers. We did not time them.

## At toy width, with drafts

**`drafted-tenth.toml` became slower than 0.3.1.** A quiet 32-core machine ran it whole, in turns, on seeds 52301 to 52303. Its host disturbed the first pair. Every answer and credit was right.

| | Tokens a second | A layer, ms | p99 gap, s | Median first token, s | Dispatch, µs a row |
| --- | --- | --- | --- | --- | --- |
| 0.3.1 | 5,017, 5,841, 6,150 | 27.1, 23.8, 22.5 | 0.178, 0.121, 0.096 | 1.15, 1.10, 1.10 | 165, 139, 130 |
| `ee2d6d18` | 4,539, 5,048, 5,176 | 35.6, 31.2, 29.9 | 0.138, 0.115, 0.113 | 1.29, 1.29, 1.38 | 181, 171, 168 |

In the calmest pair, a layer lost 2.6 ms on the way to devices, 2.2 at them, 1.2 in the engine and 1.0 in the dispatcher. These runs don't tell carriers from [scheduling by lead](scheduling-by-lead.md), which came with them.

## One layer at 12,900 rows a second

It collapsed. With six carriers it checked 3,169 rows a second, and replies' median was 181 ms. Its busiest process was full, and the emulator was idle. A tenth of the pieces were hedged, and a row brought 111 kB in place of about 65.

We found one cause on a crowded machine. The dispatcher excused its own lag, but not the time that calls and results spent at carriers. So it [learned that as slow experts](limping-coordinators.md), split rows and hedged them, which loaded it further.
By the profile, sums probably also overflowed the ring of 4 MB, and then went through the pipe. Now each answer says when it may have come, calls get twice the recent wait as grace, and the ring has 16 MB. A test in virtual time shows the cure. **The rate has not been run again on a quiet machine.**

What is left on the dispatcher's own core, in a profile under overload: Python 35 to 40%, planning's kernels 12 to 21%, copies 10%, and adding split rows' sums 2 to 6%. Waiting rows are scanned and sorted at each step, so a backlog feeds itself.
[Porters](porters.md) came next.

## What gained nothing

- **Smaller TLS buffers,** in the hope that they would stay in the cache. With 160 connections, an exchange of 250 and 460 kB took 652 to 741 µs with 256 kB, 642 to 817 with 64, and 728 to 827 with 32.
- **Writing a call's frame in place** was not built. That copy was about 1% of a carrier.
- **A carrier's loop in C** was not built. Python is 10 to 16% of a carrier. Checks are 30 to 42%, and TLS, copies and the kernel most of the rest.

## Faults

`tests/promises/test_carriers.py` plays the promises' random faults through the real carrier and dispatcher in virtual time, with carriers killed and frozen. It fails if the fence, the ring's limit or the keeping of rows is taken out.
`tests/cluster/test_carriers.py` and `python -m checks local --faults carriers` do so on real processes.

An independent test (model-run) found these, which are all mended:

- One bad byte in a proxy's header could not be encoded, and so closed the carrier's pipe.
- Frames behind a waiting proof queued without limit: 1.4 GB in 2 s.
- A flood of tiny fragments cost the dispatcher seconds, since the carrier read on until it was told to stop.
- A device that had begun to move stayed idle for good, if carriers were then no longer wanted.
- A hung carrier outlived its dispatcher, and a dead one's newcomers were blamed.

The first three have one cause: in one process, a limit acts at once and an error ends one connection. Behind a pipe, neither holds by itself.
It also saw memory stay at 1.1 GB, from 430 MB, after a flood of partial frames. We guess that each process's allocator keeps 256 MB. [That was so, and is mended](a-rows-bytes.md#memory).
