# A resumed or reused import kept the wrong theta

**Found by** an independent test of imports (model-run). An import that 0.3.0 had begun with the wrong `rope_theta` kept it when it was resumed. `shoal up` also reused a finished one.

**Cause.** Both went by the checkpoint's files, and not by what had been read from them.

**Fix.** Both compare the stored RoPE table with the one that the config gives now. Also, equal YaRN settings in both places of a config no longer count as two values if one says `type` and the other `rope_type`.

**Test.** `tests/model/test_import_runs.py`.

**With a Hugging Face name,** `shoal up` compares its import with the configs in the hub's cache, and imports again if all of them show it wrong. If that cache has none, it fetches the config.

**What that left.** With an empty cache and no network, nothing shows the true theta, and the import stayed. Refusing to start seemed worse, since it would stop every right import that is used offline.
That weighed an outage against a wrong answer the wrong way round. And only theta was checked: an import that 0.3.0 had made [without its stop token](an-import-dropped-settings.md) was reused even online.

## The fix of the whole kind

An import now has a file with its importer's revision. The file is outside the manifest, so no version's hash changes.
One without the present revision is compared with its checkpoint once: the architecture, the RoPE table, the tokenizer, the template, the stop tokens, the default length and the sampling defaults. If all agree it gets the file, and otherwise it is made again.
A plain `shoal up`, which resumes its last model, does the same. Offline it stops, and offers `--model FOLDER`.

| Option | Why not |
| --- | --- |
| Import every old one again | It downloads the weights, and changes the version of a right import that 0.2 made without rounding |
| Compare with the hub's cache, as before | A part of a checkpoint in that cache is what lost the stop token. Only the hub's list of files shows that one is missing |
| Compare only with the hub's latest commit | A name would move to a later commit unasked. So each commit that the cache knows of is tried too |

**Tests.** `tests/model/test_old_imports.py`. Six kinds of misread setting and the offline case failed without the fix.

**Cost.** One start after the upgrade needs the hub, for the small files. An unfinished import of an earlier importer begins again, since the revision is now part of its recipe, and the check of theta at a resume is gone.
Weights were not compared [until 0.4.1](an-old-import-kept-wrong-weights.md).
