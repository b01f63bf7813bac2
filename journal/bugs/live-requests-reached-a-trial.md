# Live requests reached a trial

**Found by** a model-run tester, in 0.4.0.

**How it showed.** A trial ran at the address of a stopped fleet. An id got a second answer there, and a job that had got 200 was then 404.

**Cause.** The forwarding seal came from the secret alone, and named only the sender.

**Fix.** The seal covers the fleet that is meant, and whether that is in a trial. Any other front refuses with 503, on every route. That also holds for a coordinator that has changed its fleet.

**Test.** The one with `whoever_else_listens` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** The trial's steward still answers a live one's ping, so such a request costs a wasted trip.
