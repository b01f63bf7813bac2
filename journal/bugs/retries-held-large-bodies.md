# Retries under one id filled a front with parsed bodies

Found by an independent test of the front (model-run).

**How it showed.** A key with one chat sent one request 60 times, with 1 MB of empty lists in `metadata`. The front grew to 3 GiB, and another account's deadlines were missed.

**Cause.** Further attempts at an open id were not limited, and only their tokens were weighed.

**Fix.** A body is weighed by its size and brackets before it is parsed, and counts towards its account's memory. An id may have 64 open attempts.
That bounded the memory, but another account's chat still ended 2 s late, since each such body held the loop for 0.26 s of CPU. Its depth is now read from its bytes, and the front rests between such bodies.

**Test.** `test_further_attempts_count_their_parsed_bodies` and `test_one_id_has_a_bounded_number_of_open_attempts`.

**Cost.** A retry beyond those limits gets 429 until an earlier attempt has ended.
