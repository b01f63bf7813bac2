# Through Squid, a worker never reached a cluster without TLS

**Found by** an independent test of the clients (model-run).

**How it showed.** Squid answered each dial with 501, though it allowed tunnels to every port.

**Cause.** For `ws://`, aiohttp sends the proxy the upgrade itself. RFC 6455 asks for a tunnel.

**Fix.** When a proxy refuses the upgrade, the worker asks it for a tunnel. The upgrade still goes first, since some proxies pass it on and allow no tunnel to that port.

**Tests.** `tests/worker/test_tunnel.py`.

**Cost.** One refused request for each dial. A proxy that is itself reached by `https://` is asked for no tunnel.
