# A single call dropped what followed it

**Found by** an independent test of tools (model-run), after revision 6. With `parallel_tool_calls: false`, a `, "unit": "cent"}` after a call was dropped with status 200.

**Cause.** Any refused token after a call was taken for a second call.

**Fix.** The reply ends there only if a second call begins. Anything else gets 422.

**Test.** `tests/model/test_words_and_calls.py`.
