# One POST made a job in two fleets

**Found by** a model-run tester, in 0.4.0.

**How it showed.** After a pause of MongoDB, 149 POSTs all got 200, and paid 9,237 tokens for 8,159.

**Cause.** A write that had timed out still landed. The next fleet drew another id, and made a second job.

**Fix.** The first front draws the id, and passes it on. The second fleet then meets the same record. Refusing to try another fleet would also have done, but would have cost those requests their 200.

**Test.** The one with `stored_and_refused` in `tests/front/fleets/test_decisions.py`. The tester's script then paid 8,056 tokens for 8,056.
