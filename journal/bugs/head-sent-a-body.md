# A HEAD sent a file's bytes

**Found by** an independent test of jobs (model-run).

**How it showed.** After `HEAD /v1/files/ID/content`, the next request on the connection read the file as its answer. Behind
a proxy that shares connections, that could be another account's request.

**Cause.** aiohttp gives every GET route a HEAD, and drops the body only of a response that is returned whole. Four handlers
stream theirs: a file, a background response's events, the list of devices, and a slice from the slice store.

**Fix.** `front/head.py` stops any handler of a HEAD when it is about to send its headers, and answers with those alone. The
relay takes no HEAD. Dropping the writes instead was considered: a HEAD would then still read 200 MiB from the store, with no
reader to slow it, and events are written straight to the socket anyway. The origin's routes use aiohttp's `FileResponse`,
which does it right.

**Test.** `tests/front/test_every_route.py` sends HEAD to every route in the router, with a user's and the operator's key. The
next answer on the connection must be its own, and no account, job or term may have changed.
