# A running coordinator gave up its good certificate for one that nobody trusts

**Found by** a review of [an earlier fix](half-a-new-authority.md) (model-run).

**How it showed.** Given another site's `coordinator.pem`, or that of `--new-authority` without a restart, it served that at once, and no new connection was made.

**Cause.** A renewal was taken if it matched its own key.

**Fix.** A renewal is first shown, in a handshake in memory, to a client that trusts the authority which the process started with and dials the coordinator's host.
That also catches another coordinator's certificate. Dates are left to the alarm for expiry. A public certificate is held against the system's authorities. One that such a client
did not trust before may be replaced by any. A store member asks the same before its `mongod` reloads.

**Tests.** `tests/process/test_renewal.py`.

**Cost.** One handshake for each context at a start. That a role which started while the wrong file was there still took it was [mended later](a-crashed-role-took-a-wrong-certificate.md).
