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

One pair of runs, on four cores that other work shared. Requests cost 0.2.1 about four times its earlier figure there, so only the ratios say anything, and those roughly.

| CPU, µs | 0.2.1 | now | ratio |
| --- | --- | --- | --- |
| A request with an id | 10,261 | 6,178 | 0.60 |
| A request without | 13,680 | 3,979 | 0.29 |
| A token | 147 | 115 | 0.78 |

The aim was 0.5 for each, so the benchmark fails. It has not been run on a quiet machine. The soak has not been run to its end: on crowded cores its first
10,000 chats took two minutes, left 215 MiB and had a pause of 0.48 s.

At `31b33da` each ran on three cores of a VM, beside [the check with herds](surges.md#on-26-cores), until a timeout of 480 s. The cost benchmark had printed nothing by then; we don't know whether it was slow or hung.
The soak passed 80,000 of its 100,000 chats. **Its longest pause was 0.47 s, over the limit of 0.2**, and came in the first 20,000. After each 10,000 the front had 221, 232, 243, 255, 263, 270, 274 and 278 MiB.
That is 0.79 KiB a chat after the first 20,000, and falling.

## Where a token's time goes

By a sampling profile at 5,000 streams: 31% in the event loop itself, with its calls to the kernel; 25% in the TLS write; 21% in our own calls from the engine's link to that
write; and 15% in the tick that visits every stream once a second. So without any Python of ours, a token would still cost over half. The next step is a cheaper TLS
transport at the public port, such as the one that links between processes use. Holding tokens for 10 ms would save wake-ups, but adds to the gap, and was not tried.
