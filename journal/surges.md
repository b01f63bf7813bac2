# The black-box check, with a herd and true errors

## Chance failures

| Cause | Mend |
| --- | --- |
| A large reply lost its error | A bug of the product: [its page](bugs/large-reply-lost-its-error.md) |
| A run keeps about five cores busy. With three for each, two of four runs failed: checks were idle, and deadlines late | `make test` runs these two tests alone, after the others. Each coordinator and the load have a session, by which Linux shares out its cores |
| The recorder's timers for a connection, a silent stream and a costly request ran on while it stood still | None counts its stalls. Their lengths are the same |
| A frozen device could answer a call from within a drought before its timer told it of that (by reading) | It looks at the clock for each call |
| A long fault could leave no moment for the publish (by reading) | It then follows the last fault |
| The doctored text `?` can begin a real reply, and two doctors needed a sample that their check does not (by reading) | A sentence, and attempts that are made up |

## A herd, and a rolling restart

`--faults surges --lease-s 8`, on six cores that other tests used too. **None of these runs passed;** [later ones did](#with-each-front-traced). No long prompt failed in a restart that was over before the devices left.

| Seed | Seconds; herd; its deadline | Result |
| --- | --- | --- |
| 9101 | 170; 2,000; 12 s | Ended by hand, as the restart outlasted the devices. 1,282 of the herd were late |
| 9101 | 85; 2,000; 12 s | 681 of the herd were late, and 361 requests got `store_away` [from a healthy store](bugs/handshakes-blamed-on-store.md) |
| 9102 | 250; 2,000; 30 s | After the first fix. None of the herds was late. 234 errors were untrue, and 4 of 2,974 other requests late |
| 9102 | 250; 2,000; 30 s | After the second. No `store_away`. 3 of 3,227 other requests were late |
| 9103 | 210; 500; 30 s | 2 of 2,773 other requests were late. All else held |
| 9104 | 210; 500; 30 s | 1 of 2,520 other requests was late, by 0.3 s of a deadline of 3 s, at the herd's front. All else held |

The herd's deadline was raised after the first two runs, since its handshakes alone took a front with a part of a core longer than 12 s.
That hid a fault, so [a review](changed-tests.md) set it back to 12 s.
The late requests of the two runs before the last had deadlines of 0.5 and 1 s, at the herd's front. Its cause is [mended in part](bugs/late-behind-a-herds-handshakes.md), and the judge does not excuse it.

No run has been judged since. On four crowded cores, seeds 9201 (before that fix) and 9301 to 9303 broke off before their first fault, as the devices took over 30 s to get work.

### On six cores of its own

**The check as it stands has still not passed.** These runs had a herd of 2,000 with its 12 s, and six cores that nothing else used, on a machine whose other cores were busy.
In both whole runs of the unchanged check, only the herd's own requests failed a check. The restarts, the other users' deadlines and the errors' causes held.

| Seed | Seconds | What differed | The herd was sent within | Late, of each herd | Verdict |
| --- | --- | --- | --- | --- | --- |
| 701 | 210 | Nothing | 3.7 s | 877 | Failed |
| 701 | 85 | A profiler in the front | | 1,383 | Not judged |
| 701 | 85 | A trial: four threads do the handshakes | | 1,148 | Not judged |
| 702 | 85 | A profiler | | 1,292 | Not judged |
| 702 | 85 | A trial: the other roles run at a lower priority, and handshakes get twice their share | | 748 | Not judged |
| 703 | 210 | Nothing, after [three](bugs/handshakes-for-the-departed.md) [related](bugs/what-held-a-fronts-loop.md) [fixes](bugs/handshakes-blamed-on-store.md) | 3.5 s | 1,169 | Failed |
| 702 | 85 | A trial of the check: the herd's front has one core to itself | | 0 | Not judged |
| 711 | 210 | The same | 4.5 and 6.3 s | 0, 0 | Passed, but was laxer |
| 712 | 210 | The same | 4.1 to 6.1 s | 0, 0, 0 | Passed, but was laxer |
| 713 | 210 | The same | 5.1 and 10.1 s | 0, 0 | Passed, but was laxer |
| 721 | 210 | The same, and each of the herd's recorders has a session's share of the cores | 4.0 s | 531 | Ended by hand |
| 721 | 85 | That, with a profiler | 4.4 s | 489 | Not judged |

**The three passes don't count.** The herd's recorders were starved on the five other cores. So the herd came more slowly, and up to 7 s of their stalls were excused.
No trial was kept, neither of the product nor of the check.

**Cause.** A front must open about 140 connections a second to keep those deadlines, and no status can be sent before a handshake.

- A handshake took 2.7 ms of a core while the machine was quiet, and up to 4.8 ms while it was busy. This machine's OpenSSL settings put P-384 first.
  By `openssl speed`, it agrees on 1,500 such keys a second, and on 29,000 of X25519, which is OpenSSL's usual choice. Those settings were left alone.
- All six cores were full. The check's own load took 2.6 of them, and the herd's coordinator got 1.2. Its front ran for 0.45 of the time, and waited for a core in the rest. It did 30 to 115 handshakes a second.
- With a whole core it did about 200 a second in one run, and about 110 in another, which had a profiler and a slow core.

### On fifteen cores

**It failed there too**, at `a1ae681`, with `--seconds 210 --lease-s 8`, while other tests used the other cores. Only herds' own requests were late. All 144 long prompts got their replies through the restarts, and every error was true.

| Seed | Each herd was sent within | Late, of each herd |
| --- | --- | --- |
| 4101 | 3.1 to 3.4 s | 230, 0, 381 |
| 4102 | 3.2 to 3.4 s | 613, 0, 0 |
| 4103 | 3.3 and 3.5 s | 799, 969 |

A front is one process, so further cores don't speed its handshakes.

### With X25519 and one fair queue

**It still has no passing verdict.** The check is unchanged, and gives each coordinator one front.

| Seed | Machine | Late, of each herd | Verdict |
| --- | --- | --- | --- |
| 10501 | Four crowded cores | 0, with the recorders' long stalls excused | Failed: 5 others were late, 41 errors untrue, and a version served nothing |
| 10611 | 32 quiet cores, while ids were still bound first | 0, 0, 0, 0. The slowest of 8,000 ended after 11.08 s | None: my own timeout of 330 s ended the run |
| 10631 | Twelve cores that others used too | 862, 619 | Failed, also for 10 untrue `store_away`. No other request was late |
| 10632 | Likewise | 71, 0, 0 | It would fail. Only the herds' times were judged |

In a herd of the last run, the front ran for 0.6 of the time, and waited for a core in up to 0.4. Its tokens took about as much as its handshakes.
A turn has four handshakes however long it is, so they lose their share as tokens lengthen it. Giving more after a long turn has not been tried. Allow a run ten minutes.

The untrue `store_away` has not been reproduced. One possible cause is mended: a call's wait in a [queue that moved](changed-tests.md) counted against the store.
Long turns alone did not cause it. With one real member, 32 guarded writes needed up to about a hundred turns each, and all passed at turns of 5, 20, 40 and 80 ms.

### On 26 cores

**The herds held, but the check failed.** Seed 10911 ran once at `31b33da`, with `--seconds 210 --lease-s 8`, and took 448 s with its judge.
Two front benchmarks used the VM's other six cores, and its host withheld 600 CPU-seconds while giving 4,400.

All 8,000 requests of four herds passed `ends: herd`. But 2 of 3,484 requests broke `ends: in time`, and 1 of 104 broke `ends: kept alive`.
The judge's last example had a deadline of 1 s, and got a 504 that said "It was waiting for the store, to look its id up".
Only a part of the verdict was kept, and no record. So we don't know how late they were, or why, or whether every other check held.

### With each front traced

**Three seeds passed, and four on the same mend failed, each with a front that was short of CPU.** The check is unchanged. It had sixteen cores that other work used too.
A tracer in each front noted its CPU time, its wait for a core by `schedstat`, and the stacks of its long turns.

| Seed | The front's share of a core in each herd | Late, of each herd | Others late | Verdict |
| --- | --- | --- | --- | --- |
| 11501, before the mend | 0.39, 0.64, 0.60 | 1,242, 0, 0 | 1 of 2,934 | Failed |
| 11503 | 0.62, 0.61, 0.69, 0.75 | 0, 0, 0, 0 | 0 of 3,184 | **Passed** |
| 11504, beside the soak | 0.45, 0.36 | 858, 715 | 0 of 2,231 | Failed |
| 11505, likewise | 0.39 | 395 | 0 of 2,285 | Failed |
| 11506, likewise | 0.41, 0.51, 0.50 | 356, 108, 199 | 0 of 2,710 | Failed |
| 11507 | 0.56, 0.55, 0.61, 0.67 | 0, 0, 0, 0 | 0 of 2,998 | **Passed** |
| 11508, partly beside the whole test suite | 0.61, 0.57, 0.58 | 0, 0, 0 | 0 of 2,912 | **Passed** |
| 11509, beside the whole test suite | 0.34, 0.23, 0.26 | 228, 280, 372 | 1 | It would fail. Only the times were judged |

In nearly all the rest of each herd's time, its front waited for a core. All 13 herds whose front had 0.55 or more were in time, and all 10 with 0.51 or less were late.
Runs from 11504 on also [collect by the clock](front-cost.md#the-soaks-pauses).

**Why others were late.** Seed 11501 broke `kept alive` again, with a deadline of 1 s. It fell into the seconds in which the herd's own deadlines passed.
Those timers were the one part of a herd that nothing paced. Turns grew to 0.14 s of CPU and 0.47 s by the clock, and each long turn made more timers due in the next.
A request without an open response also lost a whole turn to `asyncio.timeout`, between its timer and its task.

| Option | Verdict |
| --- | --- |
| Pace the timers | A herd's open streams would get their errors only as fast as their tasks stop, which is the dear part |
| **Write open streams' errors at once, stop 32 tasks of a key in a turn, and cancel them directly** | Chosen. The two halves were not measured apart |

The longest turns of herds in seeds 11503 to 11506 then had at most 0.08 s of CPU. The late request of 11509 met a turn of 0.72 s, of which 0.58 s were a wait for a core.

**Left.** A herd of 2,000 and the usual load need about 6.5 s of a front's CPU, spread thinly: a fifth is handshakes. Starved fronts still started 60 to 145 of its chats.
Fronts now [shed what they cannot hear in time](starved-fronts.md).

## True errors

Each fault now records what it hit, and an error needs a cause of its own kind. Costly requests are held to their deadline, their names and
`Retry-After`. With faults from outside, a front that is merely slow no longer excuses itself.

The causes held on seven kept records of the two tests, in four of which the hits were filled in from the faults' names. The rule for costly requests held on
the three of those that have its fields, and on three runs with a herd. Two first drafts were wrong: the store's members still gather when the load begins, and
a version is "about to retire" long after the next one began to serve.

Still laxer than could be: a cause lasts 12 s beyond a role's 15 s to start, another account's long prompt is not judged while its chat may have moved,
and the two tests have no limps.
