# A job was bound before a device's loss was seen

**Found by** a model-run tester, at `8f7715eb`. `b11a650b` has it too.

A fleet's only device hangs. Responses that come in the next two seconds are bound to its version, since no slice counts as uncovered yet. They expire, though an idle fleet has another version of that model.

**Cause.** An id was bound as soon as an engine took its chat. An engine takes one before any device has seen it.

**Fix.** If binding would rule out a twin, a job's id is bound only once devices have computed some of it: a part of its prompt, or a token. Until then it moves like any waiting job. It gives up its turn when an engine takes it, as before.
To wait for the first token, as first proposed, would have left a long prompt uncharged if its job was cancelled.

**Test.** The one with `once_devices_work_on_it` in `tests/front/fleets/test_lookalikes.py`. Its engines are scripted.

**Cost.** Beside such a twin, a job shows `queued` for a little longer, and the store's write no longer overlaps a short prompt. What is read before an engine's first report of progress is free if the job is cancelled just then. A job that has begun still needs a fleet with its version.
