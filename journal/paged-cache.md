# A paged cache, and attention over long contexts

## The problem

A cache was one array for each sequence. Growing it copied it, and so did every chat that began with a known prefix:
780 MB for a Granite prompt of 30,000 tokens. Each row of a prompt also read all of its head's keys and values by
itself, 4 MB at that length, and kept its scores as doubles.

## The options

Only the chosen ones were built. The other arguments are from reading, not from measurement.

| question | options | chosen |
| --- | --- | --- |
| What a page holds | One layer's positions, or all layers' | All. Sharing, cutting and accounting are then operations on one Python list. |
| Its size | 16, 64 or 128 positions | 64. At 16, a toy's page has 640 bytes for a head and layer, and the kernels would mostly chase pointers. At 128, the average chat wastes 1.7 MB of Granite's cache. |
| Its type | An array in a pool, a C type, or a `bytearray` | A `bytearray`. Reference counts free it, C reads its address without asking for a buffer, and NumPy needs no C. |
| The latent, which is both key and value | Store it in both of the kernels' layouts, or turn a page when it is read | Turn it. That keeps 584 bytes a token and layer, not 1,096, and one turn serves 32 heads. |
| Exports | Whole pages as they lie, or a record for each token | Records, which can be cut and joined anywhere. NumPy is quick enough. |

Rows of one step now attend in tiles of 8 queries, and the integer product keeps int32 sums.

## Figures

One core of a busy machine, in µs. The first four rows are the best of nine calls, in one run. The others are three runs, in turn.

| | before | after |
| --- | --- | --- |
| Granite, a row of 64 at position 30,000 | 1,101 | 872 |
| Granite, a lone row there | 2,319 | 1,853 |
| Granite, loading a token | 53 to 94 | 9 to 12 |
| Granite, exporting three tokens | 121 to 176 | 40 to 43 |
| Granite, 32 rows of 32 chats | 1,955, 2,075, 2,660 | 1,630, 1,870, 2,601 |
| Granite, one row, cold | 227, 198, 258 | 247, 187, 333 |
| Toy, one row of 1,000 chats, cold | 8.1, 9.2, 9.1 | **9.9, 11.5, 11.8** |

The toy's cold row lost a quarter. The profile puts the time in the prefetch of its context, which now lies in about eight
places and not two.

I expected tiles to give much more than a fifth, thinking that attention waited for memory. It mostly did not: at 20,000
positions, about 60% of it is the multiplications themselves, six instructions for each score, and 17% is the gather from
the `EXP` table. Products of byte planes could save a sixth of the former, and permutes of three small tables much of the
latter. Neither was tried.

## Is the softmax's range enough?

A weight below 2^-23 of the largest rounds to zero, so 30,000 positions can lose at most 0.36% of the total. Sums of
values are carried out of int32 every 64 pages, which a test checks at 40,000 positions of the largest values. Against
float32 `transformers`, Granite's KL divergence is 0.0037 at 2,048 tokens and 0.0034 at 8,000. In one further run, on the last 2,000
of 30,000 tokens of Python's reference, it was 0.0038, with a perplexity of 5.131 against 5.130. That whole prompt took 626
core-seconds, experts included.
