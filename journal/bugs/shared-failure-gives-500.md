# A request that waited for the store got 500

**Found by** the black-box check, once, before release.

**How it showed.** While the store was away, a request got 500 `internal`, from a `RuntimeError` in the look-up of its key.

**Cause.** Requests with one key share a look-up, and so its failure, whose traceback holds the frames of them all. One that gave up
while it slept in the handler had that failure as its context. Clearing the refusal's frames then closed the others' coroutines.

**Fix.** The sleep comes after the handler, so the shared failure is no part of the refusal.

A test of the front's fixes (model-run) met the same in a scripted front, where requests shared a schema whose parsers were lost. Each now gets its own 503.

**Test.** `tests/front/requests/test_shared_failures.py`.

**Cost.** None.
