# A delete was confirmed with one copy

**Found by** reading (model-run), as [what an earlier fix had left](a-lone-stewards-delete-had-one-copy.md). No release had this log.

**The rule.** No act is confirmed until it has two copies that a restore reads. It was broken in four ways:

| Way | Fix |
| --- | --- |
| A steward that reached no other confirmed although its append had failed | It takes no such delete. The front appends, as for an order, and fails if it can't. That deleted the steward's special case and its lock |
| The store's log counted as the second copy, but a restore set that store aside unread | Under `store_uri`, the restore first copies what its folder lacks of that log |
| The same among members, whose old data no restore can read | There it takes two folders, or the request gets 503 |
| A steward was lost before it appended. Its peer then had the only copy for up to a day | A peer appends what it has not seen in the log after 10 s |

**Options.**

| Option | Verdict |
| --- | --- |
| Always want two folders | Under `store_uri`, nobody could delete or revoke while one of two coordinators is down. Members lose little by it: while their store serves, a second machine is up, and each runs a steward |
| Start `mongod` on a member's old data to read its log | That changes data which must stay fit to be put back, and which may be why the operator restores |
| Fail only if other coordinators exist | A lone one under `store_uri` can lose its folder too |

**Wrong guess.** The known issue said "while the store takes no write". But a write that the store took did not help either, unless another folder copied it before the restore.

**Cost.** Among members, a coordinator whose steward reaches no other, or is restarting, waits up to 5 s and then gives 503. A lone coordinator's deletes need the log's head, so [that now mends itself](a-damaged-head-blocked-orders.md).
A lone coordinator with SQLite has both copies on its one disk, like all else that it stores.

**Tests.** Three in `tests/store/test_orders.py` and one in `test_replacing.py` failed without the fix.
