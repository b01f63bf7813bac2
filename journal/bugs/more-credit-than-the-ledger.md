# A device showed more credit than the ledger had

**Found by** two independent tests, of workers and of credit (model-run).

**How it showed.** After two Ctrl-Cs and a new start, a worker showed 74,072 where the ledger had 63,564. The join page did the same after a reload, a ban or a hang.

**Cause.** Each added all later fates to a total that it had read from the ledger. The ledger has credit before the device is told, so some was counted twice.

**Fix.** Work that is unsettled when the ledger answers is taken to be in that answer. A worker asks once more when all is settled.

**Tests.** `test_it_shows_no_credit_twice_that_the_ledger_had_before_its_fate_came` in `tests/worker/test_core.py`, and
`test_a_claim_that_waits_outlasts_a_reload_and_is_not_counted_twice` in `tests/browser/test_join_page.py`. The test after it has a dispatcher that hangs, and a ban:
in both, the tab loses its line with a call unsettled, and asks the ledger again when it is next welcomed.

**Cost.** The total may lag the ledger until the next reading.
