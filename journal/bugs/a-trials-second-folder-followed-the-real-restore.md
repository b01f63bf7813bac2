# A trial's second folder deleted live files after the real restore

**Found by** an independent test of the operator's tools (model-run), with `trial_folder_deletes_from_real_restore`.

**How it showed.** A real restore took a trial's place at `store_uri`. The operator had emptied only the folder that [the restore refused](a-real-restore-took-a-trials-folder.md). The other coordinator started, and repeated the trial's deletes and bans in the live store.

**Cause.** A restore names the store that it sets aside as its predecessor, so that store's folders follow it. It did so for a trial too.

**Fix.** It does not name a trial that it sets aside. That trial's folders are refused, and their log says to empty them.

**A failed try.** We first dropped every trial from a real store's past. An existing test showed that this also shut out the folders of a trial whose own backup is restored, which is how the manual of 0.3.0 keeps what a trial holds.

**Test.** `test_no_folder_of_a_trial_follows_the_real_restore_that_takes_its_place` in `tests/store/test_undoing.py`.

**Cost.** None.
