# More tests that failed by chance

**Found by** a search for such tests (model-run), after CI had refused three of six submissions for one each. [The earlier ones](tests-that-failed-by-chance.md) have their own page.
Five tests that each failed once were mended. None showed a fault of the product, and no assertion has changed.

| Test | Cause | Mend |
|---|---|---|
| `test_half_a_restore_is_neither_served_nor_built_on` found a killed coordinator's folder in use | The harness took a zombie for gone. Linux calls a process that once its first thread has ended, and the others still hold its locks and ports. In a trial, a lock was still held after 23 of 30 kills | The harness waits for the last thread, and the lock was then held after none of 30. `tests/test_clusters.py` fails without that |
| `test_large_claims_go_one_at_a_time_and_a_slow_uplink_is_not_hung_up_on` was hung up on | From reading: the test withheld renewals only from a claim's last frame on. An earlier one could reach the tab after that frame had left, which ended its excuse | No renewal follows the last part's answer |
| `test_a_download_slows_while_it_delays_the_calls` timed out | Probably the scripted dispatcher's heartbeat of 0.5 s, with which a tab hangs up on a test that stands still for 2 s. A stall of 2.5 s did so 3 times of 3 | It is 2 s for every scripted tab, and the same stall then ended no line in 3 tries |
| `test_jobs_outlive_the_coordinator_that_accepted_them` found its job ended | The job may take only 1 s, and the client took 0.4 to 0.8 s for the first ten events of its first stream. In the failed run both took 6 s. Why the client took so long is not known: 55 more streams all began within a second | The client reads another stream first. A job that has ended before its workers are paused is passed over, before any fault |
| `test_with_every_guard_in_place_the_same_faults_break_nothing` counted missed deadlines | A front ends a request of 3 s only 0.3 s early, and this run stopped processes for longer | It runs in the `alone` lane, with the same limits. A stall of 0.3 s can still fail it there |

## The runs

They overlapped on ten cores, with up to 30 tests at once. Counts include expected failures. There were three kinds of disturbance:

- **Tests paused:** each pytest worker was stopped for 0.2 to 1.5 s, every 1.5 to 3 s on average.
- **All paused:** every process, browsers and roles included, was stopped for 0.1 to 1 s. That was every 3 or 4 s, and in the cluster lane every 15 s.
- **Late answers:** three in ten of the API's answers to a page came up to 1 s late.

| Tests | Disturbance | Cases | Failed |
|---|---|---|---|
| Browser, three times | Tests paused | 339 | 1 |
| Browser | All paused | 116 | 1 |
| Plain lane | Tests paused | 8,597 | 0 |
| Plain lane without `tests/browser` | All paused | 8,497 | 0 |
| Cluster lane | None but the crowd | 270 | 0 |
| Cluster lane | All paused | 270 | 2 |
| Cluster lane, with four of the mends | Tests paused | 270 | 1 |
| Mended browser tests, twice | Late answers | 234 | 1, the test of a tab's total that CI had refused, before its fix |
| Mended browser tests | Late answers, and taps and reads up to 2.5 s late | 117 | 0 |
| Mended browser tests, twice | All paused | 234 | 0 |
| The two of them that had failed, 15 times | All paused | 30 | 0 |
| The mended test of jobs, five times | Tests paused | 5 | 0 |
| Lately changed files and `tests/open`, four times | Tests paused | 1,452 | 0 |
| Lately changed files, three times | All paused | 1,407 | 0 |
| The newest tests, three times on two cores | Tests paused | 198 | 0 |
| `alone` lane | None, but the machine's load was over 100 on 32 cores | 6 | 1 |

**Not mended.** That last failure was `test_a_busy_dispatcher`. The status said that the devices set the pace, as it did earlier when the emulated ones lacked cores.
The test needs free cores, which `make test` gives it.

**Cost.** Browser tests that wait for a heartbeat take a few seconds longer, and the `alone` lane has one more test.

## A later search

Another search (model-run) had four cores of a crowded machine. It ran `tests/open` and the files that the 40 commits up to `dfbbf3c3` had changed.
None failed of 1,386 cases with tests paused, 665 with all paused, and 665 with late answers. Only the first run had cluster tests.

These still need the free cores that `make test` gives them:

| Test | Why |
|---|---|
| `test_a_busy_dispatcher` | The status blames a dispatcher that uses over half a core. In the failed run it had 43% |
| Every guard in place | A starved front does miss a deadline of 3 s. The other promises now have a test on crowded cores too |
| `test_local`: jobs and sibling fronts | It failed three times of five, beside four other tests on those four cores. Its plan goes by the clock, and the store took 12 to 31 s to gather. So the second version served no reply before the devices left. Once, no time was left to lose a front or to end the last batch. Its timing is unchanged |

Each test that was added or changed from `dfbbf3c3` to `f9974354`, but for the `alone` lane, then ran five times under pauses. No assertion failed in over 2,100 cases.
One pytest worker died without a trace, in the test that counts a tab's heartbeats. The cause is not known, and that test then passed 20 times.

A test of retired slices had failed once for its author. Their three cases with clusters passed 32 times each, 20 of them on a single core.
The likely cause is a front with an older map, which `666c27d7` mended. That is not confirmed.

## The search for 0.4.1

After [one more refusal](a-test-took-an-event-for-a-token.md), a model read the tests of real processes and real time that were new since 0.4.0, and ran these on five cores. None failed by chance.
Each ran once, so a failure as rare as that one would have been missed.

| Tests | Disturbance | Cases |
|---|---|---|
| Cluster lane, the files that had changed | Five at once | 135 |
| Cluster lane, without upgrades, the bench and packaging | Tests paused | 344 |
| Plain lane, the files that had changed | Tests paused | 1,609 |
| After the changes for speed: their cluster tests | Five at once | 96 |
| Their plain tests | Tests paused | 3,118, of which [five failed for a change of the product](../changed-tests.md#041-small-prompts-that-go-as-replies) |

The black-box runs do [fail when the machine's host stops it](a-host-stopped-the-black-box-check.md).
