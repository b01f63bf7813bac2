# The move to carriers dropped every holder

**Found by** a model-run tester of the dispatchers (`move_to_carriers_drops_every_holder`).

**How it showed.** When a crowd started the carriers, all four holders of a layer were made to dial again together, and chats stood still for 3 s.

**Cause.** Which slices can spare a holder was cached until the next ranking, and four devices were moved in one loop.

**Fix.** A holder's removal drops that cache. Three of the four then stayed, and the longest wait was 0.13 s.

**Test.** `tests/dispatch/test_carriers_strangers.py`.

**Cost.** The set is computed again after a holder leaves.
