# What a request and a token cost a front

0.2.1 took 2.9 ms for a short request and 78 µs for a token under TLS. `benchmarks/front/cost.py` and `benchmarks/front/soak.py` measure these and the front's memory.

## What was changed

A profile of a saturated front had a quarter of its time in the embedded store's thread, and the rest spread thinly over aiohttp, TLS writes and admission.

- Calls that queue at SQLite share one visit to its thread, one lock and one commit. A commit with several writes first waits 5 ms, so the next has more.
- A request without an id [writes no binding](binding-late.md).
- A reply with one choice runs in its handler's task. It had two or three more.
- A stream's opening and the tokens that came before it go out in one write.
- A trusted map and a cached value are read without a timer or a shield.

They were not timed one by one.

## Figures

Three alternating runs on a quiet 32-core VM, with the request log on. Its speed drifted by a third during them, and requests cost 0.2.1 twice its earlier figure there.

| CPU, µs | 0.2.1 | now | ratio of medians | now, with shared statements |
| --- | --- | --- | --- | --- |
| A request with an id | 6,680; 6,537; 5,968 | 4,918; 3,649; 3,164 | 0.56 | 3,730; 3,662; 3,121 |
| A request without | 6,983; 6,076; 6,694 | 4,269; 2,792; 2,509 | 0.42 | 3,474; 3,180; 2,757 |
| A token | 105; 90; 76 | 94; 84; 71 | 0.94 | 82; 89; 83 |

The aim was 0.5 for each, so the benchmark fails. One earlier pair on crowded cores had given 0.60, 0.29 and 0.78.

The last column is [a try](shared-statements.patch) that was not kept. A request with an id makes ten SQLite statements, and each hands the interpreter over several times.
Letting a batch's gets and inserts share theirs was expected to save a quarter, and saved nothing that these runs can show.

The benchmark once seemed to hang. It was only silent and slow: each of its six rounds opened 5,000 connections with P-384. It now offers X25519, and prints each round.

## The soak's pauses

At `31b33da` the soak paused for 0.47 s. Timing every collection and every turn of the loop showed why: the *youngest* generation took up to 0.28 s of CPU.
Python begins a collection when allocations exceed frees by a threshold. Where requests end as fast as they come that is rare, so by then every open request is young, however small the threshold.
A front now collects five times a second. A full collection waits for growth that its open requests don't explain.

| One run each, on crowded cores | Chats | Longest collection: CPU; by the clock | Longest turn | Share of a core in collections | Slowest `/healthz` |
| --- | --- | --- | --- | --- | --- |
| By Python's thresholds | Stopped before 20,000 | 285; 346 ms | 0.39 s | 0.05 | 0.31 s by 10,000 |
| By the clock | 100,000 | 45; 79 ms | 0.16 s | 0.05 | 0.59 s |

Memory grew from 209 MiB at 20,000 chats to 277, which is 0.87 KiB a chat and within the limit. **The soak still failed**, as `/healthz` needs several turns and may take 0.2 s.
In the second run the front was never idle, waited for a core in 0.3 of the time, and refused 10,936 tries. It has not run on a quiet machine.

## Where a token's time goes

By `perf` at 5,000 streams: 51% in the interpreter, 25% in the kernel, 12% in OpenSSL and 6% in uvloop. No function of ours stands out but the tick that visits every stream once a second, with 14%.
aiofastnet's TLS [writes no faster](handshakes.md). Holding tokens for 10 ms would save wake-ups, but was not tried: it would lengthen the gap, which matters more than a part of the 0.35 cores that 4,000 tokens a second take.

## A last look

Nothing was changed, so both ratios stand. One run under a sampling profiler, on a crowded machine, gave 4.3 ms for a request with an id, 4.8 without, and 97 µs for a token.

| | Profile | Limit |
| --- | --- | --- |
| A request with an id | Threads, mostly SQLite's, had 27% of the samples, admission 9%, parsing 4% and collections 3.5%. No line had over 6% | The store's thread is the one large part, and sharing its statements had gained nothing |
| A token | From the engine's link to the socket 23%, the tick 12%, checkpoints 3%. The loop itself, with its calls to the kernel, had 57% | The kernel, OpenSSL and uvloop took 43% above. Half would need nearly all Python gone, or tokens held back |

The soak ran for 20,000 chats on three cores, and was ended when other work took those. The front was never idle. While it had a whole core, its longest turn took 71 ms of CPU and 82 by the clock, and by 10,000 chats
the slowest `/healthz` had taken 0.078 s. With 0.8 of a core these were 85 ms, 154 ms and 0.188 s. So the pause of 0.59 s was probably a wait for a core, but no whole run shows that.
