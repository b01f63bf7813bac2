# A large stream was cut while it was being read

**Found by** an independent test of the request records (model-run).

**How it showed.** A stream of 48 scored choices was read steadily at 100 kB/s, and was cut in its middle. With a publish meanwhile, it was cut at a quicker pace too.

**Causes.** The front gave a reader 30 s to empty a buffer of 4 MiB, and saw no progress until the kernel had room for more. And while the reader was behind,
the next choices were at no engine, so their version looked idle and retired.

**Fix.** A reader counts as reading while the kernel sees its acknowledgements rise. Fronts report the versions that open requests need, and the heartbeat has them beside the engines'.

**Tests.** `tests/front/requests/test_slow_readers.py`, and `test_a_version_that_a_front_needs_is_busy`.

**Cost.** A slow reader can keep an old version until its deadline. No account pays for a reply that has ended, so its last 4 MiB must still go at 32 KiB/s, after 30 s of grace.
