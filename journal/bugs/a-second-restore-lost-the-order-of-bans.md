# After two restores, a ban had no effect

Found by a reading of the log of endings before its release, and shown on the real programs (model-run).

**How it showed.** A backup was restored while the clock was a day ahead, and a ban was lifted. The backup was then restored again under `store_uri`, from a new folder and with a right clock.
A new ban of that address got 200, and the list stayed empty. A newly rotated key stopped at the next `reinstate`.

**Cause.** Stamps rise with the store's `begun`. A restore raised that above the backup's and the folder's. It also let the folders of the store that it set aside follow, but ignored that store's `begun`. Their entries then outranked every later act, for good.

**Fix.** It rises above that one too.

**A ban that nobody lifted.** A steward takes a ban from before 0.4 for lifted if the log has it and the list does not. It read the list first. So if another folder brought such a ban in between, it logged a lift, which the next restore would apply. It now reads the list last. Only a test showed this one.

**Tests.** `test_a_restore_outranks_the_store_that_it_ousts_whatever_the_clocks_said`, and the one after it.
