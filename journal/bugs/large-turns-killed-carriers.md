# A turn's messages killed a carrier

**Found by** a model-run tester of the dispatchers (`large_device_kills_carriers_for_ever`, `strangers_messages_kill_carrier`).

**How it showed.** After a restart, one honest device with 279 MB of check keys killed every carrier that it dialled. A stranger killed one by finishing 3,012 messages together.

**Cause.** All of a turn's messages on a link were one frame, and a reader refuses a frame of over 256 MiB. Any link between processes could do this.

**Fix.** Messages that weigh over 32 MiB together get a frame each. A single one that no reader would take is handled at its sender, like one that can't be encoded.

That alone would have left two more limits in a larger device's way, by reading. A link ends with 512 MiB unsent, and a carrier is killed if its ping lies for 3 s behind the keys.
So keys are encoded only as the pipe drains, and a carrier gives a sign of life for each slice's.

**Tests.** `tests/wire/test_peers.py` and `tests/dispatch/test_carriers_strangers.py`.

**Cost.** A call and a comparison for each frame. A turn of over 32 MiB is encoded twice.
The stranger's burst still takes the carrier's time: on crowded cores a chat once waited 4.3 s.
