# A restarted standby issued no leases for 3 s

**Found by** a run under faults (model-run), which was not kept.

**What was tried.** In the [four restarts of a coordinator](engine-without-dispatchers.md) under chats, no chat failed. The time to the first lease was not measured there.
By reading, two waits can each come to 3 s, and both are intended. A worker redials after a random pause that doubles up to 8 s, so that a fleet does not come back as a herd.
And a dispatcher that has just started leases nothing until a market has granted it, which takes an election if its coordinator led.

**Cause.** The first of them. In simulation the second adds nothing once there is a leader: a market grants to a restarted standby in the round that hears of the device, also a new leader that may not
decide yet, and the lease follows within 0.3 s of the redial. After a dispatcher has been down for two or three seconds, a worker's pause is up to 4 s.

**Fix.** None is needed: [the protocol](../../docs/protocol.md#limits) asks for that pause, and the primary serves meanwhile. If the primary is lost within those seconds too, chats wait for the redial.

**Tests.** `test_a_restarted_standby_leases_as_soon_as_the_device_has_redialled` in `tests/worker/test_core.py`, and
`test_a_restarted_standby_gets_a_devices_grant_in_the_round_that_hears_of_it` in `tests/market/test_failures.py`. The run itself was not kept, so this is the cause that fits it.
