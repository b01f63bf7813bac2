# An emulated card

No GPU could be had, yet the rest of a GPU server had to be measured. So the trunk's process got a third backend, which moves real bytes and waits for a stated time.
**Every time of the card on this page is assumed.**

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Its arithmetic | A hash that picks windows from tables of Gaussian noise. It is written in C for the card and in NumPy for the audit, so each checks the other | A toy's real trunk, which at a width of 7,168 costs about 250 µs a row and would be measured in the card's place |
| C or NumPy for the card | C, without Python's lock | NumPy would take some fifteen calls for each engine in each batch, under the lock that the trunk's loop needs. That is an estimate, and was not built |
| Drafts | A share of the logits follows from the token and the position alone, and the module guesses those. So drafts take the real path | The emulated drafter, whose oracle computes each reply a second time, and stops drafting when the machine is full |
| A token's own costs | The vocabulary shrinks with the layers, and the front's time is shared over 58. The engine's work for each pass counts in full, so the figure is too high | Two runs with different numbers of layers, and a fitted line: twice the time and the noise |

The price of those drafts is that only three tokens in ten depend on the hash. So the last logit always has it, and each finished reply's digest covers every row.

## Batches do not mix layers

A batch of one layer pays 80 µs for itself and 65 for its weights. Mixing would share the first, at the price of tables of tiles in every kernel, and no graph for each layer.
`benchmarks.engine.mixed_layers` **simulates** the real queue before the card's charges, at 58 layers and a context of 1,300. A pass is away for 30 ms between two layers.

| Load | Times | One layer: rows/s, a reply's mean ms at the trunk, p99 | Up to four layers |
| --- | --- | --- | --- |
| 60 replies with a draft | Assumed | 4,040, 0.2, 0.9 | The same |
| 625 of those | Assumed | 36,500, 4.7, 20 | 37,900, 3.5, 12 |
| And 65 chunks of prompts | Assumed | 96,500, 7.9, 39 | 94,400, 5.6, 20 |
| 3,500 replies | Assumed | 94,700, 7.5, 43 | 97,300, 6.5, 32 |
| 625 replies with a draft | Doubled | 32,400, 9.0, 50 | 33,300, 8.0, 34 |
| And 65 chunks of prompts | Doubled | 69,200, 16.9, 65 | 72,200, 14.9, 64 |
| 3,500 replies | Doubled | 71,300, 19.6, 63 | 73,600, 18.2, 84 |

Mixing saves 1 to 2.3 ms of a layer's 35 to 50, and changes the work by -2% to +4%. We had expected it to halve the wait. But the queue already gathers replies into groups, and a mixed batch still reads each layer's weights.
Neither way reaches a mean of 5 ms at 100,000 rows a second. So batches keep one layer. Look again if a real card's cost for a batch proves far larger than its cost for a layer.
