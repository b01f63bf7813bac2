# An engine that was cut off kept its chats

**Found by** an independent test of the core (model-run).

**How it showed.** One of three coordinators could dial no other's engine or dispatcher, but reached the store. Its front stayed ready, and none of 14 chats there was served or sent elsewhere:
they waited until their deadline of up to 60 s, or got 429. If the others could still dial its engine, three of five chats at a healthy front did the same. Cut off from its devices too, it said `slice_uncovered` of a slice that was held.

**Causes.** An engine gives its chats up only once it hears a better engine, and this one heard none. Its front could not tell being cut off from having outlived the others,
so it let prompts and chats in line wait without end, and believed its own dispatcher.

**Fix.** A front hears all engines, so it now moves a chat that stands still at one which has reached less than another for 5 s. It believes such an engine's missing slice only if the leader names it too.

A front that reaches no other coordinator's engine reads their heartbeats. Until those show that no engine works there, it names no slice. If they go on for 5 s, or the store is silent for as long,
and its own engines have all lacked a layer for 5 s, it is stranded. Then `/readyz` fails, and new requests and chats that stand still get 503. That came 7 to 10 s after the cut.
With all workers killed and no cut, chats still wait, and all fronts stay ready.

**Tests.** `tests/front/engines/test_cut_off.py`.

**Cost.** Such a front scans the heartbeats twice a second.
A front that still reaches some other coordinator's engine is never stranded.

At first any lacking layer counted, so [fronts that could serve closed](a-rollout-stranded-working-fronts.md).
