"""Sends a layer's rows to holders, then fences, checks and credits their results.

`Dispatcher` is the one way in, for the service, the tests and the benchmarks: its calls take the time, and
messages leave on the links that it was given. Its state is in `tables`. `devices` learns, `planning` decides,
`judging` checks, fences and credits, and `bundles` answers the engines.

A tick does only what a reply waits for, with the loops of `native/`. All else is done for many rows at once,
in NumPy steps.
"""
