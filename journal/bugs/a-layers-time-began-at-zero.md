# The status understated a layer's time for its first minute

**Found by** a look at why the test of slow devices had been loosened (model-run).

**How it showed.** With round trips of 400 to 500 ms, the status said that each layer waits 12 ms, and after 25 s that it waits 339 ms.

**Cause.** The moving average began at zero.

**Fix.** Until it has its few dozen rows, it is the plain mean.

**Tests.** `tests/promises/test_layer_times.py`. `test_slow_devices` in `tests/front/status/test_bottlenecks.py` had been [loosened](tests-that-failed-by-chance.md) to
anything from 100 ms to 10 s. It again asks for under a second, as in 0.2.0.

**Cost.** None.
