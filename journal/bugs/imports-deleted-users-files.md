# Imports deleted the user's files

**Found by** an independent test of models and imports (model-run).

**How it showed.** `shoal up --dir data --model my-finetune`, run from `data/models`, said "Shoal is up" and had deleted the
checkpoint. A second import into a running one's folder removed 21 of its 74 files, and the first still printed a version.

**Cause.** A folder was taken to be Shoal's own by its name alone. Nothing locked an import's folder, and the manifest was
written without a look at its files.

**Fix.** `shoal up` replaces a folder only if it has the stamp that `shoal up` writes, and nothing but a model's files.
Otherwise it takes the next free name. An import locks its folder, removes only what has its own kind of name, and checks the
files' sizes before it writes the manifest. The same mistake was in the first run of `shoal up`, which wrote over `admin.key`,
`cluster.json`, a deployment's `c0/` and a checkpoint in `model/`. Those are now refused.

A later test (model-run) gave it a folder that held a deployment's `c0/` without the authority's key. It rewrote `shoal.toml`, without
TLS and keys. A coordinator's certificate now tells such a folder too. A `c0/shoal.toml` that was written by hand, with no certificate
beside it, is still taken for that of a first run which was cut short.

**Tests.** The last four in `tests/model/test_import_runs.py`, and `tests/cli/test_up_folder.py`.

**Cost.** An import made by 0.1.0 has no stamp, so it can't be told from the user's own, and stays on the disk.
