# One key passed its limits, or held up the others

**Found by** independent tests of the API and of its clients (model-run).

**How it showed.** Sixteen prompts at once passed a limit on tokens 48 times over, and retries of requests that had hung up passed it too.
Five volunteers' identities filled a front's room for large replies. One account's 1 MiB prompts made every other long prompt wait 11 s.

**Cause.** The limit was checked before tokenizing and charged after the store's write, and a retry was never checked. Room was counted
by account. The tokenizer's threads had one queue for all.

**Fix.** `Quotas.reserve` checks and charges in one step. A retry that needs an engine is checked too, unless its request still runs
or was the last to be let in. Volunteers count as one for room. An account has only two prompts in the threads' queue.

**Tests.** `test_a_burst_overdraws_the_tokens_by_one_request`, `test_only_the_retry_of_the_request_that_overdrew_passes_the_limit`,
`test_volunteers_share_one_accounts_room` and `test_an_accounts_long_prompts_hold_up_anothers_for_only_one_turn`.

**Cost.** An overdrawn account's retries may wait. One volunteer can use up the others' room for large replies. A front may hold twice as many waiting prompts.
