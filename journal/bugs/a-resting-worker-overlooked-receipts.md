# A resting worker overlooked its receipts

An independent test of the worker (model-run) crashed one cluster, lent to a second, and then started the worker for the first again, paused. It claimed 0 of 16,000 pieces, which expire after a day.

A worker loads the receipts of the cluster that it last lent to, until a dispatcher's welcome names another. At rest it dialled only if it had loaded some. Now it also dials while any other folder of this device has pages, and stays until it is welcomed.
That costs a connection every half hour, for at most the day that such pages last. `test_at_rest_it_claims_though_it_last_lent_to_another_cluster` failed before.

The same tester found that a resting worker did not fetch the slices that its receipts need, after `slices` was deleted or with `--memory-only`. `Lending._settle_at_rest` borrows them, and `test_restarted_at_rest_it_downloads_what_its_receipts_need` shows it.
