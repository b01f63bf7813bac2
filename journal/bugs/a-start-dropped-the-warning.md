# Start and Stop during an outage dropped the warning of unconfirmed credit

**Found by** an independent test of the clients (model-run).

**How it showed.** The join page no longer told its volunteer to start within a day, though the receipts still waited.

**Cause.** A spell that never reached the coordinator had no count of its own, and that was shown as none.

**Fix.** The page then counts the saved receipts.

**Tests.** `test_the_warning_of_unconfirmed_credit_outlasts_a_start_during_an_outage` in `tests/browser/test_join_page.py`.

**Cost.** None.
