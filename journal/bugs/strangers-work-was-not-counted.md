# A stranger stopped all chats, or filled a process

**Found by** independent tests of the front, of dispatch and of earlier reports' leads (model-run).

**How it showed.** Each took one address and no valid key.

- 3 MB a second of `Forwarded: ,,,,` took a front's whole core, and every chat failed.
- Heartbeats in 1,024 fragments, or behind 100 WebSocket pings, did the same to a dispatcher, within all its limits.
- 400 connections with an unfinished claim or frame took a dispatcher from 79 to 3,933 MB.
- A revoked key with a bad deadline got 400, and its connection then counted for no address. 800 of those held 1.5 GiB of headers.

**Cause.** The limits counted whole messages and requests, and these costs came before or between them. The port freed a
connection for any key with a good seal, and took that back only after a 401.

**Fix.**

- Forwarding headers are read only from a trusted proxy, and only their last 16 hops anywhere.
- A ping, a pong or a fragment under 1 KiB costs a quarter of a point. Larger fragments are free, because browsers make
  those, and the price of a message's size covers them.
- Read buffers, fragments and parts count towards 256 MiB for a whole dispatcher (`dispatch/devices/hoard.py`). A limit for
  each address was left out on purpose: any that is small enough would drop the honest phones of a carrier's NAT while memory is
  plentiful. picows says nothing of a frame before its end, and never shrinks its buffer, so the buffer's growth is watched. An
  honest device's buffer grows with its results, so 32 times its largest call is not counted.
- A connection stays free of its address only if a route really accepted its key. Even then it may hold only 64 KiB of
  unfinished headers, whether it sends them after a request or along with one.

**Tests.** `tests/dispatch/test_sockets_of_strangers.py`, and the last tests of `tests/ingress/test_strangers.py`,
`tests/ingress/test_forwarding.py` and `tests/front/test_every_route.py`.

**Cost.** A dispatcher runs one small Python function for each read of a device's socket; that was not timed. A herd whose
unfinished claims pass 256 MiB loses some connections, and claims again. A chain of over 16 trusted proxies no longer works.

**Missed at first,** and found by an independent test of the fix (model-run): a request with a revoked key that failed before the
key was checked was neither charged nor paced, and a flood of them slowed chats a hundredfold. It now costs what a 401 does.
The first form of that also charged for 429 and 503, which would have held up an honest herd at a front that stops.
And a revoked key's finished headers counted for nobody while its connection stayed open. They now count for its address.
The last two tests of `tests/ingress/test_strangers.py` show both.
