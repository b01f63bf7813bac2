# An engine that reaches no dispatcher got chats

**Found by** a run under faults (model-run), in which a restarted coordinator's engines took chats and gave nothing for 25 s.

**How it showed.** That run was not kept, and the 25 s were not seen again. Three coordinators on loopback, with four workers and four clients, had the leader or
another killed and restarted after 1 or 10 s. In those four trials the slowest chat took 4.5 s, at a kill. In virtual time, an engine
without dispatchers does get chats. That gives the symptom, but we don't know that it was the cause.

**Cause.** An engine reports room as soon as it has loaded the model, and fronts did not ask whether it reaches any device.

**Fix.** Its report counts the layers that it lacks. A front passes over such an engine while another with room lacks none.

A chat that was already there still waited for the engine's links. So an engine that has lacked a layer for 5 s, while another lacked none, gives up
each chat that such an engine could hold. The front moves it as after a loss, to its mirror first.

**Later**, an independent test of the promises (model-run) cut a coordinator off from its devices, and found two gaps. A chat whose last token was sampled but not yet checked
was kept, and failed at its deadline: 7 of 33. It is now given up too. And while a deeper version waited for holders, every engine lacked a layer, so none counted as well: all 24 clients got stuck
at the stranded engine. Fronts and engines now go by who lacks fewer.

**Tests.** `tests/engine/test_restarted.py`.

**Cost.** One more field in the report, which older releases ignore and don't send. A turn that is passed on may have to be read again.
