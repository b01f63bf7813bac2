# One request's refusal hung another

**Found by** a run of 0.2.0 and this release side by side under faults (model-run).

**How it showed.** While the store was away, 2 of 200 requests with one key hung until their deadline, and then got 500. With a key each, all got 503 after 5 s.

**Cause.** To free a refused body, the front cleared the frames of the refusal's tracebacks. Requests that share a read also share its exception,
whose traceback has the frames of them all. Python 3.11 closes a waiting coroutine whose frame is cleared, and so nothing woke its request.

**Fix.** The front drops the tracebacks, and leaves the frames alone.

**Test.** `tests/front/requests/test_refusals.py`.

**Cost.** None.
