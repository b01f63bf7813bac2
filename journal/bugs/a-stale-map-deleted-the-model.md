# A coordinator that missed a restore made all delete the serving model

Found by an independent test of the operator's tools (model-run).

**How it showed.** One coordinator stayed off through a restore and a later publish, and returned while the store was away. The
others took its old map, and deleted the serving version's files. Every chat got 503 until the model was published again.

**Cause.** While the store is away, a steward takes a peer's state if its serial is higher. The serial goes back in a restore, and in a new store.

**Fix.** A steward stamps each state with the time at which its store was begun. Only [states of the same store](a-drills-map-deleted-the-model.md) are compared, by epoch and then by serial.

**Tests.** `test_a_peer_that_missed_a_restore_or_a_bootstrap_brings_no_earlier_map_back`.

**Cost.** A field in the state, which 0.2.0 ignores.
