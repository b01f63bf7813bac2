# The join page's total lagged after a reload

**Found by** a model-run tester of 0.4.0, in Chromium.

**Cause.** Work that the old page had answered reached the ledger after the new page had asked. The new one had no count of it, and asked again only after a minute.

**Fix.** A page that was reloaded while it lent asks again 2, 4, 8, 16 and 32 s after it has connected. Handing the old page's counts over would not do for a tab that was killed, and might count work twice.

**Cost.** Five requests for each reload.

**Test.** `test_after_a_reload_the_total_soon_has_what_the_last_page_left_unsettled`.
