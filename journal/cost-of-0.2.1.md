# What the fixes of 0.2.1 cost

`scenarios/fifth.toml` ran alternately at `faaec0d` and at four stages of the fixes, on seeds 9504 to 9506. Each stage had a 32-core VM to itself.
[The figures of 0.2](figures-of-0.2.md#a-fifth-on-one-machine) have the last one's other figures.

| Stage | Tokens a second | At `faaec0d` | Seconds of CPU that the host withheld | From `faaec0d` |
| --- | --- | --- | --- | --- |
| `57cfa28` | 3,541, 3,789, 3,812 | 3,745, 4,110, 4,174 | 137, 47, 62 | 197, 12, 6 |
| `0677712` | 3,773, 3,903, 3,876 | 3,948, 4,253, 4,179 | 13, 8, 2 | 78, 4, 8 |
| `e377b51` | 3,526, 3,944, 3,878 | 3,226, 4,088, 4,222 | 58, 7, 2 | 569, 60, 3 |
| `779eab0` | 3,575, 3,930, 3,783 | 3,755, 4,178, 4,191 | 106, 4, 15 | 260, 26, 9 |

In eleven pairs, tokens a second fell by 4 to 10%. In the other, the host starved the old code. The p99 gap was 5, 0 and 11% longer at the first stage, 6 and 19% in the third one's two calm pairs,
and 18, 9 and -2% in the last.
The second stage's gaps were not kept.

In the last three stages' eight pairs with no starved run, pieces a core-second fell by 9 to 13%. The fronts took 1.4 to 1.5 times the CPU, and `mongod` 1.7 to 1.9 times.
The likely cause is the second write that now follows each one, but which fixes cost the most was not measured. Each bug's page says what its own fix costs in other ways.

Since a dispatcher left its own lag out of a call's time, the report's way to the devices read about 0.9 ms shorter in this scenario, and just below zero. Only that split of a layer's time was wrong, and that cause [was removed later](bugs/a-way-that-took-less-than-no-time.md).
