# A job was bound before a device's loss was seen

**Found by** a model-run tester, at `8f7715eb`. `b11a650b` has it too. **It is open, and no fix has been tried.**

A fleet's only device hangs. Responses that come in the next two seconds are bound to its version, since no slice counts as uncovered yet. They expire, though an idle fleet has another version of that model.

The fix to try: bind a job only with its first token. It has no test yet.
