# A repair revived a volunteer's key that the operator had ended

**Found by** a model-run tester, with `repair_revives_ended_volunteer_key`.

**How it showed.** After `shoal keys volunteers --off` and new terms, the volunteer's damaged account was repaired from an older backup and reinstated. Its old key got 200.

**Cause.** The end of the terms is one entry for all keys. Repeating it did nothing if the store's record of the last end had its stamp, which assumed that all accounts were as new as that record.

**Fix.** Whenever the log is repeated, and before `reinstate`, every volunteer's key whose `since` is below the last end is ended. New terms use the same function, so its copy in the front is gone. Ends from before 0.4 are left out, since keys of that time have no `since`.

**Test.** `test_a_volunteers_record_from_before_the_end_of_the_terms_has_no_key` in `tests/store/endings/test_accounts.py`.

**Cost.** A steward reads all volunteers' accounts once when it meets a restored store, if the terms were ever ended.
