# A late retry took its prompt's price back

**Found by** reading (model-run), just after [the stored answer came to decide the price](a-retry-found-its-own-work-cached.md). No release had it.

**How it showed.** A client hangs up after the prefill, and pays for the prompt. It sends the same prompt under other ids, which find it cached. Once the checkpoint has expired, after ten minutes, it retries the first id. If that engine has forgotten the first start, as after 50,000 others, or never saw it, it reports a hit. The answer showed that, and the page paid the prompt back: 7 tokens for 56. So nobody had paid for it, and no fault was needed.

**Cause.** The page lets a price fall for a day, but only engines and checkpoints knew why it must not, and both forget sooner.

**Fix.** A retry that has no answer also reads its page, and begins with the prompts' starts that are there, as with a checkpoint's. Until the page has them, the engines still know.

| Option | Why not |
| --- | --- |
| Engines remember a day's starts | Their memory would grow with the traffic, and a restart or a third engine knows nothing |
| The answer may only raise the price | The reply would show a hit that was not free |

**Cost.** One `peek` for such a retry, which a front shares for a second among the retries of one page. It was not timed.

**Test.** `test_a_late_retry_takes_back_no_prompt_that_other_requests_have_kept_cached` failed without the fix.
