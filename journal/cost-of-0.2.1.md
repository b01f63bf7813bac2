# What the fixes of 0.2.1 cost

`scenarios/fifth.toml` ran alternately at `faaec0d` and at `57cfa28`, which has all but the last few fixes. [Performance](../docs/performance.md#a-fifth-on-one-machine)
has the figures. Tokens a second fell by 5, 8 and 9%, and pieces a core-second by 8 to 9%. The p99 gap was 5%, 0% and 11% longer.

The host kept the new code's processors waiting for longer in two of the three pairs, so part of that may be noise. In the first pair it was
the other way round. Which fixes cost the most was not measured. Each bug's page says what its own fix costs in other ways.
