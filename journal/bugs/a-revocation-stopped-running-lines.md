# A revocation stopped a batch's running lines

Found by an independent test of accounts (model-run).

**How it showed.** Three lines were cut at about 600 of 800 tokens, charged, and listed as never run.

**Cause.** The next waiting line's 401 was raised inside the group of running lines, which cancelled them.

**Fix.** The batch starts no more lines, lets those end, and then fails the rest.

**Test.** `test_a_batchs_running_lines_outlive_its_key_though_others_wait`.

**Cost.** None.
