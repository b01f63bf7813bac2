# An outage hid a running batch's use

**Found by** the model in `tests/front/accounts/test_histories.py`, after a model-run tester had judged that [an earlier fix](a-restore-charged-a-forgotten-batch.md) left it laxer. It counted every sum afresh just before its exact check, so it would have passed with every earlier count dropped.

**How it showed.** A batch stored lines, the store failed a write, and the running time's next day began. The batch went on, but the first day's tokens were missing from its account's use until it ended. Nothing was lost or charged twice.

**Cause.** A front forgets a batch's sums when the store fails a write. The batch counted a day again only if that day's sum had grown.

**Fix.** At each change of its record, a batch also counts again each sum that the store has not confirmed.

**Test.** The model now drives a batch's real run: its counting, and its end with the meters that it then has. Batches end at drawn moments, under a failing store, and nothing counts them afterwards. Each sum must be in its page once its front has written after a change. The drawn histories did not meet this bug, so it has a history of its own there.

**A wrong model.** At first a front could end a batch without reading its record again, and missed another front's lines. A real one learns only from that record that every line has a result.
