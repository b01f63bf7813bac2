# Checks of 0.3.0 under faults

All runs were model-run, on four cores of a crowded machine, so they say little about speed.

## Old and new together

Three coordinators with TLS and keys, six honest workers and a liar ran in network namespaces, on toys, with leases of 10 s. Clients recorded every attempt and workers every frame.
Ids were retried at all fronts at once, after hang-ups, and much later. The rig is separate from [the black-box check](../checks/README.md), and is not in the repository.

An upgrade began with all coordinators and five workers on `8a0946a`. It replaced the coordinators one at a time, and three workers while they had unsettled receipts, with faults and publishes in between.
Plain replies had to equal 0.2.1's reference throughout. One with a schema or a tool had to equal either release's, and 0.3.0's if its id came after the upgrade.

| Seed | Code | Run | Faults | Attempts | Exact replies | Retried ids | Stale results, none used | Lies judged, none accepted | Pieces credited |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | `b88b457` | Upgrade | 14 | 1,936 | 1,293 | 385 | 14 | 48 | 1,784,841 |
| 9102 | `a8d9772` | Three old workers, both arithmetics, `compact_proofs`, limps | 23 | 1,447 | 1,110 | 305 | 416 | 46 | 1,470,988 |
| 9103 | `cf5cc3e`, with drafts of the row kernels and the slice store | Upgrade | 8 | 2,169 | 1,481 | 416 | 8 | 65 | 1,635,059 |
| 9104 | `6e59623`, with the row kernels | All killed, an empty disk, 12,104 calls for compact proofs | 17 | 1,502 | 1,047 | 272 | 278 | 45 | 1,493,959 |
| 9105 | `b8183a5` | Upgrade | 8 | 1,460 | 967 | 283 | 18 | 56 | 930,116 |
| 9107 | `1add7fa` | Upgrade | 7 | 1,267 | 863 | 245 | 24 | 34 | 866,556 |

An upgrade's six steps count among its faults. Every completed reply was exact, no id had two answers, and each honest worker that was not killed had its credit to the piece.
Seed 9103 broke two lesser rules. Its third publish never began, since the rig's environment lacked a new dependency. And in its first 0.3 s, two requests with that deadline got the look-up's 503 with no fault; the black-box check allows that.

**Hardly or not covered.** Only one turn stayed on an old version. No run had a slice store, a wide trunk, a browser, a real checkpoint, or a 422 for a value, which toys never get.

## The check on starved cores

`python -m checks local --faults nodes` had failed in three ways on four overloaded cores. The check was left as it is.

**A traceback for `ParsersLost`.** A grammar's check outlives its request. If it then failed, nobody took the task's exception, and asyncio logged it. That is mended, and `tests/front/requests/test_shared_failures.py` guards it.
Why the parsers were lost is not known. A compile may take 4 s of CPU but only 30 s by the clock, so one that gets under a seventh of a core is begun again for ever. That was read from the code, and not tried or changed.

**503, "the API key could not be looked up in time".** Its record was gone, and a rerun had none without a cause. The code showed two ways to it, and both are mended:

- Every 5 s a key's trust lapsed, and all its requests waited for the store. A key that is used in the second half of those 5 s is now read again beside the request.
  That at most doubles a busy key's reads, and a revoked key still ends within 5 s.
- A request that had lain unread for nearly all of its deadline was told that the look-up had been too slow. If it lay unread for longer than the look-up had, it now gets 504.

Calling every such error 504 would have been less code. It was not done, since the check could then never again notice a slow look-up.

**504 without a cause.** A rerun, with each chat's state written into the error, had two. Both were true: replies were taking about 0.3 s a token, and these had made 31 and 35, the last 0.2 s before.
The judge excuses a reply that has begun, but learns that from streamed text. One was a whole reply, whose streamed twin under the same id was excused, and the other a tool call. So the check can still fail this way on starved cores.

**It is no slower than 0.2.1.** On the same four cores, one run each, `8a0946a` took a median of 276 ms a token and completed 278 replies, and `b4b8e49` 218 ms and 424.
No one process fills the cores: in 18 s of the second run the recorders took 1.4, `mongod` 0.65, dispatchers 0.6, fronts 0.5, and parsers, engines and stewards about 0.2 each.

**`exact: tools` can be idle by chance.** Slow users draw few requests. Four runs drew 2, 3, 4 and 5 ids with a tool, and completed 0, 0, 1 and 1 of them. The second was of `8a0946a`.
[A patch](one-sure-tool-call.patch) adds a user who insists on one tool call. It is neither applied nor tried.

## Jobs and sibling fronts

These runs came after the front was rebuilt. They had six or seven cores, which other work often shared. The model that ran them had written none of that code.

| What the documents promise | Checked by |
| --- | --- |
| An accepted job outlives any front, also if nobody asks for it | `jobs: kept`, `unwatched` |
| It ends once, by its deadline. A sequence number means one event everywhere | `jobs: once`, `in time` |
| Its reply is exact. One id makes one job, and has that answer without `background` too | `jobs: exact`, `one id` |
| Each line of a batch has one result. Another account gets 404 | `jobs: every line`, `private` |
| A front that dies or hangs loses only its own connections | `ends: siblings` |
| An id is bound before any of its reply is sent, and has one answer | `retry`, now with two fronts a coordinator too |
| So has an id that a front made, signed or not. Both hold through an upgrade | Only the separate rig |
| Errors are true, credit is kept, a rollout ends | The earlier checks |
| An epoch has one leader | Only the separate rig |
| A refusal binds nothing. Deletes, expiry, restores, revoked keys and limits of jobs. Staged publishing. The fair queue's turns | No run here |

**The draft's failure was starvation, as far as its log shows.** Its record was gone. The log has three of the 16 jobs that broke `jobs: kept`, and each is the recorder's own timeout, not a 404 or a wrong ending.
In that run 262 requests got `store_away`, and two of three coordinators had not recovered when the devices left. No run with enough cores has broken that check.

**The draft was too lenient.** A batch passed if no line of it ever ran, since it could expire after 30 s, and so did a followed response that stalled. Both now have a day.
`version_gone` needed no fault. Fetching a job puts its lost ticket back, so the recorder could mend the very loss that it sought; `unwatched` now notices that.
It never repeated a `POST`, or cancelled a batch.

**A health probe can't see one lost front,** since a sibling answers it. So the loss has a record of its own. It excuses the requests that were open just then, and no later one, and no error.

| Seed | Code | Run | Faults | Attempts | Exact replies | Retried ids | Jobs | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9201 | `fcb7ef6` | The check, with `--faults fronts --jobs` | 25 | 2,617 | 960 | | 76 | Passed |
| 9203 | `7dfb119` | The rig: an upgrade to two fronts each | 18 | 3,110 | 1,837 | 534 | 202 | One false 429 |
| 9204 | `7dfb119` | The rig: three fronts each, batches of 20 longer lines, often two faults at once | 29 | 2,462 | 1,495 | 391 | 154 | Two limits of time broke |
| 9205 | `a044590` | The rig: an upgrade, with an old disk | 20 | 3,031 | 1,904 | 507 | 192 | Passed |

Every completed reply was exact, no id had two answers, no job was lost, and each honest worker had its credit to the piece.
The upgrades retried 277 ids of an old front at a new one, and 150 the other way round. Fronts had made 91 of those. They also retried 57 signed ids, none of which came while an old front served.
107 jobs shared their id with plain requests at any front.

**A front that had just started called an idle fleet full.** Seed 9203 had one such 429, and I first took it for a harmless slip of wording. Then `test_local.py[nodes]` failed on `3e4f0c7` with the same.
Both requests came in a restarted front's first second. Admission read the engines' room, waited for the store to name the version, and then refused by what it had read before any engine was reached.
It also counted an engine that had no model yet as full. The records don't tell these two apart. Both are mended, and `tests/front/engines/test_starting.py` guards them.

**Seed 9204 was slow in two ways.** Seven batches were still open over 32 s after the last fault. They completed within 31 s of the store's return, beside chats.
Their lines' signed ids show that these began again after later faults, as [documented](../docs/jobs.md#failures). So under a fault every 15 s, one batch took 229 s.
And a version that was "about to retire" went 15 s after the store's return, where the rig allows 10 s. That was not traced.

**Two alarms were the rig's own.** It did not count jobs among an account's requests, in a trial on seed 9202. And it expected a whole hash in a 410, where a signed id has twelve digits. With that mended, seed 9204's record held there.

**The short run in CI** took 129 s on seed 1 and 120 s on seed 164, and passed both times. Seed 68 was chosen for dealing a kill and a pause in less time. It takes about 92 s.

**Left as it is.** `keys: revoked` takes a 504 for a request that lay unread as a breach. That happened twice in the draft's starved run.

The suite's `nodes` run and its run with jobs then passed on 2cf4a72. In a whole run of the suite at 96f8adf, on a machine with a load of 75,
`faults-short.toml` completed 22 replies of the 30 that it needs, and broke no promise. Its limits are unchanged.

## Split cells, going back, rests and the slice store

These runs were model-run, by a model that had written none of that code. The machine's load reached over 200 on 32 cores, so they say little about time.
The first two are the black-box check with other faults, and the rest use the separate rig. No reply was wrong, no id had two answers, and no credit was lost.

| Seed | Code | Run | Faults | Exact replies | Verdict |
| --- | --- | --- | --- | --- | --- |
| 9401 | `e77254e` | Split cells, compact proofs, colluders | 24 | 632 | Passed |
| 9402 | `e1d9078` | The same with small devices, and faults of whole coordinators too | 31 | 2,262 | Passed |
| 9411 | `e77254e` | Upgrade, back to 0.2.1, upgrade; after its end, 0.2.1 on one coordinator and then on all | 16 | 2,026 | One recovery took 17 s, where 15 are allowed. Not traced |
| 9421 | `e77254e` | Workers pause together, rest by caps and hours, and are killed meanwhile, also with their dispatchers | 11 | 987 | Passed, once the judge was mended |
| 9431 | `e77254e` | Four rollouts, two of them staged, from a slice store that fails in eleven ways; multi-token toys | 100 | 1,564 | 52 tracebacks, since mended |

**The splits were forced** by a lower `split_busy` and `split_hold_s`. In seed 9401 a standby also offered while it limped, got replies or had only half the devices. Cells split 50 and 92 times.
One half at a time was killed, paused, slowed, or cut from its peers or its devices. All 75 colluding compact proofs that were judged were called wrong.

**The upgrade's day was cut to 130 beats.** After its end, 0.2.1 answered none of 484 requests, and failed as documented: its roles crashed, and its front gave 500.
The rig flags those errors, and three jobs that met such a front. Signed ids kept their answers through it.

**A front took its own 502 for a crash** while the slice store was away. It answered 500, and logged a traceback for each download. `tests/origin/test_slices_elsewhere.py` guards the mend.

**Seed 9421 first seemed to lose 52 pieces.** They were probes, answered before a kill and named as probes only after it. The judge had read each process's frames apart. With that mended, the same record has all eight workers' credit to the piece.

**Jobs and files expire as documented,** in 50 looks at one coordinator whose clock was moved, with two kills. A clock that was 40 days ahead for 70 s deleted nothing. The sweep's own deletes were not watched.

**Not covered.** A running 0.2.1 that is cut off until the upgrade has ended, and finished jobs through a return to 0.2.1: the rig itself crashed in both tries, seeds 9412 and 9413. No whole run followed the two mends.

The run with split cells, compact proofs and colluders was repeated after the last mends, at `aa608182`, on ten cores of its own. With seed 11901 it passed: 2,003 completed replies, and 63 splits.

## The upgrade from 0.2.1, in all

Seven runs played it, with three coordinators, toy models, and faults between the steps. All 10,371 completed replies were exact, no id got two answers, and no credit was lost.
In one run of `python -m benchmarks.cluster.upgrade` without faults, none of 1,064 requests failed, and no client waited over 1.4 s for a reply. That was on four shared cores, with clients that retry.
