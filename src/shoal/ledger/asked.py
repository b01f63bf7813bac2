"""Which pieces dispatchers really asked of a device: those that were paid, and those recorded as unpaid.

That tells a true ticket under a replaced secret from one that a thief of that secret made.
"""

from collections.abc import Iterable

from shoal.ledger import records
from shoal.ledger.folding import read_run
from shoal.ledger.records import CreditBatch, Pieces, decode
from shoal.store.base import Store, scan_all

_KINDS = b"", records.UNPAID


async def read_asked(store: Store, runs: Iterable[bytes]) -> dict[bytes, Pieces]:
    """Batches come first, since a fold extends the runs before it deletes those."""
    asked: dict[bytes, Pieces] = {run: {} for run in runs}
    parts = {run + kind: pieces for run, pieces in asked.items() for kind in _KINDS}
    async for _, record in scan_all(store, records.BATCHES, page=8):
        for run, pieces in decode(record, CreditBatch).runs.items():
            if run in parts:
                records.unite(parts[run], pieces)
    for run, pieces in parts.items():
        records.unite(pieces, await read_run(store, run))
    return asked
