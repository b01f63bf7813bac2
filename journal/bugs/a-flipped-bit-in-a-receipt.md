# A flipped bit in a stored receipt barred an honest worker

**Found by** following a review's lead (model-run), on a real worker and cluster.

**How it showed.** One bit was flipped in a result in `receipts.msgpack`. The worker claimed it, and was barred for a wrong result.
The file's other receipts were paid.

**Cause.** The logbook's entries had checksums, but the synced files had none.

**Fix.** A file lists a CRC-32 for each receipt, and one that does not match is dropped unclaimed. Files without the list open as before,
and earlier releases pass over it.

**Tests.** `test_no_flipped_bit_stops_a_worker_or_makes_it_claim_what_it_did_not_store` and the two tests after it in `tests/worker/test_strongbox.py`.

**Cost.** Up to five bytes for each stored receipt.

**Left open in 0.2.1.** A bit in the file's framing, or in its device's id, made all of it unreadable: 480 calls went unpaid in one try, and nobody was barred.
Reading on past the damage took [a new format](../receipts.md).
