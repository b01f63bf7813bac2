# Batch work starved at the dispatcher

**Found by** an independent test of the engine (model-run), with `batch_gets_nothing_on_full_fleet`. Replies got 2,500 tokens, and none of 40 two-token lines ended, where one token in 50 is promised.

**Cause.** The engine kept the share, but the dispatcher gives prefill and batch rows only to holders with almost no queue. Replies' rows may queue far longer, so on a full fleet no holder is ever free.

**A wrong guess.** We blamed the delay that batch rows get in the order of waiting work, and sent the share without it. In simulation a row then still waited 46 s at one layer, and the script ended no line.

**Fix.** The engine counts what batch work is owed. A pass within that starts whatever the budget and the number of chats, and its rows go as a reply's.

**Cost.** Replies on a full fleet now do give up that fiftieth.

**Test.** `tests/promises/test_batch_share.py`.
