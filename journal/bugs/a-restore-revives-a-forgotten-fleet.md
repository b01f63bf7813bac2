# A restore brings back a forgotten fleet (open)

**Found by** a model-run tester, with `restore_revives_forgotten_fleet`.

**How it shows.** `main` was forgotten after the backup. After the restore it is listed as away and owns the default model, so requests without a listed model get 503 until it is forgotten again.

**Cause.** A restore adds the later cards that its folder knows, and drops none.

**Weighed by reading, and not built.**

| Fix | What stands in its way |
| --- | --- |
| Drop the cards that the folder's state lacks | A state's serial ignores its list of fleets, so that list may be older than the backup. A live fleet would then count as forgotten, and its waiting jobs could fail for good |
| Put the delete in the log of endings | A forgotten fleet may return, and nothing in a card tells that one from the backup's |

Left to try: an entry in the log that names the fleet's last epoch, and deletes only cards up to that.

**Test.** `tests/open/test_store.py`.
