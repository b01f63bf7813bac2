# The cost of a row at real width

## The problem

At 7168 wide, a reply's row cost a dispatcher 606 µs and an engine 279. The aim was 250 and 80.

## The measure was wrong twice

The engine's 279 held its toy attention, and a token's own costs shared between two layers in place of 58. The dispatcher's
606 was at a load under which every call held one row. So the benchmark now has a deep model for the engine, and fills the
dispatcher's core. The released code, measured that way and in turn with the new, in µs a row:

| dispatcher | released | new |
| --- | --- | --- |
| replies, 128 in flight, first VM | 408, 505, 531 | 379, 448, 430 |
| the same, second VM | 658, 597, 890 | 561, 669, 513 |
| prompts, first VM | 323, 288, 278 | 365, 465, 391 |

On the second VM the new code shared the machine with two more runs, and the released code did not. Prompts became dearer:
their proofs now go to other devices than their sums, so a row goes out nine times and not once.

## What was tried

| change | saves, in µs a row | outcome |
| --- | --- | --- |
| GMAC for a call's work, in place of a hash: 1.2 µs for 7 kB, against BLAKE2's 6.5, SHA-256's 5.4, BLAKE3's 5.6 and Poly1305's 2.9 | 47 | kept |
| The checks' loops, net of the new [packing](packing.md) | 5 | kept |
| Totals return packed | 4, and 9 kB of TLS | kept |
| aiofastnet under the links between processes | about 4 at each end, and none at toy width without TLS | kept |
| A short cut for reads that hold just one frame | none that showed | dropped |
| One buffer for every link's frames | about 2, by the profile | dropped: not worth shared state |
| OpenSSL 3.6 | 7 to 170 in six pairs of runs, and 55 by its speed | advised in the docs |

## Why 250 was missed

A row moves 196 kB through a dispatcher. A stand-in that only moved those bytes, in the same frames, with no checks and no
policy, took 316 to 424 µs on the same busy machine when each frame held one piece. Its copies were mostly inside OpenSSL and
the socket libraries, and under 2% of its time was in copies of our own. What is left to win is in sending fewer bytes: a row
with two picks in one slice is still sent twice.
