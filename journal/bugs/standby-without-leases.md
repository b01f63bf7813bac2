# A restarted standby issued no leases for 3 s (not shown)

**Found by** a run under faults (model-run), which was not kept.

**What was tried.** In the [four restarts of a coordinator](engine-without-dispatchers.md) under chats, no chat failed. The time to the first lease was not measured there.
By reading, two waits can each come to 3 s, and both are intended. A worker redials after a random pause that doubles up to 8 s, so that a fleet does not come back as a herd.
And a dispatcher that has just started leases nothing until a market has granted it, which takes an election if its coordinator led.

**Fix.** None, and there is no test. The primary serves meanwhile, and no page promises a time. If the primary is lost within those seconds too, chats wait.
