"""Sends a layer's rows to holders, then fences, checks and credits their results.

`Dispatcher` is the one door, for the service, the tests and the benchmarks: its calls take the time, and
messages leave on the links that it was given. `devices` learns, `planning` decides, `judging` checks, fences
and credits, and `engines` has the jobs. The loops over holders and pieces are in native/plan.c. Without a
compiler, `kernels_python` makes the same choices, far more slowly.

A rejected draft's proofs are put back as far as a long prompt's. The rows that a failover computes again are
not rationed with the prompts. A dispatcher blames nobody for its own pause.
"""
