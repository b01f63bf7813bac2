# Packing sums and proofs near their entropy

## The problem

The devices' uplinks bound a fleet, and nearly all that they carry is packed integers. Each vector travelled at the
width of its largest value. An estimate said that this was 22 bits where 19 would do.

## What there was to win

That estimate was wrong: it set a sum's width against a proof's entropy. These are bits a value, headers included.
The entropy is that of a normal value with the vector's own deviation. The toy has random weights at 7168/2048, and
Granite 3.1 1B-A400M read 64 tokens of English.

| vectors | at one width | entropy | Rice code |
| --- | --- | --- | --- |
| toy, proofs | 21.01 | 19.68 | 19.79 |
| toy, sums of one expert | 19.69 | 18.32 | 18.43 |
| toy, sums of eight | 22.50 | 21.16 | 21.27 |
| Granite, proofs | 19.33 | 17.80 | 17.97 |
| Granite, sums of eight | 19.73 | 18.45 | 18.59 |

So the gain is 6%, not 14%, and a perfect coder would add 0.6%. That ruled out ANS and arithmetic codes unbuilt.

## The layout

A usual Rice code puts each value's high and low parts together, and must be read one value after another. Here the
low bytes lie in planes, and the unary parts in a stream of their own, which a table reads a byte at a time. Compilers
vectorise the rest, and NumPy has no loop over values.

The parameter is the bit length of the mean magnitude, which is within 0.1 bit of the best. The reader computes it
again and refuses any other, so a vector still has one encoding.

| µs for eight full-size proofs, AVX-512, one core of a busy machine | |
| --- | --- |
| writing, with a store for each value's unary code | 54 |
| writing, with the codes of eight values in one field | 23 to 27 |
| checking, before | 57 |
| checking, with the new code and nothing else changed | 76, when the old took 62 |
| checking, with the sigmoid's lookups in a loop of their own and `r1` in three limbs | 49 |

The limbs are slower than 128-bit products under AVX2 (2.3 against 1.7 µs a proof), so only AVX-512 uses them.

## What else changed

**The host packs a GPU's results.** A card would need a prefix sum for the unary part, in a third copy of the format.
The price is the writing above, part of which overlaps `down`.

**Rows return to engines packed**, at 20 kB in place of 29. Most rows have one sum, which the dispatcher passes on as
it came. The engine mixes it, in 6 µs.

**The emulator's charge** took a toy vector's bits and added half a bit for each doubling of the terms. That had
worked by luck. A wide row is scaled by a larger peak, which makes its products smaller, and a long vector has a
larger maximum, which made it wider by as much. The Rice code removes the second effect, so the charge now models the
first. It is 0.1% above real frames for proofs and 1.3 to 2.4% for sums, where it had been about 0.8% and 1.6%.
