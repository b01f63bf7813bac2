# A slice's download held up a drain

Found by an independent test of this round's fixes (model-run).

**How it showed.** With no reply open, one slow download without a key kept a coordinator draining, and so refusing chats.

**Cause.** The [fix for whole replies](a-drain-cut-a-whole-reply.md) waited for every connection.

**Fix.** It waits only for those that have carried an account's reply, job or file.

**Test.** `test_a_drain_waits_for_no_connection_without_a_reply`.

**Cost.** None.
