# A rolling upgrade gave wrong replies, false errors and hangs

**Found by** an independent test of upgrades (model-run).

**How it showed.** Beside 0.1.0, 17 of 20 replies ignored `logit_bias`, `top_k`, a penalty or a schema, with status 200, and a third
of plain chats hung. Beside `e50028a`, every unchanged retry at an old front got 409, and half of all requests with tools got a final 400.

**Cause.** Nothing said which release an engine ran, so any front gave any chat to any engine. And every id was bound under the
newest revision, which is part of its hash, even if its reply had not changed.

**Fix.**

- `lowest_revision` in `model/text/request.py` says since when a request has had its present answer. Its id is bound under that.
  Revision 2 covers tools, calls and their outputs, schemas and continued messages.
- An engine's `Load` has its revision. For older releases it shows in the report's length. A front gives a chat, its takeover and its
  mirror only to engines that know its revision, and an engine refuses an older front's grammars.
- An old front ends the retry of a later revision for good, with 409 or 410, and no record makes it say 503. So while old fronts and
  engines serve, a new front binds no client's id under a later revision: it says 503, and the old ones take the request.
  A request without an id is served at once. Fronts of different revisions don't adopt each other's abandoned replies.
- The retry of an old id whose answer has changed gets 503 while its release serves, and only then 410.
- 0.1.0's engines and dispatchers can't read the later ones'. Beside it, later fronts say 503 and later engines take no chats.

**Considered and dropped.** Binding revision 2 at once serves more requests, but a reply that breaks off is then lost at an old front.

Counting an old release as gone once none of its engines answered gave false 409s and 410s whenever its last engine restarted.
So it counts until it has left the map, or has come back upgraded.

**What an old front still does.** A later test (model-run) sent an id with `typical_p: 1`, which 0.2.0 refuses and 0.2.1 passes over. A new front answered it, and an old one gave its retry 400.
No new code can change that, since the old front refuses the body before it reads any record. A 503 at the new front would only make the request fail at both. No client that worked before the upgrade sends such a body.

**Tests.** `tests/front/engines/test_upgrades.py`, `tests/front/ids/test_revisions.py` and `tests/engine/test_releases.py`.

The scripts that showed the two bugs beside 0.1.0 waited for `/readyz`, which now rightly fails there. Copies that also accept that
answer gave 503 for all 44 chats at the upgraded front, and 200 for all 40 at the old ones.

Three coordinators of `faaec0d`, and then of `e50028a`, were upgraded in turn under six clients, with engines killed at each stage. Clients sent
seven kinds of request, hung up twice on most, and retried at every front. No id got a second answer. In each run two ids got 410: the last old
coordinator had begun their changed replies, and stopped before they came back. Only the old code could have finished those.

**Cost.** `Start`, `Load` and the fronts' news gain a field, which older releases ignore. During an upgrade, changed requests with an id
are served only by the old coordinators, and by none while the last of those drains and restarts. An old front whose engines are all upgraded
answers them with 429, since it has no 503 for that, and its replies that are under way wait until their deadline.
There is no rolling upgrade from 0.1.0: with two of three coordinators upgraded, the last one's own chats hang, which is its code's doing.
