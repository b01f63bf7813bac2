# An engine that reaches no dispatcher gets chats (open)

**Found by** a run under faults (model-run), in which a restarted coordinator's engines took chats and gave nothing for 25 s.

**Cause.** An engine reports room as soon as it has loaded the model, and fronts don't ask whether it reaches any device.

**Tests.** `tests/open/test_restarted_engine.py` is expected to fail.
