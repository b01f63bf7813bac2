# A misspelled closed model reached strangers

**Found by** a model-run review of 0.4.0, by reading.

**How it showed.** A slip in the name of a model that only a closed fleet serves sent the prompt to the default model's open devices.

**Cause.** An unlisted name got the default model, unless a guess by a colon or the word closed took it for a slip.

**Fix.** The guess is deleted. Where any fleet is closed, an unlisted name gets 404. That is checked only for a new request, so an earlier id still gets its answer.

**Test.** The one with `unlisted_name` in `tests/front/fleets/test_decisions.py`.

**Cost and what is left.** Clients that sent any name must send a listed one, or none. `any:closed` was a case of an earlier test, and is now among the refused names.
