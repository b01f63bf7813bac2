# "No device holds the slice" was said when one did

**Found by** independent tests of the cluster under faults (model-run).

**How it showed.** A deposed leader said it for good, and a prompt said it until its first token after a pause of 2 s. It could name a slice
that was held again, or come from a mere jam.

**Cause.** A steward dropped a peer's list that came before it knew that peer to lead. Dispatchers and engines said when a wait began, and
never when it ended or changed. A standby without holders was believed while the primary was only slow.

**Fix.** A steward keeps each peer's last list, passes on the leader's, and withdraws its own when another leads. A dispatcher tells when
the slice that it named is held again. The engine works out at each review what a chat waits for, and names a slice only if every dispatcher
that might serve the job lacks one. The front forgets the name when the chat moves.

**Test.** `tests/steward/test_hub.py`, `tests/engine/test_reports.py` and `test_a_slice_is_named_only_while_the_chat_waits_for_it`.

**Cost.** The name comes up to 0.2 s later. An empty name in `Stuck` and `Waiting` ends the wait, and older programs can read it.
