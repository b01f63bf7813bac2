# A batch went to a fleet that was too short for it

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** Two fleets served one version. At the one with a small KV cache, a long chat and a long background response were passed on. The same bodies as a batch all failed as too long.

**Cause.** A batch is accepted unread, so no refusal sent it on, and its home's refusals are final.

**Fix.** A batch is passed to the fleet with the longest context. If that can't be reached, the one that accepts it names that fleet as its home, and so is only a stand-in, whose refusals wait. Answering 503 then would have refused batches for the whole of an outage.

**Test.** `test_a_batch_belongs_to_the_fleet_with_the_longest_context` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** Where fleets of one model differ in context, the longest gets all batches, however busy it is. If it is live but was unreachable at the submission, it finds the batch at its next scan, within 60 s.

**Open, and made by this fix.** A model-run tester took the longest fleet's only worker away, and left its coordinator up. A batch of three short lines expired there after 75 s, where the other fleet needed 3 s. `Batches._pass_on` and `longest_like` ignore whether a fleet is ready, and a stand-in takes over only from one that is away. A fleet's card does not say whether it is covered. The fix stays, since the old bug needed no fault, and a batch has a day by default.
