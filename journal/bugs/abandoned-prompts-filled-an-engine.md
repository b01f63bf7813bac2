# Abandoned prompts filled an engine

**Found by** an independent test of the engine (model-run).

**How it showed.** 110 long prompts whose clients hung up in line took an engine from 82 to 619 MB for an hour, with a
`kv_cache_gb` of 0.1.

**Cause.** One shared token was enough to keep a sequence as a place to resume from, with its whole prompt. Only tokens that had a
page were counted.

**Fix.** A sequence that no chat waits with pays for all of its tokens, so it is evicted like any other. A mirror's first copy had
the same mistake. The same run now leaves the engine 56 MB larger.

**Test.** `test_abandoned_prompts_are_kept_only_within_the_budget`. The accounts that `tests/engine/test_memory.py` checks at every
turn now include these tokens.
