# The last checks of 0.3.0

These checks were model-run, by a model that had written none of Shoal and mended none of it. All ran on one machine, and all fault runs used toy models.
They found one way to get a second answer, which is mended, and one false 429, which is not. No other reply was wrong, and no credit was lost.

## The promises

Two judges read what clients and devices recorded. One is [the black-box check](../checks/README.md), whose page lists its rules. The other is [the separate rig](checks-of-0.3.0.md), which is not in the repository.

| Promise | Stands in | Judged by |
| --- | --- | --- |
| A completed reply equals the reference for its version and seed, and a broken one is its beginning | [README](../README.md#the-five-promises) | Both |
| A request ends before its deadline, and an id never gets a second answer | The same | Both |
| No result of an ended lease or a wrong version is used | The same | Both |
| Correct work is credited once, and confirmed credit survives any crash | The same | Both |
| Without a holder, requests wait or are refused | The same | Both |
| A lie is refused, also when devices collude in compact proofs. Honest work never is | [Protocol](../docs/protocol.md) | Both; collusion only by the check |
| Each error has a true cause. Keys, limits and accounts hold | [API](../docs/api.md) | Both |
| An accepted job outlives every fault and ends once. Each line of a batch has one result | [Jobs](../docs/jobs.md) | Both |
| A lost process costs only time, and moved work changes no bit | [Failures](../docs/failures.md) | Both |
| A failing slice store changes no reply, and a rollout ends once it is back | [Large models](../docs/large-models.md) | The rig |
| A cluster serves through an upgrade from 0.2.1, which afterwards harms nothing | [Upgrading](../docs/upgrading.md) | The rig |
| Earlier releases' folders and backups open whole | [The changelog](../CHANGELOG.md) | `tests/upgrade/` |

## Runs on the last code

`6f978177` is the release's source without the mend described below, and `1f53549b` has it. Each row ran once.

| Seed | Code | Run | Faults | Completed replies | Verdict |
| --- | --- | --- | --- | --- | --- |
| 12201 | `6f978177` | The check, with single dispatchers and whole coordinators failing, and colluders | 18 | 1,261 | Passed, but few faults met a split cell |
| 12221 | `6f978177` | The same with splits forced, and one half of a cell failing at a time | 26 | 1,073 | Passed |
| 12202 | `6f978177` | `--faults limps --jobs --arithmetic 2 --multi-token`: 162 moves and 80 jobs | 15 | 1,064 | Passed |
| 12402 | `1f53549b` | The same options | 15 | 1,313 | Passed |
| 12211 to 12213 | `6f978177` | `--faults surges`, on eight cores each: twelve herds of 2,000 | 18 | 7,403 | All passed |
| 12214 | `6f978177` | `--faults all --calm-s 40` | 64 | 2,186 | **Failed** on one error, which was true |
| 12203 | `6f978177` | The rig: a failing slice store, single fronts lost, and jobs | 37 | 1,169 | Passed |
| 12204 | `6f978177` | The rig: a rolling upgrade from `8a0946a`, with its workers | 12 | 1,099 | Passed |
| 12404 | `1f53549b` | The same | 22 | 1,440 | The rig flagged one job's documented 410 |
| 12431 | `1f53549b` | Upgrade, back to 0.2.1, upgrade; after its end, 0.2.1 on one coordinator and then on all | 14 | 1,677 | No second answer. The rig flagged 0.2.1's crashes, and its 404 or 500 for 68 jobs |

In seeds 12201, 12221 and 12202, all 112 colluding compact proofs that were judged were refused. An upgrade's steps count among its faults.
The job in seed 12404 shared its id with a changed kind of reply that 0.2.1 had begun and never finished. In seed 12431 the recorder gave up on a job at 0.2.1's error, so that run says little about jobs.

`tests/upgrade/test_resume.py` has a folder and a backup of `2974171`, `e50028a`, `faaec0d` and `8a0946a`, each for one coordinator and for three. Its 30 tests passed on `1f53549b`.

## A coordinator of 0.2.1 that returns too late

One coordinator stayed on 0.2.1, and was away until the others had ended the upgrade, whose day was cut to 40 or 50 beats. On its return it was sent ids that the others had answered meanwhile.

| Seed | Code | It was | Result |
| --- | --- | --- | --- |
| 12205, 12405 | `6f978177`, `1f53549b` | Cut off | It answered nothing |
| 12206 | `6f978177` | Paused | It answered nothing |
| 12107, 12207 | `cc223dd6`, `6f978177` | Suspended and cut off, under load | It answered nothing |
| 12109 | `cc223dd6` | Suspended while idle, on crowded cores | It answered nothing |
| 12209 | `6f978177` | Suspended while idle | It computed a signed id again: the same text, with another `created` |
| 12239 | `6f978177` | The same, with schemas | **Two of three ids got a second answer,** with another text and digest |
| 12239, 12419, 12429 | `1f53549b` | The same; the last two with 2,100 quick retries of one id | It answered nothing |

"Suspended" means paused with its monotonic clock stopped too, as in a saved virtual machine. 0.2.1 trusts the store for a second after each look at it, by that clock.
So it woke still trusting, bound a signed id afresh, and answered by its own revision. The first two tries missed this, most likely because the second had passed before the front reached such a request.

Now a new front spoils the count by which a front of 0.2.1 confirms its writes, before it signs any id. All three runs on the mend met that second, since the old front's log shows it failing at the count.
One path remains by reading, and was not seen: 0.2.1 writes nothing if it is refusing or slow, and one id has had 17 attempts within that second.

The rig exits 1 on all these runs, because the old coordinator gives 500 and its processes crash, as documented. In seed 12206 it also flagged a job's 410, like that of seed 12404.

## What else failed

**A false 429, not mended.** In seed 12207 an account that may run two chats sent three at once, and two were refused. By the code, when two sibling fronts take the last place together, both give it up.

**A 410 during an upgrade, mended in `af9785a1`.** In seed 12107 an old front gave 410 for an id that a new one had made and went on answering. No later run had one.

**Seed 12214 failed by a flaw of the check,** [mended since](bugs/the-check-forgot-that-its-devices-left.md). One last retry got `slice_uncovered`. The check's own devices had left 2.5 s into it, and the judge did not count that as a cause.
The devices' last freeze lasts beyond the clients' end, which leaves the last retries about ten seconds.

**Seed 12101 failed twice on four cores,** where the check needs six. The first run, at `cc223dd6`, never got its 55 devices started. The second, at `3ddc6678`, completed 83 replies, all exact.
But 92 errors had no cause that the judge knows, 21 requests found a killed front not yet listening after its 15 s, and a worker did not mend its slices in time. Not each of those was traced.
Every process was also compiling Shoal anew, which doubled its start. The rig's early run with a failing slice store, seed 12103, passed.

## The scripts of earlier bugs

Each of 168 scripts, which are not in the repository, shows a bug of 0.2.0 or 0.2.1 on the real programs. With adapted copies, 165 exited 0, among them all 16 for 0.2.1's lost data and wrong answers.
141 ran on `6f978177`, and the rest only on `3ddc6678` or `9b24fe30`.

Unchanged, 85 exit 0, mostly measured on `6f978177`, and a few of those only because a 401 stops their load. Nearly all the rest send no API key, which a coordinator now needs by default, or import a module that has moved.
The adapted copies follow those changes, new file layouts and the `Server-Timing` comment. One accepts a 422 where it accepted a 400.

| Adapted script that has no verdict | Why |
| --- | --- |
| `record_schema_dead_end` | Granite writes a key that the schema forbids, which is now a 422 |
| `long_string_too_intricate` | Its bias makes Granite write prose, which is now a 422. So it no longer reaches its long string |
| `one_tool_frees_all_tools` | Its biased model never finishes its call, which is now a 422 |

`numbers_are_changed` showed a real fault at `cc223dd6`. Asked for 3,072 bits, and shown an `enum` without them, Granite itself chose 4096. A sentence in the prompt mended that case.

Nine more failed once on overloaded cores, and held when they next ran, on quieter cores and later code. Seven failed in their set-up. In one, deadlines were up to 30 s late at a front that got a fifth of a core.
In the other, large schemas got 503 twice over, since their parsers kept being lost. One of the seven, `burst_blames_store`, failed again among ten scripts on eight cores:
a starved client leaves connections idle for ten seconds, and they are dropped [as documented](../docs/deployment.md).

## The soak

The soak ran `9b24fe30` with seed 12301, on two cores that the test suite shared at times. That commit lacks the last changes to dispatch and shedding, and the mend above.
It had four users, jobs, five workers, a liar, and a publish about every seven minutes. No fault killed or paused the processes of the first coordinator.

It ran for 61 minutes, with 97 faults. All 6,670 completed replies were exact, and no rule of the rig broke, those on credit included. The table is of the first 55 minutes.

| Process | Private MB in the first and last nine minutes | Longest pause of its event loop, s | The longest without its waits for a core, s |
| --- | --- | --- | --- |
| Dispatcher | 72, 120 | 5.4 | 0.4 |
| Engine | 52, 82 | 2.1 | 0.1 |
| Front | 62, 79 | 3.1 | 0.3 |
| Origin | 59, 69 | 2.6 | 0.2 |
| Steward | 52, 57 | 6.1 | 0.4 |
| The store's gate | 44, 45 | 2.0 | 0.7 |
| Supervisor | 25, 25 | 0.1 | 0.0 |
| Worker | 46, 64 | 0.1 | 0.0 |
| Parser | 20, 20 | Not measured | |
| `mongod` | 151, 252 | Not measured | |

**Memory had not levelled off,** and the cause was not traced, so a slow leak is not ruled out. Injected pauses are left out. Each longest pause of over 2.1 s came in a restarted process's first seconds.
No garbage collection took over 54 ms of CPU.

## Not covered

- Real weights, a browser, a GPU or a real network under faults, and any load near the real one.
- Power loss, a full disk and a wrong clock under recorded load. Only single scripts tried the last two.
- A cell that splits by its own load. Here the thresholds were lowered.
- An upgrade's real day, and a real suspended machine. A preloaded library stopped the clock.
