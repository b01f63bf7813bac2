# Our clients showed part of a reply as the whole

**Found by** an independent test of clients (model-run).

**How it showed.** `shoal.client` dropped a reply's calls, and reported success. After a reload, the dashboard showed a broken reply as finished.

**Cause.** The client read only text. The dashboard kept only each message's role and content.

**Fix.** The client raises when a call comes, as it does for a second choice. The dashboard keeps a mark on a reply that was cut.

**Tests.** `test_our_client_does_not_pass_a_reply_without_its_calls_as_whole` and `test_a_reply_that_was_cut_says_so_after_a_reload`.

**Cost.** None.
