# A retry waited for a prompt that it did not need

**Found by** a reading of the front (model-run).

**How it showed.** While 200 schemas of its account waited to compile, a retry whose answer was stored got 504 at its deadline of 4 s. It now gets the answer in 0.5 s.
With scripted engines only: a retry that was being prepared did not count as a use of its version, which could so retire under it.

**Cause.** Every request was prepared as a new one before its id was looked at, and a version was in use only from the reply's start.

**Fix.** A request with an id that is not prepared within 0.5 s has that looked up meanwhile, and goes on as a retry if it is bound. A retry keeps its version in use while it is prepared for that.

**Tests.** `tests/front/ids/test_slow_retries.py`.

**Cost.** One read of the store for such a request. If it is a retry that has to run, it joins the line for tokenizing anew.
