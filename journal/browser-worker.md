# The browser's worker

## The problem

A phone should volunteer from a link, with a 705 MB slice, in about 1 GB, and give the reference's bits. The figures
are from Chromium 156 on a busy 32-core AMD EPYC VM, with that slice, and are single runs. No phone was measured.

## The arithmetic

Arithmetic written again in JavaScript would be a third copy to keep exact, so the C core is compiled to
WebAssembly. It needs no libc, so plain clang does, and the result is 28 kB. It is committed: an install from git
would otherwise need clang.

| inner loop | one expert, one row | each of 8 rows |
| --- | --- | --- |
| The portable C, without SIMD | 18.3 ms | 16.1 ms |
| The portable C, vectorised by clang 14 | 10.9 ms | 11.3 ms |
| **Intrinsics, with `i32x4.dot_i16x8`, two rows to a pass** | 2.8 ms | 1.4 ms |

The plan was the second row, with no new C at all. Twenty lines of intrinsics were four to eight times as fast.

The test of the committed file compares its answers with the native kernels', on extreme inputs. Comparing the file
with a fresh build would tie every contributor to one clang.

## One copy of a slice

A row's sum spans the slices of a layer, so all slices share one WebAssembly memory. That memory never shrinks.
Slices therefore lie back to back, and removing one moves the later ones down: a free list could fragment past the
budget.

`crypto.subtle.digest` takes no stream and copies its input: hashing 705 MB took the browser from 1,119 to 1,824 MB.
SHA-256 in C, run over the bytes where they land, adds nothing. It is slower: a reload takes about 4 s in all, where
the browser's digest alone took 0.9 s.

Streaming the download was expected to be enough. It was not:

| download | peak memory added |
| --- | --- |
| One request, read as a stream | 1,710 MB |
| Ranges of 4 MiB | 980 MB |
| Ranges of 16 MiB | 880 MB |
| **Ranges of 16 MiB, read into one reused buffer** | 733 MB |

When the network is faster than hashing and writing, the tab's memory grows by about what has not been read yet.
Ranges bound that. The rest went away with the reused buffer, so it was chunks waiting for the garbage collector.
A browser whose `fetch` can't reuse a buffer gets the plain reader.

These four were measured without Playwright. Under it, the single request added only 1,031 MB, which hid most of
the fault, and ranges seemed to gain nothing.

Slices are stored in the origin's private file system, not the Cache API: a file there can be appended to, so a
download resumes, and it can be read straight into the kernels' memory.

## Threads and tabs

These were decided by reasoning, and the alternatives were not built.

- The protocol runs in one Web Worker and the kernels in another. A page's own timers are slowed when it is hidden,
  and a call of hundreds of pieces would hold up heartbeats and pongs in a shared thread.
- Computing on several cores needs shared memory, and so cross-origin isolation of the page. A phone's uplink is
  expected to limit it first, so it uses one.
- A second tab waits for a Web Lock. Stealing the lock would let the newest tab win at once, but a frozen first tab
  would keep its memory, and the device would hold twice its budget.

## A full tab checks the next slice before its own goes

A full tab downloads its next slice to a file, but hashed it only while loading it, when the serving slice had already made room. Wrong bytes then cost it both.
WebCrypto hashes only whole buffers, which would take a second slice's memory. So each chunk now passes through the kernels' scratch space and their SHA-256. The slice is hashed again as it loads; that cost was not measured.
