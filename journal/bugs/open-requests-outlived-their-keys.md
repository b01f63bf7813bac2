# Open requests outlived their keys

**Found by** independent tests of the front and of earlier reports' leads (model-run).

**How it showed.**

- A thief held the last request of a publish open. 90 s after `shoal rotate admin-key` he ended its body, and his model
  answered all chats. At the front, the same made an account and undid a revocation.
- A key parked 200 requests at `/v1/responses` with headers only. A prompt that it sent 66 s after its revocation was answered.
- A banned address got a volunteer's key 20 s after its ban.
- While the store stalled, a request joined a look-up of its key that had begun before the revocation, 9 s earlier.

**Cause.** Every route checked the key when the headers came, and the client chose how long the rest took. The commit's body had
no time limit, nor had the line for reading bodies. The cache let a caller join a running read however old it was.

**Fix.** `http.authorize` checks a key and leaves the check on the request. `read_body` repeats it whenever it had to wait, so
a new route with a body can't forget it. Replies repeat it after the front's line, and uploads before each part and before their
head. The origin checks the present key after each body, and once more just before a commit's writes, since loading the model
between them can take minutes. A volunteer's bans and terms are read after all waits. The line of bodies has a length and a
time, and keys and terms use a cache whose old reads nobody joins. The other caches still share slow reads, or a slow scan
would be started over and over.

**Test.** `tests/front/test_every_route.py` takes the routes from the router, and ends each one's key while the body is held
open. It fails for a new route that it has no body for. `tests/origin/test_replaced_key.py` does the same at the origin.

**Cost.** One more look at the cache for each reply. A request that has waited over 5 s may cost one more read of the store, and
gets 503 if the store is away then.

**Missed at first,** and found by an independent test of the fix (model-run): a replaced admin key could drip a file's body, and
so block the operator's publish of that file. The origin now checks the key at each chunk.
