# Reinstating many accounts held up the last coordinator to start

**Found by** a model-run tester that kept a record of clients' requests.

**How it showed.** After a restore and `reinstate --all`, the last coordinator served nothing for 60 to 90 ms for each account, and keys got 401 meanwhile.

**Cause.** Its steward ends the wait for folders, and read and wrote each account in turn before it did anything else. A forced start suspended keys in the same way, and new terms ended volunteers' keys so.

**Fix.** All three change 200 accounts at a time, so those share the store's rounds. With 1,500 accounts, the last key then worked 7 s after that coordinator's start, in one run on crowded cores.

**Test.** `test_many_accounts_are_suspended_and_reinstated_in_few_rounds_of_the_store` in `tests/store/endings/test_accounts.py`.
