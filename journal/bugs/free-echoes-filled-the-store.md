# Free echoes filled the store

Found by an independent test of the front (model-run).

**How it showed.** Requests with `echo`, `max_tokens` 0 and `n` 128 cost no tokens, and wrote 513 MB in 13 s.

**Cause.** A repeated echo was left out only of answers over 15 MiB. And only engines reported use, while a bare echo needs none.

**Fix.** Repeats are left out whenever they would double the record, in a form that earlier releases read too. A bare echo pays for its prompts.

**Test.** `test_a_free_echo_stores_no_more_than_was_sent` and `test_a_bare_echo_pays_for_its_prompt_once_and_is_replayed_whole`.

**Cost.** Such an answer takes two writes.
