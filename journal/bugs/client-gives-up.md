# Our client gave up on slow uploads and proxies

**Found by** an independent test of the API and its clients (model-run).

**How it showed.** A body that took over 6 s to send never arrived. A proxy's 504 ended the failover. `shoal chat -v` said nothing for minutes after a 429.

**Cause.** One timeout of 6 s covered the upload. Every 504 counted as the deadline. An attempt's error was shown only when the next began.

**Fix.** Once as many attempts have had no status as there are fronts, a body over 16 KiB gets 30 s more. Progress can't be used, since the
kernel takes such a body at once. A 504 is final only with Shoal's error in it. A 429 or 503 is shown when it comes.

**Tests.** `test_our_client_gives_a_large_body_time_to_arrive`, `test_our_client_goes_on_after_a_proxys_504` and `test_chat_says_why_it_waits_out_a_refusal`.

**Cost.** A slow uplink still loses one round of 6 s for each front. After that, a frozen front holds a large request for 36 s.
