# Evening out the engines

## The problem

On 24 VMs the main job's p99 gap was 2.7 to 2.8 s, against a median of 2.0. It belonged to chats whose engine was on one or two VMs that lost
10 to 19% of their CPU. Without such a VM it was 2.2 s. Fronts chose engines by hash and by count, and a slow engine's chats end later, so it
even had more of them. To leave the p99, slow engines must have under 1% of the tokens, or come to be as quick as the others.

## The options

1. **Each front keeps weights.** Sixteen integrators would drift apart, and sending chats to the quickest engine herds. Not built.
2. **Each engine judges itself** against the others' median, which it hears anyway. Fronts pass over one that says it is slow, and the hash spreads its
   share. A next turn goes to the mirror, which has its KV. An idle engine measures nothing, so one chat is always let through.
3. **That, and running replies move** by the takeover path. The engine picks them, since only it knows that the mirror has caught up.

We chose 3. Option 2 is enough for an engine that is slow from the start, but does nothing for replies that are under way.

## On one machine

`speed/limping-coordinator.toml`, on 6 cores of a busy machine, in turn, with seeds 2102 to 2104. "Before" is this code with both rules off.

| | Before | Option 2 | Option 3 |
| --- | --- | --- | --- |
| p99 gap, ms | 142, 128, 125 | 140, 134, 123 | 111, 102, 111 |
| Median gap, ms | 70, 67, 67 | 68, 70, 64 | 69, 64, 69 |
| Tokens/s | 1,675, 1,742, 1,776 | 1,700, 1,681, 1,883 | 1,764, 1,913, 1,764 |
| Replies moved; tokens computed again | | | 27, 23, 27; 5, 0, 0 |

Without the fault, and with replies an eighth as long (seeds 2105 to 2107), the p99 was 93, 98 and 93 ms before, and 88, 87 and 103 after. One reply moved in all.

Seeds 2201, 2202 and 2205 of the family ran once each way, at load 1.5, with 3 coordinators and 45 s. The p99 gap was 1.05, 1.10 and 0.87 times what it was before, and the work
0.93, 0.96 and 1.04 times. The cores were full, and the emulator's own CPU time for a row was 1.08, 1.03 and 0.96 times, so that is probably the machine. 13 replies moved, and nothing was computed again.

**With 3 coordinators and 4 layers it gained nothing** (134 ms before, 141 with an early form of the rule; one run). The limping coordinator's dispatcher then has a
large part of the layers, so every chat is slow alike. [Rows now leave such a dispatcher](limping-coordinators.md).

## In a model of the full scale

32 engines, 16 fronts, 5,000 chats and passes of 2 s, with the real rules and drawn times. Four engines are 35% slower, and 30% of a pass's time follows
the engine's load. A move is taken to cost 1.4 passes. The p99 gap in four windows of 30 s, for one seed:

| The four are slow | Before | Option 2 | Option 3 |
| --- | --- | --- | --- |
| Never | 2.25 in each | | 2.24, 2.24, 2.23, 2.24 |
| From the ramp's start | 2.86, 2.87, 2.88, 2.92 | 2.31, 2.31, 2.32, 2.32 | 2.32, 2.32, 2.31, 2.31 |
| From 15 s before the first window | 2.88, 2.91, 2.94, 2.95 | 2.68, 2.54, 2.40, 2.33 | 2.57, 2.34, 2.32, 2.33 |

No conversation was read again. An engine that is well again takes about six minutes to regain its share, since conversations don't move back.

## Wrong guesses

- **A gain of 1** emptied a slow engine a window sooner, but two modelled engines whose pace follows their load threw replies back and forth: 239 moves, against 44 at a half.
- **Ending the verdict with the first quick reading** made it flicker where a pass is shorter than a review. Now only the moves stop at once.
- **The low median of all engines** made each of four healthy ones look about 4% late.
