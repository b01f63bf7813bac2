# A closed model's retry ran on open devices

**Found by** a model-run tester, in the first fixes of fleets for 0.4.1.

**How it showed.** An open and a closed fleet served the same weights under two names. A stream for the closed name broke off, and its version retired there. The open fleet's device computed the retry.

**Cause.** A retry was matched with a fleet by its version alone.

**Fix.** The fleet that would run a retry compares its own name for that version with the listed name. If the name is no longer listed, as after the closed model was replaced, an open fleet runs only what was taken under its own name. Otherwise it points to a fleet that may, or answers 410. Filtering the cards by name, as the tester proposed, would have missed that second case, and any fleet that still has its last model's version.

**Test.** Those with `retry` and `alias` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** That also refused an open model's retry after a new name, so an id [now says whether a closed fleet took it](a-job-for-the-default-model-got-its-successor.md). One of 0.4.0 does not, and keeps this rule. Stored answers are still given.
