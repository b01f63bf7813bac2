# A batch was refused while the longest fleet hung

**Found by** a model-run tester, by reading. Its test confirmed it.

**How it showed.** A batch is passed to the fleet with the longest context. If that was paused or cut off from the store, the client got 503, though the called fleet could have accepted it.

**Cause.** The far fleet might have stored the batch before it failed. Without an id from the client, a second fleet would have made a second batch, so none was asked.

**Fix.** The first front gives the batch its request id, as it does for a response. Every fleet then makes the same batch, so a 503 sends it on to the next.

**Test.** `test_a_batch_is_accepted_once_while_the_longest_fleet_gives_503` in `tests/front/fleets/test_later_changes.py`.

**Cost.** Among several fleets, each batch leaves an id's record in the store. A paused fleet holds the submission up until its silence is noticed.
