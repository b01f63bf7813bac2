# Early sums could disconnect a slow worker

**Found by** a model-run reader. No real worker was seen to meet it.

**Cause.** A worker hangs up at 4,096 unsent frames. With early sums a call has a frame for each row, so far fewer calls reached that limit.

**Fix.** Early sums don't count. Each belongs to a result or a refusal, which does, so the queue holds as many calls as before.

**Test.** `test_early_sums_do_not_count_against_a_slow_uplinks_unsent_frames`.
