# After a broken-off restore, the next start founded an empty store

**Found by.** an independent test of the store (model-run), of code that was never released.

**How it showed.** On a new disk, a restore was killed and the coordinator started. It served an empty store, with no error. Three members did the same after `set-aside` and `serve --bootstrap`.

**Cause.** A folder with no trace of a store counts as a first start. An SQLite restore used to leave its claim in the store's own file, but now fills a draft. Members had the same gap until the claim was written, and a `bootstrap` file outlived the restore.

**Fix.** `restore` and `set-aside` first write `restore-begun` in the folder, and withdraw any leave to found. The draft is no such trace, since a restore that fails for want of room deletes it.

**Failed try.** The note was first written after the backup had been verified. A second test (model-run) stopped the restore before that.

**Cost.** Whoever gives up a restore on a new disk needs `--bootstrap` for an empty store.

**Tests.** `tests/store/test_undoing.py`, which kills the restore at every step.
