# A misspelled first line sent a batch to open devices

**Found by** a model-run tester of the fleets' fixes.

**How it showed.** A first line that names a closed model takes the batch's unnamed lines to that fleet. With `secrett` for `secret`, that line got 404, and an open fleet answered the others.

**Cause.** No fleet could take the first line, so the batch stayed wherever it had been sent.

**Fix.** If any fleet is closed, a batch whose first line names an unlisted model gets 404 at once.

**Cost.** The batch is refused even if its other lines name their models rightly.

**Test.** `test_a_batch_whose_first_line_may_misspell_a_closed_model_is_refused`.
