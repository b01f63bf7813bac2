# The yardstick

Commit `941d3bf185bff6c8dc7ecc58dfcee1058b4e7bcf`, tagged `baseline`, is the first that ran
`shoal bench scenarios/fifth.toml --coordinators 1` to the end with no broken promise. It already has the C kernels,
earliest-finish dispatch and hedging, and returns every proof with its sum.

Its first run was on a 32-core machine that other work loaded heavily, so it shows the promises, not the speed:
88,455 tokens checked and none wrong, no credit lost or doubled, a p99 gap of 4.7 s, a median of 0.96 s, 792
tokens/s and 19,800 pieces per coordinator CPU-second.

The run before it lost 112 pieces of credit while dispatchers crashed again and again. We suspect a worker's race,
found later, that put claims on a connection which had just closed and then waited for ever.

[Performance](../docs/performance.md#against-the-first-version) times it against the current code.
