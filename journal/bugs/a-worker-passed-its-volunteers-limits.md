# A worker passed its volunteer's limits

- **Found by:** an independent test of the worker (model-run), and the first row by a review of the changes since 0.3.0 (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A resting worker could download slices past its cap. No release did that | Receipts of over half a day were put before the cap | No download begins past a cap, and one that reaches it ends |
| In an outage of the store, a worker went 236 MB past a cap of 40 MB | Each try at rest sent all claims again | A try sends the smallest claim, and the others once that is settled |
| A paused worker read its whole budget back in | Each try read all slices first | That first claim reads at most its own |
| On a full disk it forgot 18 of 20 MB | Each save needed a new file | The counts are also in `traffic`, which is written in place. If both writes fail, a capped worker rests |
| One run of 0.2.1 erased the month | That release rewrites `memory.msgpack` without the days | It leaves `traffic` alone, and each day's larger count is taken |
| Old slices outlasted a lower budget | Only reading the slices trimmed them | Each start trims them, to none with `--memory-only` |

- **Costs:** a receipt with neither result nor slices lapses if the cap lasts over a day. Both promises can't hold then, and the cap is the volunteer's money. Claims at rest take one more connection, and each save one more `fsync`.
- **Tests:** `tests/worker/test_limits_hold.py`. The case `cap` of `test_restarted_at_rest_it_downloads_what_its_receipts_need` demanded the download past the cap. It now lifts the cap, and then demands the same credit.

**The fix had two faults,** which an independent test of the clients found (model-run).

- The single claim was always the same smallest one. If the cluster could never check its slices, none of the other 2,115
  receipts was claimed. Slices that have been tried now wait for all others
  (`test_at_rest_a_claim_that_is_never_paid_makes_way_for_other_slices`).
- The join page had not been mended, and passed its cap by 210 MB in five minutes. It now also risks one claim in each try
  (`test_a_resting_tab_risks_one_claim_a_spell_and_each_of_other_slices`).
