# A repair did not name an id of which only the checksum was left

**Found by** a model-run tester of the repair, by reading.

**How it showed.** Only in a test. A gap in the WAL took the frames with a new id's row and its entry in the index. The repair gave only its general warning, and the id was unused again, so it could get a second answer.

**Cause.** A key that one tree alone has is taken for a deleted one, unless another tree has a hole there. A gap leaves stale pages, and those have no holes.

**Fix.** Past a gap, any key that a frame names counts as damaged if it is absent and of a kind that is never deleted. Such an id gets 410, or the backup's record.

**Cost.** A key that was garbled in a damaged frame can add a line to the report, for an id that nobody has.

**Test.** `test_a_new_id_whose_row_lay_in_a_gap_is_named_and_stays_used` in `tests/repair/test_lost_writes.py`.
