# A replayed response listed other tools than the first

**Found by** an independent test (model-run).

**How it showed.** Of 22 responses that 0.2.0 had given, the six with `tool_choice: "none"` came back after the upgrade with other `tools` and `tool_choice`. Within one release, none differed.

**Cause.** These fields repeat the request, and earlier releases dropped tools that could not be called.

**Fix.** The stored answer of an earlier release's id is shown without those tools.

**Test.** `test_an_old_response_that_could_call_no_tool_is_replayed_without_its_tools`.

**Cost.** None.
