# A worker that had changed its fleet never claimed some receipts

**Found by** a model-run tester of 0.4.0. 296 calls, worth about 20,000 credits, stayed unpaid until the worker was moved back by hand.

**Cause.** A receipt without a result needs its slice again. A worker asks its present fleet's fronts, and those had only their own model's.

**Fix.** A front that lacks a slice redirects to another fleet's, and notes in the URL which fleets have been asked. The last gives 404.
Having the worker ask other fleets would have left out tabs, and the workers of 0.4.0.

**A fault of the first fix,** found by a model-run tester: the order was fixed, so one fleet that devices can't reach ended every search, and two fleets behind one URL made a loop. The order is now random, and a fleet counts as asked once it is named.

**Limit.** aiohttp follows ten redirects, so a worker searches at most ten fleets in one try.

**Tests.** `tests/front/fleets/test_slices_elsewhere.py`.
