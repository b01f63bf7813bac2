# A delete had only one copy while the other coordinator was down

**Found by** a reading of [deletes that don't wait for the log's head](../deletes-past-the-head.md) (model-run), and then shown with real programs. No release had it.

**How it showed.** One of two coordinators under `store_uri` was down. The other confirmed a delete, was killed at once, and lost its folder. The first came back. After a later restore, it served the deleted file.
With 3 s between the delete and the kill, the file stayed deleted.

**Cause.** A steward that reached no other confirmed with its own folder alone, and appended up to 2 s later. Until then the store's log had nothing from which another folder could catch up.

**Fix.** Such a steward appends before it answers. Appends take turns, so none answers while another still has its entries.

**Rejected.** The front could append, as it does when a steward is silent. But then a damaged head would stop all deletes at a lone coordinator.

**What is left.** If that append fails, the delete is confirmed with one folder, and the steward tries again every 2 s.
And if a steward is lost before it appends, its peers append only at their next comparison, up to a day later. A third coordinator that was down lacks the entry until then.

Both were [mended later](a-delete-was-confirmed-with-one-copy.md), in a way that replaced this fix.

**Tests.** Two in `tests/store/test_orders.py` failed without the fix.

**Cost.** A lone coordinator's deletes wait for an append again. Where two stewards run, nothing changes.
