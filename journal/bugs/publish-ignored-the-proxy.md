# A publish ignored the proxy, and a proxy's password was sent in Latin-1

**Found by** an independent test of the clients (model-run), behind Squid.

**How it showed.** `shoal model publish` could not connect where all other commands could. A proxy's password with a letter outside ASCII got 407.

**Cause.** The publisher has its own session, which was given no proxy. And aiohttp encodes a login in Latin-1, while the worker's tunnel used UTF-8.

**Fix.** The command passes the publisher its proxy. A login is sent as the bytes that the environment has, on both paths.

**Tests.** `test_a_publish_follows_the_proxy` in `tests/cli/test_commands_behind_proxy.py`, and the passwords with a `€` in `tests/cli/test_secrets_unsaid.py` and `tests/worker/test_tunnel.py`.

**Cost.** A model goes through the proxy, unless `no_proxy` lists the cluster. A proxy that wants Latin-1 needs such a letter written as its byte, such as `%FC`.

A later test read that `no_proxy` did not match a URL with a login. The login is now left out of that comparison (`test_the_proxy_follows_the_environment`).
