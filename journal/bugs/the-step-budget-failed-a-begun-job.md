# The new budget of template steps failed a job that 0.4.0 had begun

Found by a model-run tester of the fixes of revision 10, before any release had them.

**How it showed.** A background response with 220 results and a quadratic template was running under 0.4.0. The upgrade did not name it, and it then failed with "takes too long".

**Cause.** The budget refuses some conversations that 0.4.0 took, but neither `lowest_revision` nor the upgrade's list knew of it.

**Fix.** An id that an earlier release bound is rendered without a budget, so it gets the same prompt and answer. That release has rendered this very conversation, so no new request can make use of this. The rendering still ends with its request.

**Cost.** None measured. A job that no engine has taken, and a batch's line, have no such id, so the budget may fail them.

**Other ways.** A rule in `lowest_revision` would have had to render the conversation. The upgrade has no model, so it could only have guessed from the number of messages.

**Test.** `test_an_id_that_an_earlier_release_took_is_rendered_without_a_budget`.
