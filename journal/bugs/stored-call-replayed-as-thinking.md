# After an upgrade, a stored call was replayed as thinking

**Found by** the author of [the fix that caused it](calls-that-went-wrong.md), and shown on a cluster by a review (both model-run). It was never released.

**How it showed.** Under 0.2.0, a toy with R1's template began a call without closing its thought, and `max_tokens` cut it. The reply had
`tool_calls`. After the upgrade, a retry of its id had none, and the call's text as `reasoning_content`.

**Cause.** An answer is stored as its tokens' text, and is split anew for each retry. The rule for calls in thoughts had changed.

**Fix.** The answer's stored markup says which rule splits it. One without `may_draft_calls` keeps the old one.

**Test.** `test_a_call_that_release_0_2_0_stored_in_an_open_thought_stays_one` in `tests/model/test_tools.py`.

**Cost.** One more optional field in a stored answer.
