# An engine that reaches no dispatcher got chats (partly open)

**Found by** a run under faults (model-run), in which a restarted coordinator's engines took chats and gave nothing for 25 s.

**How it showed.** That run was not kept, and the 25 s were not seen again. Three coordinators on loopback, with four workers and four clients, had the leader or
another killed and restarted after 1 or 10 s. In those four trials the slowest chat took 4.5 s, at a kill. In virtual time, an engine
without dispatchers does get chats. That gives the symptom, but we don't know that it was the cause.

**Cause.** An engine reports room as soon as it has loaded the model, and fronts did not ask whether it reaches any device.

**Fix.** Its report counts the layers that it lacks. A front passes over such an engine while another with room lacks none.

**What is left.** A chat that is already there waits for the engine's links.

**Tests.** `tests/engine/test_restarted.py`. `tests/open/test_stranded_chat.py` is expected to fail.

**Cost.** One more field in the report, which older releases ignore and don't send. A turn that is passed on may have to be read again.
