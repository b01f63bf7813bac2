# The testers of 0.4.1

All were models, and none had written what it tried. They ran the real programs on a shared machine, whose load was often two to four times its 32 cores. Each find has its page in [the bugs](bugs/README.md).

## On 0.4.0

| Part | New bugs | What held |
| --- | --- | --- |
| A record of clients under faults, checked against the promises | 5 | About 80 faults in five runs, with SQLite, members, two models, a closed fleet, reached limits, restores and repairs. About 6,100 replies equalled the reference, and 2,200 accounts paid exactly. The restores had current backups, and the repairs met no damage. The first run's alarms of time were not traced, and its record is gone |
| Clients, jobs and pages | 3 | 675 answers through kills, freezes and full disks; 196 batches with short deadlines; 400 uploads |
| The operator's tools | 6 | 20 random histories of backups, restores, repairs and rotations. A front's crash at a start did not recur in 26 starts |

## On the fixes

| Part | Bugs | Made by the fixes | What held |
| --- | --- | --- | --- |
| Upgrade, clocks and keys | 3 | 0 | Upgrading a real 0.4.0, declining, going back and upgrading again, in each kind of store |
| Workers and pages | 6 | 1 | Each chat's model through an upgrade; an invitation behind three bad keys |
| Replies | 5 | 4 | No second answer for 2,000 fuzzed bodies across real upgrades; 216 tool loops of six libraries. Granite gave 422 to the same 8 of 360 requests as under 0.4.0 |
| Repairs | 7 | 3 | A repair in MongoDB that was killed twice; a batch's line under its shown id |
| Fleets | 5 | 0 | Three fleets with publishes in an outage; dropped connections; an upgrade with two fleets and 0.4.0's workers |
| Dispatchers | 1 | 1 | 809 exact replies and 81,385 calls with one fate each, through 30 faults |
| Engines | 3 | 3 | 240 replies equalled the reference |
| Withdrawn jobs, and earlier imports | 3 | 2 | About 470 jobs and batches with hang-ups, racing retries and cuts of the store: none vanished, and none was overcharged. Twelve imports of 0.2.0 and 0.3.1 passed the new check, called directly. One of the three was found by reading |

Most of the bugs that the fixes did not make were the same mistake with another trigger. Two fixes of one commit cancelled each other: see [waiting work](bugs/waiting-work-ignored-closed-only.md).

## The last testers

Two more had 20 minutes for the fixes that those finds led to.

| Part | Bugs | Made by the fixes | What held |
| --- | --- | --- | --- |
| Repairs | 2 | 1 | 38 repairs with one to five gaps in the WAL: no deleted file and no ended key came back, and use stayed exact |
| Fleets and engines | 3 | 2 | 600 lines answered once beside an unreachable longer fleet; 180 jobs across three publishes |

Four were left open: [a stale twin](bugs/a-stale-twin-lost-credit.md), [a pause that came back](bugs/a-gap-brought-back-a-pause.md), [a longest fleet without devices](bugs/a-batch-went-to-a-fleet-too-short-for-it.md) and [a renamed model](bugs/a-job-for-the-default-model-got-its-successor.md).
The fifth is [mended](bugs/a-misspelled-first-line-opened-a-batch.md), and that fix has had no tester.

## A tester of the fixes for names, stalls and postcodes

A model-run tester tried the later fixes with real processes, and found seven bugs. Their fixes have had no tester, but its scripts were run again.

- **Fleets:** [a closed fleet's reply at open devices](bugs/a-closed-reply-went-on-under-another-name.md), [swapped names](bugs/swapped-names-swapped-answers.md), [a kept version that retired](bugs/a-stall-retired-a-kept-version.md), [a false 409](bugs/a-signed-id-got-a-false-409.md) and [jobs that a stalled fleet bound](bugs/a-stalled-fleet-bound-jobs.md).
- **Others:** [a postcode beside formats](bugs/formats-spent-a-replys-budget.md), and [a 503 with the store's path](bugs/a-503-showed-the-stores-path.md).
- **What held:** jobs while a fleet's devices came and went, a repair of a stale twin with a gap in the WAL, and a full disk.
- **Its lead,** that an open fleet's begun job could move to a closed one, was right, and is mended.
- **Changed tests:** it found none laxer.

## Leads that nobody followed

- By reading, a repair does not name a new id of which only the checksum is left.
- The types `typing.Optional[str]` and `Union[str, None]` are read as any type.
- A key of the types string and number gets 422 for `12e4567890123456789012345`, even if its tool is not strict.
- By reading, a retry whose claim lands, and which then gets 503, leaves a charged job that nobody saw.

## Runs that failed, and were not traced

- One repair with five gaps of 16 KB went from 2,272 to 1,864 pieces of credit, with only the general warning. Their last write may have lain wholly in a gap.
- With cuts of the store, 3 of 87 batches of 0.4.0 showed no `cached_tokens` but paid as if cached, 16 tokens less each. Two runs of 0.4.1 fell short by 3 and 16 tokens in all. Two more, which checked each of 157 batches, were exact. It has since been [traced](bugs/batches-seemed-to-pay-too-little.md).
- The dispatchers' tester's recorded run (seed 77131) had 7 of 415 polls of `/readyz` fail, mostly for want of a leader, and two replies without `cached_tokens`. Other clusters shared its cores.
- One black-box run of `nodes` had a bystander take 8.06 s, where 8 are allowed, on crowded cores.
- One of `carriers` logged a traceback, whose [likely cause](bugs/an-unbriefed-child-left-a-traceback.md) is mended, and gave a 429 with no fault behind it. [Later runs](bugs/a-host-stopped-the-black-box-check.md) show a likely cause of both.

## Changed tests

A tester who had not written the change read each. All are as strict as before, but for these:

| Test | Verdict |
| --- | --- |
| `test_probation`: late newcomers | Less strict on purpose: it had demanded that lateness alone brings probation, which was the bug. New ids that stall and stay connected now bring none |
| `jobs/test_upgrades`: a begun job is named just if it would fail | Weaker in one row. A job of revision 9 with tools is named though the toy could finish it, since the upgrade has no model |
| `fleets/test_ids`: a job from before there were fleets | One assertion had demanded a tester's bug, and is reversed |
| `accounts/test_histories` | Laxer at first: a last recount hid any lost sum of a batch. It now drives a batch's real end, and so found a bug. It is still laxer in one point, by design: a dropped sum need arrive only at the batch's next change or its end |
| `fleets/test_decisions`: an unlisted name is refused | Its batch's line now passes for a later one, since a first one gets the batch refused. [A later reader](changed-tests.md#041-three-late-edits) found it as strict |
| `jobs/conftest`: fronts have heard each other's clocks | Most tests of jobs skip a front's first seconds, in which a job can wait 3 s for the others' clocks |
| `test_lone_clock`: an old process ends no new job | Its trigger went with the code that could fail it |

## The tester of the changes for speed

A model-run tester tried `b350c3c6` for under half an hour, and found nothing.

- A recorded run with 11 faults, two publishes and about 10,900 calls with early sums kept all 118 checks.
- Fourteen kinds of lying or malformed early sums, and workers that were killed or paused midway, gave no wrong reply in 848 attempts.
- 0.4.0's worker served a new coordinator, and new workers served 0.4.0's.
- 140 workers went through narrow and wide models in turn, and a killed dispatcher. All 853 replies were right.

It read the changed tests. Two of `test_cadence` had come to compare the pace with itself, and are pinned again. One there allows 2% where it was exact. The others are as strict.

Its leads:

- A worker's limit of 4,096 unsent frames now counts rows, and early sums of calls that were given up cost a point each. Either might disconnect an honest slow worker.
- Early sums don't count toward a device's hoard, and stay after a decline.
- Keep-alives count ticks, so an idle dialler whose loop takes over a second a turn might be dropped.
- A bundle that is sent again seems to charge its whole wait to the standby's route.
- Once, an honest worker whose network was on probation showed no credit for 60 s.

## The tester of the fixes for names, and for a full dispatcher

Another had under 20 minutes with `8f7715eb`. It found three bugs, which are open: [a closed job in another closed fleet](bugs/a-closed-job-ran-in-another-closed-fleet.md), [a key that became a number](bugs/an-unlisted-key-became-a-number.md), and [a job that was bound too soon](bugs/a-job-was-bound-before-a-loss-was-seen.md).

No closed work reached open devices. About 2,700 forwarded streams each ended once, with the far front killed and paused. A starved dispatcher with 400 users stranded no row.
But under starvation, replies ran 3 to 12% slower than at `b350c3c6`, in five pairs of five on a shared machine. That is not traced.

| Changed test | Verdict |
| --- | --- |
| `test_slow_layers`, for quicker growth | Needlessly laxer, and put back |
| `test_cadence`, with its pins | It had lost one bound, which is back |
| `cluster/test_moving_jobs` | Weaker. It had demanded half of the bug of swapped names. Its toys now have the same weights, so it no longer moves a batch across versions. It has since got its two versions back |
| `checks/conduct.py` | As strict |

## Testers of the faster system

Three more model-run testers had an hour with `882dfe66`. They shared eight cores with five builders and the suite, at a load of 40 to 120, so much went untried.

| Part | New bugs | What held | Not tried |
| --- | --- | --- | --- |
| A record of clients, checked against the promises | 3 | 14 runs with 293 faults, 33 publishes and overload. All 19,647 completed replies were exact, 6,243 retried ids kept one answer, and 3,327 accounts paid exactly. None of 885 lies was taken | `ef5b18cc` with a full core |
| Clients | 4 | See below. 30 runs of the official SDKs and three agent libraries passed, against a scripted MiniMax | The real Granite, whose three tries timed out untraced; other families with those libraries; charges |
| The operator's tools | 6 | An upgrade of two fleets with running workers, a kill and two commands at once: 43 retries, 23 jobs and 61 unsettled calls came out right. Going back and upgrading again | Restores and forced starts of members, trials, secrets, and repairs in MongoDB |

The record needed more cores, to answer one question: do the promises hold with early sums, overload, starved processes and the faults that were never drawn? So it ran on one VM of 32 cores, for 31 minutes.

Ten scripted models gave these replies through real clusters. Two of their templates were shortened copies.

| | 0.4.0 | `882dfe66` |
| --- | --- | --- |
| 422s among 1,060 valid replies | 66 | 8, all for a hash with an exponent, which is mended |
| Wrong replies with 200 among those | 50 | 0 |
| Wrong replies with 200 among 266 with a tag dropped or repeated | 42 | 0 |

### Testers of the next fixes

Each had under half an hour. The fixes of their finds have had no tester, but their scripts for tools, revocations and the reboot were run again.

| Part | Bugs | Made by the fixes | Left open |
| --- | --- | --- | --- |
| Tools' types, and a request's choices | 4 | 3 | A rest of one |
| The store | 3 | 1 | [Twins on one page](bugs/a-twin-shares-its-page.md) |
| Workers and pages | 5 | 1 | [A kept key](bugs/a-kept-key-opened-another-cluster.md), a tunnel beside a local cluster, and a tab on a very slow line |
| Fleets | 2 | Not known | [A like name](bugs/a-like-name-gave-a-retry-409.md) |

They also read the changed tests, with the earlier edits to those of carriers, porters and names. `repair/test_credit` no longer lost the head or a run for good, and three new tests of withdrawals had been cut to half of their cases. Both are put back. `test_chat` no longer wants `**34, PIN 12**` as written, since that is CommonMark's bold. `test_transfer`'s slow line is weaker by itself, and the new test that makes up for it has only the cache in memory.
Four tests of fleets are a little weaker: `test_moving_jobs` can pass without a move, the third member's starts no cluster, a card's context is tested without its round, and a closed fleet's begun job may have no keeper while it is stalled.

### Their leads

- A repair without `--backup` that is repeated with one says "no damage". So may that of a store from an earlier identity.
- An interrupted `keys rotate` leaves an entry that ends the working key at a later restore.
- A second rollback, or a repair, forgets a pending `reinstate --all`.
- In one run with members, use was 105 and 15 tokens below the replies' totals. A like gap matched batch lines without `cached_tokens`.
- With Granite, a tool's limits may displace the template's words on how to call, if there is no system message.
- A connection that is reset may count as the third loss that gives 422 `engines_lost`.
- A fleet whose engine crashes again and again may never count as stalled. The script for a fleet without a front failed once after its fix, at a load of 100, and passed twice.
- After an upgrade, one closed id got 200 while its device hung, and use was 414 against 447. Its short reply was probably stored already. The logs are gone, and longer replies did not repeat it.
- Runs and batches of 0.4.0 have no twin until a fold touches them. What twins cost at full size is not measured.

### A tester of the fixes for admission

It had `7d7d3a5c`, and one VM of 32 cores for 22 minutes, to learn whether 429s are true after faults and in bursts. Six recorded runs had 96 faults. All 10,685 compared replies were exact, and credit was counted once.
Work now leaves a dispatcher that stalls. It found [a large line that kept chats out](bugs/a-large-line-waited-for-ever.md#what-the-fix-broke), which is mended, and [an overload that lasts by its own refusals](bugs/refusals-kept-an-overload-alive.md).

Not traced: two batches were still running when one run ended, and two runs went at 45% of their calm pace. Once, a job's stream that was resumed through another fleet ended with an event without a `type`, after that fleet's coordinator had died.
