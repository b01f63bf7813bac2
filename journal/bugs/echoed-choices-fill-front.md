# Echoed choices passed the front's limits on memory

**Found by** an independent test of the API (model-run).

**How it showed.** Twenty requests of one account, with `echo`, `n: 128` and a long prompt, took 4.2 GB of a front.

**Cause.** A request's weight left out the echoed text, so each reply of 102 MB counted as small, and was built at once.

**Fix.** Each choice's echo counts as the bytes that are sent, with their escapes, also in a replay. Such a reply is then
bounded, and made only as fast as it is read.

**Test.** `test_each_choices_echo_counts_with_its_escapes`.

**Cost.** Requests whose echoes pass the stated limits now get 400 or 429.
