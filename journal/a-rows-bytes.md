# A row's bytes in a carrier

**New sockets took a row's dispatch from 883 µs to 834, and from 1,423 to 1,169 with small packets. Checks became a tenth cheaper, and a connection takes a tenth of the memory. The aim of 345 µs is missed by far.**

## The problem

In `real-bytes.toml`, all dispatching processes took about 800 µs a row, against 575 in 0.3.1, an aim of 345 and a roofline of about 140. [Carriers](carriers.md) were most of that.
The emulator filled a third of the machine, and the paced scenario had never been timed.

Unless a table says otherwise, figures are from a crowded Zen 5 VM with Python 3.11 and OpenSSL 3.0, and kernels held to AVX2. They are `perf`'s samples of one carrier under `benchmarks.dispatch.real_bytes`, in µs a row.
The two sides of a comparison ran at the same time, on three cores each. Each ran once. Equal code differed by up to a tenth between runs, so compare only within a table.

## The accounts

These are after the changes below. *Chats* is a whole layer's fleet at 700 rows a second, three quarters of them replies'. GPUs then do nearly all the work, and prove whole rows.
*Full* is a twelfth of that fleet at a twelfth of 11,400 rows a second, a third of them replies'. Most proofs then go to phones, each with its own copy of the row.

| | Chats | Full | Roofline for *full* (derived) |
| --- | --- | --- | --- |
| kB in; out | 51; 16 | 64; 57 | 50; 14, if one device proved a whole row |
| Checks, without hashing | 118 | 112 | 65: what they take with all in the cache |
| SHA-256 | 18 | 18 | 15: its instructions' latency |
| The interpreter, the loop and messages | 140 | 98 | 15, in C |
| Linux | 100 | 93 | 30: warm calls, and no waking |
| TLS | 53 | 66 | 8, with OpenSSL 3.6 and AVX-512 |
| libc: copies and `malloc` | 43 | 40 | 6: one copy each way |
| Tickets | 18 | 16 | 4 |
| Frames and masks | 6 | 6 | 3 |
| **All** | **500** | **450** | **145** |

In *chats*, a row brings 0.96 calls, of which 0.12 are compact proofs. It takes 1.2 writes and 1.1 reads of devices' sockets, and 0.8 writes and 0.7 reads of the pipe. Most reads follow a sleep.

A byte that comes in is copied five times: from Linux, into and out of TLS's memory BIO, out of TLS, and into its frame, which also unmasks it. All but the last stay in 100 kB of warm memory. A sum is then copied twice more, to reach the ring.
A row's copy goes out through six: the work, the frame, TLS's record, the BIO, out of it, and Linux. **Yet all of our copies take only 11 to 27 µs.** We had expected them to be the largest item.

## Each change by itself

### A C loop for the sockets

picows and aiofastnet kept four buffers for each connection, which were cold whenever a phone answered, and Python was asked for one at each read. They also hid TLS's records, so nothing could tell how much more had to come.

Now one C function reads into its stack, gives the standard library's TLS one record at a time, and unmasks straight into the frame. Another writes. The handshake, fragments, pings and limits stay in Python.

| | picows | The C loop |
| --- | --- | --- |
| A carrier, at 800 rows a second | 527 | 467 |
| Of that, checks, which had not changed | 178 | 167 |
| The interpreter; libc; the socket libraries | 113; 53; 18 | 99; 34; 7 |
| kB for an idle connection; after a call of 460 kB and a result of 250 | 49; 759 | 24; 71 |
| The coordinator's peak, MB | 1,358 | 786 |
| A handshake, ms, in two runs on an overloaded machine | 3.5, 4.0 | 3.7, 3.6 |

So it gains about 40 µs, once the checks' drift is taken out.

**It also mended a bug that nobody had seen.** picows refused `Connection: keep-alive, Upgrade`, which is what Firefox sends. Only Chromium had been tried. No real Firefox has been tried yet.

We turned down two other forms. Calling libssl directly needs the private layout of Python's objects, to save a copy. Doing TLS's records ourselves, with `cryptography`'s newer AES, would gain about 35 µs on this Python and nothing on the documented one.
One pair of BIOs for all connections would have stayed warm, but a slip there would mix two strangers' bytes.

### Waking for whole records

A record's header gives its length, and a frame's header the frame's. `SO_RCVLOWAT` then has Linux wait for that much. It is never more than the peer has promised, so no short frame is held up.
A paced sum of 13 packets wakes the carrier three times, and a proof of 170 about seven (derived).

| Paced, at 400 rows a second | picows | The C loop, with the next change |
| --- | --- | --- |
| A carrier | 913 | 769 |
| Of that, Linux | 376 | 263 |
| Packets from devices; to them | 38; 23 | 38; 28 |
| A reply's median; its p99, ms | 15.7; 177 | 12.7; 50 |

**It costs acknowledgements.** Linux acknowledges every second packet while a reader waits for more, where it had let more pass.

### Fetching keys during all of a check

A piece needs 90 kB of keys. [On a Xeon](narrow-lanes.md#fetching-keys), fetching the next expert's had gained nothing. On AMD it does, if the requests are spread over unpacking, the activation, the dot products and the hash.
For that, a compact proof's values are now hashed a piece's share at a time. The AVX2 dot product also adds up its digits 32 at a time.

Both builds took turns 25 times in one process, on calls of eight whole rows, with nine layers' keys. These are medians.

| µs a row | AVX2: before | After | AVX-512: before | After |
| --- | --- | --- | --- | --- |
| Compact proofs | 102 | 87 | 74 | 64 |
| The same, with eight experts whose keys stay in the cache | 77 | 76 | 55 | 52 |
| Exact proofs | 84 | 80 | 59 | 53 |
| A sum | 6.3 | 6.1 | 2.6 | 2.6 |

In a carrier, all checks went from 152 to 136. No Intel machine was timed.

### Peers' frames

A frame is encoded behind room for its length, and decoded from a view. Alone and warm, that saves 0.3 µs for one row's total, and 19 µs for 32 rows'. It costs 0.2 µs for a tiny frame.

## Memory

After a flood of partial frames, a dispatcher and its carriers had kept 1.1 GB. There were two causes. picows never shrank a buffer. And we tell glibc to keep 256 MB of free heap, so that it does not fault each frame in again.
Now a frame's memory is freed with it. And a process that finds 32 MB more of its heap idle, at two looks 3 s apart, calls `malloc_trim`.
It is not called regularly, since it breaks up huge pages. A look walks the free lists, which took 1.8 ms for 10,000 chunks.

## The emulator

With AVX2 it took 1,056 µs a row in *chats*: its kernels 603, the interpreter 203, Linux 93, and libc 61. It has the C loop too, whose gain there was not timed by itself.

| `benchmarks.model.folded`, AVX2, µs a row, two turns each | Before | After |
| --- | --- | --- |
| A sum | 63, 62 | 37, 39 |
| Exact proofs | 49, 52 | 30, 29 |
| Compact, 32 to a call | 372, 371 | 301, 284 |

- **Four lines from one set of products.** A basis's quarters now differ only in their columns' signs. That is all of the first two lines' gain, and about 20 µs of the third. Results keep their sizes: a sum has 17.7 kB where it had 17.8, and proofs are the same to 0.1 kB.
- **Fewer reductions without IFMA.** Sums of products stay in six limbs, and a fixed factor is split once. AVX-512 gains only from the first change.
- **A call is dated by its last packet,** with `SO_TIMESTAMP`. It had been dated when it was read, so one device's proof delayed its neighbours, and the report blamed the network. **That is the bench's gain.** A release that is compared gets it too.

Forging proofs with the check secret would still save a third of the emulator, and a sample of honest ones could show that those pass. We left it, since the dispatcher would be timed on proofs that no device could make.

## On a quiet machine

A 32-core Zen 3 VM, with AVX2 and no AVX-512, ran each scenario cut to 8 + 20 s, on seed 61022 and with 16 processes of devices. Each line ran once, and every answer and credit was right.
All had the bench of `89260415`, which has the C loop, and none of the later changes. The other two versions are that commit and the one before it.

| | Tokens a second | A layer, ms | Dispatch, µs a row | Emulator, µs a row | It ran late at p99, ms | Packets a row, from and to devices | Memory, GB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `real-bytes`, picows | 2,319 | 28.2 | 883 | 1,177 | 4.2 | 1.7; 1.5 | 9.6 |
| **The C loop** | 2,415 | 27.2 | 834 | 1,141 | 3.8 | 1.7; 1.5 | 7.3 |
| `real-bytes-paced`, 0.3.1 | 1,119 | 65.4 | 772 | 1,790 | 5.2 | 36; 18 | 5.5 |
| picows | 1,560 | 43.4 | 1,423 | 1,935 | 48 | 37; 31 | 9.7 |
| **The C loop** | 1,679 | 40.3 | 1,169 | 1,885 | 40 | 37; 32 | 7.3 |

- **Small packets cost dispatch 540 µs a row, and now cost 335.** That leaves out the interrupts, which the sender's core takes here. 0.3.1's one process is full and never sleeps, so it pays less.
- **The last two lines' tokens and layers are the emulator's limit.** It ran 40 ms late, and 17 to 20 ms of a layer were on the way to devices.
- We did not pace sockets faster than their uplinks to let a late emulator catch up. That would also bring packets closer together, which is the cost to be measured. This kernel has no `fq`, whose pacing survives late timers.

## What is left, and what we did not build

- **A carrier's whole loop in C** could save at most the 100 to 140 µs of the interpreter and its messages (derived). No function has over a tenth of that, and it is cold after each sleep, so [shorter Python gains little](a-full-machine.md).
  It would take some 350 lines that handle Python's objects, and tickets would still call Python's libraries.
- **Compiling a carrier's nine modules with Cython** made it dearer: 489 µs against 449, with the same checks. The interpreter's library kept its 105 µs, and the new code came on top. So the cost is Python's objects and cold code, and not bytecode.
- **Fetching keys past the caches** (`prefetchnta`), so that Python's data would stay in them, gave 470 against 427 in the run before.
- **AES-128** is 22% faster than AES-256 in OpenSSL 3.0, which is about 9 µs. Python can't order TLS 1.3's suites, and the documented OpenSSL makes both cheap.
- **Keys in the order of AVX2's multiply-add** would take 4.5 instructions for eight terms, where it now takes 11.5. That is about 15 µs (derived), for a second copy of all keys.
- **Checking several calls for one read of the keys.** The cold keys now cost only 11 µs more than warm ones.
- **Hashing two proofs at once** could save 8 µs (derived), only while two are waiting.
- **Writing a call's frame in place, and checking from the shared rows,** would save two copies, or about 7 µs (derived).
- **Checks in steps.** A sum can wait a millisecond behind a call's check. That is about half a millisecond of a layer (derived), and no CPU.

What would help most is policy: fewer and busier carriers, and fewer calls. On the quiet machine, two carriers and no porter took 698 µs a row where the default took 840.

## How it is checked

An independent test (model-run) found a serious bug in the first version. uvloop tells of a socket's error only once. If a reset came behind unread bytes, that one read saw only the bytes.
The connection then never ended, and its descriptor's number could spoil later ones. Each read now also asks whether the socket has failed. Our own tests had run on asyncio's loop, which keeps telling.

`tests/wire/streams.py` holds the C loop to a plain reader of the standard, on whole and spoiled frames that are cut anywhere, with and without TLS. `tests.dispatch.sanitizing` runs that under the sanitizers.
`tests/wire/test_sockets.py` has aiohttp at the other end under TLS 1.2 and 1.3, and the browser's tests have Chromium. The first also passed on Python 3.13 with conda-forge's OpenSSL.

That independent test ran the server under uvloop and the sanitizers, on loopback, with and without TLS 1.2 and 1.3. Four clients sent messages up to the largest size, in fragments and cut anywhere, often into a small receive buffer. Most then sent junk, too long a frame or a bad record, or broke off.
Before the fix, 11 of 1,144 connections never ended, and the port then refused most new ones. After it, all 4,227 ended, every message that came back was whole, and nothing was logged. The added `poll` for each read was not timed by itself.
`aiofastnet` also stops after a short read, but ends a connection whose write fails, and peers' links write at every tick. That is from reading, as is this: the new hash and dot products cover the same bytes as before, and no ring's place is reused before its reader has copied it.

It also read the lending of sums to porters, and found no way for a lent sum to be overwritten before it is read. A frozen porter does hold its loans, so it is now [killed before they fill a ring](porters.md#a-porter-that-hangs).
At fa7d780b, `python -m checks local --seed 9503 --seconds 90 --faults carriers --arithmetic 2 --multi-token` passed on a toy of width 2,048, whose sums go through the rings. Carriers and porters were struck eight times, and all 340 whole replies were exact.
