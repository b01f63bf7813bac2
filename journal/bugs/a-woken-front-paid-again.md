# After a coordinator's pause, two attempts paid for the same tokens

Found by an independent test of clients' records (model-run).

**How it showed.** Four jobs ran at a coordinator that was paused for 9 s, and were streamed from another. They showed 2,092 tokens and cost 3,502.

**Cause.** The stream's attempt moved to the mirror, and the woken one went on at its old engine. An engine marks only the tokens that it has sent before, so both paid. A job's heir did the same until the woken front took the job back.

**Fix.** An attempt that ends tells the other fronts which tokens it pays for, and one that ends later leaves those out. One that leaves an engine's line pays for no prompt that another has paid for meanwhile.

**First try.** That alone failed after a pause of 45 s, with 736 tokens for 692: the woken front had lost its links, and the news with them. So its own news is told again after 5 s, and a retry that has ended gets back what both paid for.

**Tests.** `tests/front/ids/test_two_engines.py`.

**Cost.** Two more small messages to each front for each chat. A front remembers the payments of its last 10,000 retries. Both engines still compute the reply.

**What remains.** Both attempts pay if their fronts are still cut apart 5 s after the later one has ended. So do both for a prompt that they start without having heard of each other.
