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
