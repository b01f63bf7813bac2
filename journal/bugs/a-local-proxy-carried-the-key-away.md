# A proxy on loopback carried the owner's key to another machine's cluster

**Found by** a model-run tester of 0.4.0. With `http_proxy` at the near end of an SSH tunnel, `shoal chat` found its own cluster's key, and sent it with the prompt to port 8600 of the far machine.

**Cause.** The key was found by a URL, and the request for that URL then followed the proxy. Only a proxy off loopback was known to have another loopback.

**Fix.** For as long as a process finds a key on this machine, it reaches loopback and that host without a proxy. That is in `local_key.ask_for`, so it holds for `shoal chat`, publishing and workers. Each asks before its first request.

**Faults of the first fix,** found by a model-run tester. It changed `no_proxy` for good, so a worker that lent through a local proxy never returned there once its owner had run `shoal up`. And a publish asked only after its first status.

**The option that lost** was never to send a loopback URL through any proxy, as browsers do. It is simpler, but a proxy is a documented way to reach a cluster on another machine's loopback.

**Test.** `test_a_proxy_on_loopback_gets_nothing_from_the_owners_commands`.
