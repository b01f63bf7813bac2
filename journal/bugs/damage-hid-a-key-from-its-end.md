# A repair revived a volunteer's key that damage had hidden

**Found by** a search for [the stale twin's mistake](a-stale-twin-lost-credit.md) elsewhere (model-run).

**How it showed.** A volunteer's account was damaged. The operator ended the terms, and set new ones. After a repair the old key worked again, in both stores.

**Cause.** New terms end every volunteer's key, but pass over an account that can't be read. They counted on its repair to repeat the log of endings. A repair does that only for a lost account. If only the key or the index was damaged, or the backup has the very record, it keeps the account as it was.

**Fix.** A repair ends the key of each volunteer's account that damage may have hidden, if it is from before the last end of the terms. `Damage.may_have_hidden` decides that, for twins too.

**Not taken.** Repeating the whole log after every such repair. That takes a new identity, which makes earlier backups less useful, and in MongoDB waits for every folder.

**Test.** `test_a_volunteers_key_ends_with_the_terms_although_damage_hid_its_account_then` in `tests/repair/test_kinds.py`. All four cases failed without the fix.
