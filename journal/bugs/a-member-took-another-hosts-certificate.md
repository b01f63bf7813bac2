# A store member took another host's certificate

Found by an independent test of the operator's tools (model-run).

**How it showed.** One coordinator's renewed `coordinator.pem` was copied to all three. The roles kept their own, but each gate and `mongod` took it.
Once that coordinator was lost, every chat got 503 for good.

**Cause.** [The examination of a renewal](foreign-certificate.md) was given no host for a gate or a `mongod`, though their peers check it. No test covered either.

**Fix.** Both are examined under the member's host in `store_members`.

**Tests.** `tests/process/test_renewal.py` tries each of its three slips on a gate and on a member.

**Cost.** None.
