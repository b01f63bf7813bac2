# New terms for volunteers kept `reinstate --all` from their accounts

**Found by** a reading of the code (model-run), and shown with a real front and the real commands for keys.

**How it showed.** After a restore, the terms were ended and set anew. `reinstate --all` then left the volunteers' accounts suspended, so each got 403 when it asked for a key.

**Cause.** New terms rewrite those accounts through a type that lacked `suspended_in`, the name of the restore that suspended them.

**Fix.** They keep the fields that they don't know. The other writers of an account end its suspension on purpose.

**Tests.** `test_new_terms_leave_a_suspended_volunteer_among_those_that_all_reinstates` in `tests/front/accounts/test_volunteer_keys.py`.

**Cost.** None.
