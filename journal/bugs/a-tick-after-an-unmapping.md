# A front could end just after an engine left the map

**Found by** a reading of the front (model-run).

**How it showed.** With scripted engines only. A chat's engine and its mirror left the map together, and the front's next tick raised, which ends its process.

**Cause.** An engine's streams move a few turns of the loop after it has left the map. A tick in between looked for a mirror beside an engine that was in no list.

**Fix.** A chat whose engine is not reached gets no new mirror.

**Test.** `test_a_tick_may_come_just_after_a_chats_engine_and_its_mirror_have_left_the_map`.

**Cost.** None.
