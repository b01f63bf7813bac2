# Two attempts under one id showed other usage

Found by independent tests of the front and of clients' records (model-run).

**How it showed.** Attempts that overlapped ended with different `cached_tokens`.

**Cause.** Each sent its own count, even if the store had kept the other's answer.

**Fix.** `Answers.keep` returns the usage of the answer that was kept first.

**Test.** `test_attempts_that_overlap_show_the_usage_that_was_stored`.

**Cost.** The later attempt reads a large answer's parts.

**While the store is away.** The attempt that pays for a prompt tells the other fronts its count, and their attempts show that. The test is `test_attempts_at_two_engines_show_the_payers_usage_while_the_store_is_away`.

**What remains.** Two attempts can end without the store, and before either has heard of the other. Each engine has its own cache, so the counts truly differ, and fronts that are cut apart can't agree on one. The only ways out are to end no reply while the store is away, or never to show cached tokens. Both break a larger promise. The test is in `tests/open/test_ids.py`.

**An independent reading (model-run)** agrees. Two fronts that share no news and no store can't agree on a count that depends on each engine's cache.
