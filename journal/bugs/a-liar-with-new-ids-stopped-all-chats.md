# A liar with new ids stopped all chats

**Found by** an independent test of dispatch (model-run).

**How it showed.** One near address kept 40 connections that passed their probes, sent false sums, and took a new id when barred.
No chat ended within 20 s, and there were 958 rollbacks in a minute.

**Cause.** Bars are by id, and ids are free. One probe made a newcomer a full holder, so a row that was rolled back went to the next liar.
False proofs and dropped calls from new ids were given real work without end too.

**Fix.** [Probation](../../docs/dispatch.md#strangers): after repeated failures, a device must have done right work before chats wait for it.
It earns that on paid trials, which it can't tell from real calls. The amount grows only when it has proved too small.
The same attack then caused 4 rollbacks, and all 19 chats ended.

**Rejected.** Barring the address would stop a carrier's honest phones. Trusting by age fails, since ids can be made early and left to age.
Making suspects a last resort, like slow devices, leaves the liar nearest when all holders share its network.

**The first fix caused a bug,** which an independent test of it found (model-run). Fifteen lies from one address put every device that redialled on probation, and the liar's one honest id then served alone, slowly.
Now only a network's first lie counts against the fleet, a redial keeps a device's count, and a slow holder keeps nobody out.

**Test.** `tests/dispatch/test_probation.py`.

**Cost.** For up to ten minutes, a liar's new neighbours add no capacity until they have passed their trials. Each dispatcher learns by itself,
for a few rollbacks. A liar that does 4,096 right pieces under an id still gets one rollback for them.
