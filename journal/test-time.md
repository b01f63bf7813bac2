# The time that the tests take

At `8a0946a`, `make test` took 27 minutes from a fresh clone on a shared machine with 32 cores: 1,023 s for eight
workers, then 403 s for the three `alone` tests, and the installs. The parallel part kept about 8 cores busy.

## What failed first

More workers, and nothing else. With 16 on 12 cores, the load average passed 120, one test of 92 s took 220 s, and a
browser test failed within the first 500. Tests are dealt in the order of their files, so all workers reach
`tests/cluster` together. Linux also shares out cores by session. Each coordinator and device has its own, while all of
pytest's workers have one between them, so clusters starve the other tests. A command that needed 2 s of CPU took 27 s.

## What was kept

Each figure is of one run, on a machine that had other work.

| Change | By itself |
|---|---|
| Bytecode is compiled once, and tests' processes may write it | `shoal up --help` takes 0.53 s instead of 2.24 s. uv compiles nothing, and many containers set `PYTHONDONTWRITEBYTECODE`, so every role of every cluster compiled its imports anew. Compiling everything costs 49 s of CPU. |
| Idle BLAS and OpenMP threads sleep | On 12 cores, BLAS threads cost that command 1.2 s of its 1.7 s of CPU. Sleeping saved 0.2 to 0.5 s on crowded cores. A limit of one thread would save more, but tests would then no longer meet threaded BLAS, nor see that the supervisor sets that limit. |
| Three lanes: plain, `cluster` and `alone` tests | The number of workers in its lane is the cap on clusters. All 206 cluster tests ran without a failure in 745 s, six at a time on 7 cores (4,297 s in sum). So did the 6,117 plain ones in 550 s, eight at a time on 5 cores (4,116 s in sum). |
| From 24 cores on, the lanes run side by side on their own cores | The `alone` tests passed in 379 s on 8 cores, while other cores imported a checkpoint, built wheels and ran stores on the same disk. That time no longer adds to the rest. |
| The tests in `tests/longest.txt` start first | It can save at most the longest test, 109 s. It was not timed alone. It puts the heaviest side by side: the 62 longest cluster tests passed so in 373 s, eight at a time on 12 cores. A name that goes out of date does no harm. |
| Tools install while Python's packages do, and the three C modules build at once | A fresh clone is installed and linted in 112 s on 12 crowded cores, with the installers' caches warm. It was not timed against the old order. |

`scripts/run_tests.py` gives each test about 30% more cores than those runs did. On 32 cores, the sums above make each
lane about seven minutes long. No more cores can shorten the `alone` lane, whose faults take real time.

## What was not kept

**A clock that jumps whenever the event loop idles.** It patches `time.monotonic` and the selector, and waits while a thread
pool has work. The 531 plain front tests then took 184 s in sum instead of 586 s. That is 40 s of a lane that is not the
longest, so the suite would end no sooner. And the clock cannot see that another process is working: the test with Node's
client failed, and any test that waits for a process could meet a deadline that it would not meet in real time.

**Pinning the two checkpoints.** The importer takes a name and no revision, and the tests use it as users do. Each is one
file, which stays in Hugging Face's cache.

## The whole run

The first run on a fresh clone took 11 minutes 17 seconds, beside other work on the same 32 cores. Two tests failed.
One had [a seed that did not fix its schedule](bugs/tests-that-failed-by-chance.md). The `nodes` check broke no promise, but its chats were so slow that
it drew only two requests with tools, and neither ended. It counts an unexercised promise as a failure, so it can still fail on starved cores.
The next run passed in 10 minutes 50 seconds, and there 25 attempts with tools ended in that check.
The test of a tab's paced download failed in one of four whole runs, and once at a load of 140. [Its set-up was at fault](changed-tests.md#a-tabs-paced-download).

## A run with compact proofs

The three black-box runs all used the first arithmetic, while every new import gets the second.

| Option | Verdict |
| --- | --- |
| Give one of them `--arithmetic 2` | It changes a fault test's workload. Colluders are also mostly caught on a sum first: in one long run, only six of their proofs were compact |
| A fourth whole run | The `alone` lane is the longest, so it would add about two minutes. On three cores such a run could not even start, twice |
| **The same recorders and judge, with one coordinator, one layer and about a dozen devices** | Chosen. It takes 85 to 105 s of one worker in the `cluster` lane |

Three of its liars wait for a compact proof to lie in, so its cases don't depend on timing. Three copies ran at once on three cores, and each had 269 to 393 right compact proofs and 6 to 8 false ones.
It fails without both kinds. It judges no deadline, since it shares its cores, and it has faults of devices but none of coordinators.

## On eight cores

CI now has eight cores, so the lanes run in turn, each test with as many cores as before. In the first such run, other work kept the load at 40 to 120 and the host withheld up to a third of the CPU.
The `alone` lane took 19 minutes, the plain one 33, and the `cluster` lane 38. [One test failed](bugs/the-emulator-was-the-busiest.md), by its own set-up.
Running two lanes together would save perhaps ten minutes, but clusters would starve the plain tests, as above. The limit of 90 minutes does not call for that.
