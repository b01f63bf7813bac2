# A version could retire while its restarted engine loaded it

**Found by** reading the code (model-run).

**How it showed.** It was not seen on a running system. It needs a trunk that takes over 8 s to load, during a publish.

**Cause.** The restarted engine reported no chats, so the version looked idle while its chats waited at the front.

**Fix.** The steward keeps the versions that an engine ran as busy until it has loaded them again.

**Test.** `tests/steward/test_heartbeat.py`.

**Cost.** A version that an engine can no longer load drains only once it is repaired, or that coordinator restarts.
