# Retries counted as more chats

Found by an independent test of the front (model-run).

**How it showed.** With `n` = 9 and one open retry, an account of 16 chats got 429. So did one of 300, with 250 requests that were retried at another front.

**Cause.** Each attempt counted its own choices. And the list of requests that are open at several fronts had one name in the shared counts, which holds 32 values.

**Fix.** A request counts the choices of its widest attempt. Each entry of the list has a name of its own.

**Test.** `test_the_choices_of_a_request_count_once_for_all_its_attempts` and `test_hundreds_of_retries_at_another_front_count_as_no_chats`.

**Cost.** None.
