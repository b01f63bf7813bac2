# The pace took new replies for poor drafters

**Found by** a model-run study of the main job in virtual time, at 60 layers.

**How it showed.** Of the slowest 1% of gaps, 70 to 93% were the release buffer's own choice, mostly early in a reply.

**Cause.** At admission a chat copied its engine's tokens a pass, which is 1 on a fresh engine. It corrected that by a 32nd each pass, and a pass takes 3 s.
Meanwhile it counted as a reply whose drafts fail, so it got one token a pass.

**Fix.** A chat keeps no copy of the engine's mean. It keeps only how much better or worse its own passes have done.

**Test.** `test_a_reply_that_came_to_a_fresh_engine_is_not_taken_for_one_whose_drafts_fail`, in `tests/engine/test_cadence.py`.
