# A coordinator that started late brought back a former owner

**Found by** an independent test of the fleet (model-run), with `late_coordinator_revives_old_owner`.

**How it showed.** A coordinator stopped while the store was away, and kept a device's name and owner on its disk. The volunteer then took a new owner and cleared the name. When that coordinator started, both old ones returned.

**Cause.** Labels were ordered by their time only within one fold. Between folds, the one that was stored last won.

**Fix.** The totals keep each label's time. A label that has waited, on a disk, for the store or for a check, is marked as late, and yields to a stored one with a later time.
Ordering all labels by time was rejected: one wrong clock would then stop a device's renaming for as long as it was off.

**A gap.** An independent test of the fix (model-run) sent a new name with a `null` owner to a dispatcher that still had a former owner, which then came back. A part that is carried over now keeps its own time: see `test_a_new_name_brings_back_no_former_owner`.

**Tests.** `test_a_label_that_waited_undoes_no_later_one` and the next in `tests/ledger/test_labels.py`.

**Cost.** About 9 bytes for each named device. A late label that yields only because of a wrong clock counts at the device's next connection.
