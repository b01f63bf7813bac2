# A resumed or reused import kept the wrong theta

**Found by** an independent test of imports (model-run). An import that 0.3.0 had begun with the wrong `rope_theta` kept it when it was resumed. `shoal up` also reused a finished one.

**Cause.** Both went by the checkpoint's files, and not by what had been read from them.

**Fix.** Both compare the stored RoPE table with the one that the config gives now. Also, equal YaRN settings in both places of a config no longer count as two values if one says `type` and the other `rope_type`.

**Test.** `tests/model/test_import_runs.py`.

**With a Hugging Face name,** `shoal up` compares its import with the configs in the hub's cache, and imports again if all of them show it wrong. If that cache has none, it fetches the config.

**What is left.** With an empty cache and no network, nothing shows the true theta, and the import stays. Refusing to start would stop every right import that is used offline. `tests/open/test_imports.py` shows it.

**An independent reading (model-run)** agrees that nothing then shows the true theta, but not that no fix is possible. Refusing an earlier release's import until it has been checked once would trade the wrong answer for an outage. That was rejected, and not tried.
