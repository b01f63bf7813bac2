# A primary took no new connection, and calls waited for one

**Found by** the `nodes` check, in one CI run. The primary had been paused for 2 s, and was elected again. One front then answered 503 `store_away` for 10 s, and half a minute later for 25 s more,
with no fault in force. The other two fronts never did.

**Wrong guesses.** The front's cache of keys, its queue and the store's guard had all changed that day. But another coordinator's steward also fell silent twice, 63 s apart, and it has no such cache or queue.
Dead connections in the driver's pool would have been replaced, and the primary's log shows no replacement.

**Cause.** That log shows no new connection at all. A primary had been finishing one to three handshakes in most seconds. This one finished none in the run's last 160 s, while it served the connections that it had.
The driver binds a command to a connection that it begins, even if another falls free a millisecond later, and a handshake may take 60 s. So a call that found the pool busy lost all of its 7 s.
If it was the guard's check or the tally's count, every other call waited with it. The front that failed had just restarted, so its pool was the likeliest to be too small.

**What is not known** is why `mongod` 8.0.23 stopped, and whether before or within the handshake. 8,571 TLS connections to a lone one, among 409 pauses, did not stop it again.
The driver makes two connections at a time, which accounts for the first spell and for the steward's, but not for the length of the second. The tests hold `accept`, and gave the same error.

| Option | Verdict |
| --- | --- |
| Fill every pool at the start | Over 30 connections for each process, each a thread of `mongod`. One that breaks brings the bug back |
| A short timeout on every attempt | It repeats the work of a primary that is only slow |
| Cancel a slow handshake | The next attempt begins another, and a distant store gets no connection ever |
| **Leave an attempt whose connection takes over 0.5 s** | Chosen, and the only one built. The handshake goes on, so after two the driver waits for old connections |

An attempt that was left sends nothing when its connection comes. Otherwise a late insert could bring a deleted record back.

That helps no process which starts meanwhile, and the gate would never have noticed, since it asked over an old connection. It now also opens an empty one at each look.
If those stay unanswered for 60 s, it restarts `mongod`, as for a deadlock. A refusal or a bad certificate does not count. A hang within TLS alone would still pass.

**Tests.** `tests/store/test_deaf_member.py`.
