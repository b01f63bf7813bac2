# Short prompts starved a long one at the trunk

**Found by** a model-run tester, in 0.4.0. 0.3.1 had it too.

**How it showed.** While the engine's own processor was the limit, a prompt of 1,000 tokens got 504 after 40 s. Meanwhile 187 later short prompts of another account were answered.

**Cause.** A long prompt's share was kept only where passes start. Started passes waited for the trunk strictly by kind, in the engine and again in a shared trunk's process. Batch work came last in both, even the passes that it was owed.

**Fix.** `model/trunk/shares.py` states the shares once, and the budget and both queues take them from there. A kind earns its share of the work that passes it, and goes first once that pays for its next pass. Owed passes of a batch go with short prompts.
On a fleet that has prompts but no replies, batch work now gets its share of those.

**Tests.** The first two in `tests/engine/test_shares.py`, and the last in `tests/trunk/test_queue.py`. In the tester's case, the long prompt now took 6 s on crowded cores.

**A wrong guess.** The first test expected a quarter in tokens, and measured a twelfth. These queues count work, and a token late in a long prompt attends to more. At the toy's width that is two or three times as much.

**Cost.** While both kinds fill a trunk, short prompts get four fifths of it.
