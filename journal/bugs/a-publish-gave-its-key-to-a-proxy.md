# A publish gave its key to a proxy, and failed behind one

**Found by** an independent test of the clients (model-run), behind nginx, tinyproxy and a proxy of its own.

**How it showed.**

- With `https_proxy` set, each `CONNECT` had the admin key in plain text. [The fix that made a publish follow the proxy](publish-ignored-the-proxy.md) had brought that.
- Behind nginx, a publish ended with 502 as soon as any coordinator died.
- Through tinyproxy and without TLS, no file ever arrived. In one run the publish never gave up either.

**Cause.** The key was among the session's default headers, which aiohttp also sends to a proxy. Only a 503 was tried again. Tinyproxy closes each connection
unannounced, so a file went to a closed one after each manifest, and a streamed body can't be repeated. And every byte that was handed to aiohttp counted as progress.

**Fix.** The key goes with each upload alone. 500, 502 and 504 are tried again too. Through a proxy, each request has its own connection.
Bytes count as progress only beyond those of earlier tries from the same start. The two other sessions with a default key use no proxy.

**Tests.** The last two in `tests/cli/test_commands_behind_proxy.py`, and the last two in `tests/origin/test_publishing.py`.

**Cost.** Through a proxy, each file costs a connection. A server's lasting 500 is reported after 60 s.
