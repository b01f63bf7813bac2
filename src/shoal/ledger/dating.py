"""Dates the runs that began before their dispatcher had reached the store, so that they too expire.

The date is set once and kept for good. Without it, a claim on a forgotten run would look new.
"""

from shoal.ledger import records
from shoal.ledger.records import LedgerClock, decode, encode
from shoal.store.base import Store


async def read_stamp(store: Store, run: bytes) -> int:
    """A run that has no date yet is above every horizon."""
    stamp_s = records.stamp_of(run)
    if stamp_s == records.UNDATED and (record := await store.get(records.date_key(run))):
        return decode(record, int)
    return stamp_s


async def date_run(store: Store, run: bytes) -> int:
    """Returns the date that won. It is from after the run began, so claims get their whole day."""
    now_s = decode(await store.get(records.CLOCK), LedgerClock).now_s
    return decode(await store.put_if_absent(records.date_key(run), encode(now_s)), int)
