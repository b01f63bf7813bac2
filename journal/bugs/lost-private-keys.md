# A device's private key was lost

**Found by** an independent test of workers and the join page (model-run). The missing syncs were found by reading.

**How it showed.** Of two workers started together on a new folder, the one that ran could have a key that was in no file. `shoal identity export`
and `import` overwrote the key that held an id from 0.1. After a browser erased its data, an open page lent under a new key, and showed and exported the old one.

**Cause.** The look at the folder and the writing of a key were under no lock. The two commands compared ids, and one id from 0.1 can have
several keys. The page read the key from storage again at each start. No folder was synced after a rename, and `write_whole` synced nothing.

**Fix.** A lock is held from the look to the writing. The commands compare keys too. A page lends under the identity that it shows, and stores it
again if storage has none. If another tab has made a new one meanwhile, each keeps its own, and the first asks for an export. Both writers in
`durable.py` sync the file and its folder.

**Tests.** `tests/worker/test_command.py`, and `test_a_tab_whose_data_was_erased_lends_under_the_identity_that_it_shows` in `tests/browser/test_join_page.py`.
No power was really cut: a test checks which files are synced.

**What the first fix missed.** An independent test of it (model-run) followed the page's advice: it exported the erased identity, and imported the file in the same tab.
The page compared the file only with the identity that it showed, so it stored nothing and took its warning away. It now compares with the stored one too, and
warns for as long as the two differ. The test is `test_an_erased_identity_can_be_imported_in_the_tab_that_still_shows_it`.

**Cost.** One or two more syncs for each file that is written. A key that is erased while no page is open, or before an idle page is closed, is still lost unless it was exported.
