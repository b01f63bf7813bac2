# A reply that was cut looked whole

**Found by** an independent test of the API and its clients (model-run).

**How it showed.** Behind nginx with a bare `proxy_pass`, a front's death ended a stream cleanly after 50 of 6,000 tokens, and OpenAI's
clients raised nothing. In `shoal.client`, an `OSError` from `on_text` lost a word from a reply that then succeeded, and `shoal chat | head` hung.

**Cause.** nginx speaks HTTP/1.0 to the front, where closing the connection ends the body, and a dying process closes it as a
healthy one does. The client called `on_text` inside the block that takes network errors for the coordinator's failure.

**Fix.** Such a response sets `SO_LINGER` to zero until its last byte is with the kernel, so any earlier close is a reset.
That was not enough under TLS, where nginx 1.22 takes a reset for a clean end. So there, a request that looks like its own gets chunks,
which HTTP/1.0 lacks and nginx reads. An independent test of the clients (model-run) found settings under which nginx's requests look otherwise, so every stream now gets them.
The client carries its callbacks' errors past its own handlers. It also raises if a retry ends short of the text that it has.

**Tests.** `test_a_stream_that_is_cut_resets_its_http_1_0_connection`, `test_a_proxy_that_speaks_http_1_0_over_tls_is_sent_chunks`
and `test_our_client_raises_what_its_caller_does`.

**Cost.** A strict HTTP/1.0 client under TLS sees the chunks' sizes between a stream's events.
