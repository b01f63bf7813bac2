# A store that went back waits for the folders

**The problem.** A forced store served as soon as one coordinator had met it. If that one had been cut off when a file was deleted, the file was served until another returned. So was a revoked key, after `shoal store reinstate --all`. A test showed both.

**Nobody can know.** To the survivor, "I was cut off, and then both others died" looks just like "both others died". So it can only withhold, or guess.

**The design.** The record `endings/awaited` names each coordinator in the store's state, or in a returning folder's, that has not met the store. While it names any, files and jobs get 503.
`reinstate --all` is noted, and carried out by the steward that ends the wait. So the manual's steps work in their old order, and end as before.
Until the first steward has written the record, readers work it out from the state. That also closes the time in which a running front served a forced store before its own steward had met it.

**A wrong guess.** I took the state to stay as it was until a steward had met the store. But a leader does not wait for that, and drops all who are not up yet. So it writes the record first. I found that by reading, and a test then showed it.

**Options.**

| Option | Verdict |
| --- | --- |
| Confirm an act only once all folders have it | One dead coordinator would stop every delete and revocation |
| Delete what is in doubt | It loses good files |
| Wait for a fixed time | It only moves the hole |
| Have `reinstate --all` refuse | Every restore's script runs it before the coordinators start |
| Wait only while two copies are unheard, since [each act has two](bugs/a-delete-was-confirmed-with-one-copy.md) | Built first, so that one dead machine needed no command. But an old copy of a folder counted as heard, and a snapshot from during the survivor's cut can't be told from the latest |
| Withhold only what is dated before the rollback | Built first too. A restore with a slow clock then served deleted files |
| Let `force-start` stand for "they are gone" | It is about `store` folders. Their machines often return with the rest intact |
| Pause jobs during the wait | Good ones would miss their deadlines. So a cancelled one may run on, but is not shown |

**Cost.** If any coordinator stays away, `--all`, files and jobs wait for one more command, and so does the chat page, whose replies are jobs. A front that is asked for files or jobs reads the identity once a second, and in a store that has ever gone back, this record too.

**What is left.** Bans are not withheld, since that would shut out every device.
The rest [has no fix](admitted.md#no-fix-is-possible).

**Tests.** `tests/store/endings/test_awaited.py`, and `test_what_a_folder_that_is_away_may_have_deleted_is_withheld`.
