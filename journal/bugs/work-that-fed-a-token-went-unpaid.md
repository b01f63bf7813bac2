# Work that had fed a token could go unpaid after a crash

**Found by** the project's own review of its limits (model-run).

**How it showed.** A coordinator and its only worker were killed as a reply ended, and the worker's unsynced receipts were deleted, as in a loss of power. After the restart, the ledger lacked work of that reply.
A new secret after a crash did the same, since [it ends all tickets](work-forfeited-by-a-rotation.md).

**Cause.** A dispatcher stored credit once a second. Until then only the device's receipt proved the work, and [syncing that would wear out volunteers' flash](killed-with-its-dispatcher.md).

**Fix.** A dispatcher syncs its checked calls to its own disk, and only then tells an engine that a job is right (`dispatch/credit_log.py`). Its next start reads them. They need no ticket, and the ledger counts each piece once.
An entry has a few bytes for each call, where a receipt has the whole result. Engines run ahead of verdicts, so no layer waits.
The write is on a thread. If it fails or takes over 0.25 s, verdicts go on without it.

**Tests.** `tests/dispatch/test_credit_log.py`. The last is the case above on real processes, and it failed without the fix.

**Cost.** A verdict waits for up to 40 ms and a sync. These are of `shoal up` with two workers on three cores of a crowded machine, twice each way in turn:

| | Before | After |
| --- | --- | --- |
| A prompt of 200 words with one token, ms | 81, 70 | 103, 105 |
| A chat of 8 tokens, ms | 126, 86 | 107, 102 |
| Each of 16 chats of up to 60 tokens, ms | 1,213, 1,141 | 985, 916 |
| The dispatcher's writes, kB/s | 16 to 19 | 94 to 135 |

`scenarios/smoke.toml` had a p99 gap of 0.153 and 0.165 s before, and 0.151 and 0.167 s after. A dispatcher with a full core was not timed.

**What is left.** In those double faults, these still go unpaid:

- Results that were on their way, and calls of which some sum was still unchecked. Only the device could prove them.
- The last moment's calls that no verdict waits for: late copies, and the proofs of a split cell's standby.
- About a second's work, if the coordinator's disk is lost or was hanging.

**An independent reading (model-run)** agrees that unsaved work has no fix after a new secret, since a thief could make the same claim. After a loss of power it has one, the device's own sync, which was tried and undone for its wear.
