# A 429 at a chat's turn used up its id, and could be charged

**Found by** a model-run tester, on a busy fleet. It came with [the second judgement at a chat's turn](../admission-by-outcome.md), so 0.4.0 does not have it. **The charge is fixed, and the id is open.**

A long prompt waited in an engine's line, and then got 429. Other content under its id got 409, and after a publish its own retry got 410. A request with two prompts paid 200 tokens for its 429.

**Cause.** A front binds the id, and starts the other choices, once an engine has put the first in line. Only the first has a deadline at the engine, so the others ran while it was refused.

**Fix of the charge.** The other choices start once the first is let in, if it can still be refused. **Cost:** on a busy fleet, a request's further prompts join the line later.

**The id.** No answer is wrong, and the same request can be sent again while its version serves. Each of these was thought through, and none was built:

| Option | Why not |
| --- | --- |
| Bind a whole reply when it starts | Every request in line would then fail if the store is away at its turn. A retry finds its place in line through the record, too |
| Delete the record after the 429 | Another attempt may have shown the reply, and the id could then get a second answer |
| Don't judge a bound request again | It would waste the fleet's work and end with a late 504, as under 0.4.0 |
| Bind in two steps, of which the first may be replaced | It would keep every promise. But records are now written once and cached on that ground, so it needs a new proof of one answer for each id |

**Tests.** `tests/front/requests/test_late_refusals.py`, and `tests/open/test_late_refusals.py`, which is expected to fail.
