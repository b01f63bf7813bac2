# Memory was shared, but given out by version

**Found by** an independent test of the engine (model-run), with `outgrown_reply_starves_after_publish` and `engine_crashes_when_wide_version_retires`.

**How it showed.** After a publish, a long reply stood for 61 s while hundreds of later prompts were answered. When a wide version retired, an engine died with "a step's rows must fit its cache".

**Causes.** The rules against starving for memory looked only at one version's queues. And an engine's limit could fall below what it had promised, so a page was refused to a pass that went ahead.

**Fix.** Of all versions' starving chats one is first, and other versions wait for it. A version whose running chats all lack a slice has no such claim. Promised pages are always given.
The budget stays as large as the largest accepted chat needs, while new chats are held to the new share. We did not fail the chats that no longer fit, as was first proposed, since they had been accepted.

**Cost.** Until those chats end, a coordinator's engines together may hold more than `kv_cache_gb`.

**Tests.** The first three of `tests/engine/test_shared_line.py`.
