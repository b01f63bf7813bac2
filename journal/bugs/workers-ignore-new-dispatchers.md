# Workers ignored their cell's new dispatchers

**Found by** an independent test of leases, credit and the market (model-run).

**How it showed.** After one coordinator of three died, some workers never dialled their cell's new standby. With four
coordinators, rebalancing then took a cell from both of its first dispatchers, and every chat got 503 with no end.

**Cause.** A device keeps the assignment with the highest order, which is the grant's epoch and serial, and then the map's.
The market sent one grant to each of a device's dispatchers in a different round, so under different serials. If the
dispatcher with the highest serial died, all that the other sent ranked lower, however new its map was.

**Fix.** The market sends a grant to all of a device's dispatchers in one round, and again whenever one of them begins or
ceases to hear the device. So the dispatchers that remain always outrank one that is lost. Workers and tabs are unchanged, and
those of 0.2.0 are saved once the leader is upgraded.

Ranking by the map first was considered and left: in a rolling upgrade, the two kinds of order could not be compared.

**Test.** `tests/market/test_assignments.py` loses each coordinator of three, four and five, and follows the rebalancing.

**Cost.** One more grant and assignment for each device when one of its connections begins or ends. No change of protocol.
