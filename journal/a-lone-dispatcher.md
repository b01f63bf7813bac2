# A lone dispatcher, for narrow rows

**A dispatcher whose rows are under 1 KiB starts no carriers, and checks proofs in a thread. On `real-chat-small.toml` a layer fell from 18.8 ms to 16.9, and memory from 8.4 GB to 5.2. But on slow cores it does 22% less work, since its one core is full.** The aim was 14 ms with no less work.

## The problem

At full size [carriers waited for a core longer than they ran](where-the-time-goes.md#the-releases-table). These are the processes that a reply's row woke at one layer, apart from its device:

| | The way there | The way back | Wake-ups |
| --- | --- | --- | --- |
| With carriers | Dispatcher, carrier | Carrier, dispatcher, engine | 5 |
| Without | Dispatcher | Dispatcher, engine | 3 |

On a crowded network its answer could also wait for [a timer](#answers-were-held-for-nothing).

## The method

The *rig* is `benchmarks.dispatch.real_bytes` with one layer of `real-chat-small.toml`, on five or ten cores of a crowded Xeon. *In turns* means that variants alternated every 0.2 or 0.4 s within one run.
The *bench* has 32 slower cores, of an EPYC, and ran scenarios cut to 10 + 20 s without their outage. Devices are emulated. **Each line ran once, on seeds that we tuned on,** and both hosts often withheld CPU. No answer or credit was wrong.

## On the bench

Each scenario's lines ran on one machine, and differ only in what they name.

| | A layer, ms | Of it: in the dispatcher; to devices | Tokens/s | Work/s | p99 gap, ms | Long prompts' first token at p99, s | Dispatch, µs a row | Memory, GB | CPU withheld, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `real-chat-small`, with carriers | 18.8 | 2.3; 1.7 | 3,142 | 14,500 | 106 | 9.6 | 170 | 8.4 | 21 |
| Without | 20.2 | 5.9; 0.4 | 2,757 | 8,724 | 106 | 21.4 | 135 | 5.1 | 54 |
| **Without, and with the thread** | 16.9 | 3.1; 0.4 | 3,262 | 11,270 | 82 | 15.9 | 114 | 5.2 | 1 |
| `drafted-tenth`, with carriers | 41.8 | 2.7; 7.1 | 3,940 | 5,304 | 147 | 1.8 | 192 | 7.0 | 184 |
| **Without, and with the thread** | 26.2 | 5.5; 0.0 | 5,159 | 6,971 | 93 | 1.9 | 127 | 5.3 | 69 |

No request was refused. The withheld CPU flatters both bold lines. On the Xeon, two layers of `real-chat-small.toml` took 14.7 ms and did 15,570 tokens of work a second, without carriers or the thread.

## No carriers

When a wider version is staged, devices dial again and so reach new carriers. They move back once only narrow versions are left.

**A wrong guess: that carriers saved the dispatcher's own core nothing.** At 13,000 rows a second the rig's used 0.79 of a core with four, and 0.81 with none, while all dispatch took 151 and 65 µs a row.
But a dispatcher fills its core by itself: it makes more calls until its strain rises. With the strain held at 1, and 11,000 rows a second, it used 0.68 with two carriers and 0.83 without.
Replies and chores take most of that core, so those 18% all come out of the prompts.

## The thread

With timers, at 15,000 rows and 8,600 calls a second, the core went to these:

| Checks | The rest of taking a result | Tickets and frames | Writing to devices | The rest of a call | Reading devices | Engines' bundles and links | Planning | Chores | The loop and the rest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.14 | 0.10 | 0.06 | 0.07 | 0.09 | 0.05 | 0.09 | 0.05 | 0.07 | 0.20 |

Only the checks are large, pure C, and awaited by no reply. So the dispatcher opens each check, and a thread runs it without ever taking the interpreter's lock. That thread naps for 1 ms when it has nothing, so adding a check makes no system call.
In turns on the rig, the main thread fell from 0.771 of a core to 0.732, each ± 0.01, and a reply's median from 14.9 ms to 14.6. Side by side at overload, with a third of the CPU withheld, we saw no gain: 12,305 rows a second without, and 11,966 with.

With the thread, `faults-short.toml` on seed 4412 broke no promise, and refused 4 lies and 42 stale results.

| Turned down, without building it | Why |
| --- | --- |
| A thread in Python that lets go of the lock for each check | A full dispatcher hardly ever frees the lock, so each of 2,200 checks a second would wait up to 5 ms for it, and then stop the dispatcher |
| One carrier for the provers, with near devices kept in the dispatcher | It saves little more than the checks, for a process. Nobody knows who has dialled before the TLS handshake, so devices would have to dial twice |
| Tickets, links and notes in one kernel | About 7% of the core (derived), for ciphers of our own in C |

## What lost

**Checking proofs between looks at the sockets, with shorter turns** ([`proofs-put-off.patch`](proofs-put-off.patch)). Other work gets as long as a turn's frames took. So once replies need over half of the core, each turn is longer than the last.

| A reply's mean on the rig, in turns, ms | At 0.75 of a core | With the core full |
| --- | --- | --- |
| Before | 15.1 | 26.8 |
| Other work gets about a quarter as long | | 23.5 |
| Proofs are put off | 14.8 | |
| Both | | 19.7 |
| Both, with turns of 0.1 ms | 14.9 | 18.6 |

**Taking turns hid its price,** since each variant left its backlog to the next. Alone on the bench, an overloaded layer carried 8,200 to 9,300 rows a second with it, and 10,400 to 13,800 without. Replies' median was 15 to 21 ms, against 34 to 53.
In `drafted-tenth.toml` it starved prompts, whose first token took 8.4 s at p99 in place of 1.8. A dispatcher that is late shares calls, and that is where its capacity comes from.

**Fewer calls for prompts** (`least_batch_share` 1) saved 0.03 of a core in turns, and rarer steps 0.02 more. Side by side at overload they carried 13,119 rows a second against 13,836, on a disturbed host. They would delay prompts, so we left them out.

## Answers were held for nothing

[Platoons](platoons.md) held an answer for up to 7 ms whenever its engine had another reply at that dispatcher. They were tuned with 100 rows a second on a link. With 60 engines a link has 22 bundles, so most holds caught nothing.
At full size the median dispatcher's crowding was 0.7 and more, and replies were held or queued for 3.3 ms on average.

We simulated one engine's chats on 60 layers, with a throwaway script. Each cell is the mean hold in ms, and then packets an answer.

| An answer is held | 83 chats; 30 ± 7 ms at a dispatcher | 83; 20 ± 5 | 156; 18 ± 3 | 625; 18 ± 3 |
| --- | --- | --- | --- | --- |
| While any other reply is open | 3.7; 0.63 | 3.4; 0.49 | 3.4; 0.27 | 3.7; 0.19 |
| While one that came within 7 ms of it is | 1.6; 0.77 | 1.9; 0.63 | 2.2; 0.35 | 2.5; 0.23 |
| **If so many are open that one should be answered within the hold** | 0.4; 0.94 | 1.6; 0.67 | 2.2; 0.41 | 2.8; 0.23 |

The last keeps most of the saving where links are busy. It has not been timed by itself on a real network.

## What stands in the way

| Aim | Measured | What is left |
| --- | --- | --- |
| 14 ms with no less work | 16.9 ms and 11,270 on the bench | The main thread is full. Half of it is the interpreter, spread over some 30 functions a call, and none of those has over 6%. Sending and taking calls in C, or their sockets in the thread, are next |
| A layer of real bytes in 20 ms | [About 26](the-hop.md#what-stands-in-the-way), and not timed again | Nothing here changes a carrier. Its checks could go to the same thread, which is worth 0.3 to 0.7 ms (derived) |
