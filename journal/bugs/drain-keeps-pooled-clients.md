# A draining front kept its clients

**Found by** an independent test of clients (model-run).

**How it showed.** Behind a balancer, an OpenAI client got 503 for every call and retry while one front drained, though two others were ready.

**Cause.** The refusal left the connection alive, so the client's pool never dialled again.

**Fix.** A draining front closes each connection after its response.

**Test.** `test_a_draining_front_keeps_no_connection_alive`.

**Cost.** None.
