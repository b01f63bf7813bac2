# Results of parallel calls were given to the wrong calls

**Found by** an independent test of clients (model-run).

**How it showed.** Granite asked for the temperatures of Paris and Rome. The client appended each result as it finished, Rome's
first, and the reply swapped the two, with status 200.

**Cause.** A client ties a result to its call by `tool_call_id`. No template prints that id, so the model goes by the order.

**Fix.** A run of results is put in the order of the calls before it. If that would still give one to another call, the request
gets 400, as at OpenAI. Without ids, or after a single call, the order stands.

**Tests.** The two about results in `tests/model/test_histories.py`.

**Cost.** A program that answers only a later one of several calls is now refused.

## Calls that were not in the message just before

A review of the fix (model-run) got the same swap from one assistant message for each call, and from text between the calls and their
results. Calls now wait for their results past any other message. `test_results_find_their_calls_past_other_messages` shows it.
