# A batch of credit shares its page with its twin

**Found by** a model-run tester, in SQLite. **It is open, and no fix has been tried.**

A twin is written right after its batch, so the two are neighbours in the file. One zeroed page lost 684 of 4,312 confirmed pieces, and the repair said so. A flipped bit in each batch, run and head lost nothing.

**The fix to try.** Keep twins in a table of their own, which needs a migration.

**Test.** `tests/open/test_twins.py`, which is expected to fail.
