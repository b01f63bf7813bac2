# A carrier that hung at its start took every device

**Found by** a model-run tester of the dispatchers (`carrier_hung_at_start_takes_all_dials`).

**How it showed.** A dead carrier's successor was paused as it started, and no chat got a token for 30 s.

**Cause.** One that had never answered was not late, and had the fewest connections. A socket that has been handed to it can't be taken back.

**Fix.** Sockets wait in the dispatcher until the carrier's first pong. After 3 s they are closed, and new ones go elsewhere until it answers. The pause was then 3 s.
Killing it after 3 s was rejected, since a crowded machine may take longer to start twelve.

**Test.** `tests/dispatch/test_carriers_strangers.py`.

**Cost.** After a slow start, some devices dial twice, and are moved to carriers later.
