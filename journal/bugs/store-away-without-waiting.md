# `store_away` came without the wait of 5 s

**Found by** an independent check of clients' records (model-run).

**How it showed.** While the store was away, a request that came 4.5 s after another with the same key got 503 after 0.5 s.

**Cause.** Requests share a key's look-up, and the patience was inside the shared task. The volunteers' terms had the same mistake.

**Fix.** Each caller has its own patience, around the shared look-up. The same case now waits 5.0 s.

**Test.** `test_a_request_that_joins_a_keys_look_up_gets_all_of_its_own_wait`.

**Cost.** None.
