# A front named causes that were not true

**Found by** independent tests of the core under faults (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| Its only peer with an engine was killed, and a healthy front ended five replies that waited for memory as "cut off" | Reaching no other engine was enough, for a chat with tokens | A chat in an engine's line is not ended while the front is ready. While the store answers, others get `away_s` and 10 s, by when the map has dropped the dead |
| A coordinator that was cut off from peers and devices said `slice_uncovered`, to three replies whose deadline came 4 to 6 s into the cut | It believed its own dispatcher | A front that has reached neither another engine nor the store says that it is cut off, and names no slice |
| A coordinator that had a version said that it "does not have version V yet" | One message stood for three causes | It says that it is starting, that it is copying or checking the version, or that no leader can be reached. A map that comes meanwhile lets the retry run |

**Tests.** `test_a_reply_that_has_a_cause_to_wait_outlasts_the_other_coordinators` and the next two, and `test_a_retry_that_cannot_run_here_is_told_the_true_cause`.

**Cost.** A front that reaches the store but no other coordinator keeps a stalled stream for 40 s, in place of 5. It could still name a slice that only others' dispatchers reach, until [it read their heartbeats](a-cut-off-engine-kept-its-chats.md).
