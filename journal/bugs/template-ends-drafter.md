# A template that did not match ended the drafter

**Found by** reading the code (model-run).

**How it showed.** It was not seen on a running system. Later versions would have had no drafts until a restart.

**Cause.** A served template that drops or repeats a message raised an error that nothing caught.

**Fix.** It is refused like other faults of a version, so only that version has no drafts.

**Test.** `tests/engine/drafts/test_translation.py`.

**Cost.** None.
