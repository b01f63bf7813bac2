# A running coordinator wrote into the empty store that it refused

Found by an independent test of the operator's tools (model-run). It was never released.

**How it showed.** A replica set behind `store_uri` returned empty while clients chatted. It got eight records, and then neither a restore nor `--bootstrap` took it.

**Cause.** A call was sent beside the check of the store's mark, also after a long outage. Only its answer was held back.

**Fix.** The one call that makes a record waits for a check if the last is over a second old. That alone did not mend the real case, since the set was back within the 7 s for which
an insert is tried again. So each further try waits in the same way.

**Tests.** `test_a_running_coordinator_leaves_no_record_in_a_store_that_returns_empty` in `tests/store/test_mark.py`, and the insert that is not tried again in `test_waiting.py`.

**Cost.** Once a second at most, a process's new records wait for one round of reads.
