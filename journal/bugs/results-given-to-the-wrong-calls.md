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

## A late result that stood apart from the others

A second review (model-run) sent one message for each call, then Rome's result, a line of text, and Paris's. Granite gave Paris's
temperature as Rome's. Results are sorted only within a run, and moving one past other messages would change what was said when.
So such a result gets 400, as it already did where one message made both calls. The test is
`test_a_result_that_comes_apart_from_a_later_calls_must_come_before_it`. A program that sends a slow tool's result after later rounds is now refused.
