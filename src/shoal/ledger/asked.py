"""Which pieces dispatchers really asked of a device: those that were paid, and those recorded as unpaid.

That tells a true ticket under a replaced secret from one that a thief of that secret made.
"""

from collections.abc import Iterable

from shoal.ledger import records
from shoal.ledger.folding import read_run
from shoal.ledger.records import CreditBatch, Pieces, decode
from shoal.store.base import Store, scan_all


async def read_asked(store: Store, unpaid_runs: Iterable[bytes]) -> dict[bytes, Pieces]:
    """Batches come first, since a fold extends the runs before it deletes those."""
    parts = {run: (run, run[:16]) for run in unpaid_runs}
    found: dict[bytes, Pieces] = {part: {} for both in parts.values() for part in both}
    async for _, record in scan_all(store, records.BATCHES, page=8):
        for run, pieces in decode(record, CreditBatch).runs.items():
            if run in found:
                records.unite(found[run], pieces)
    for run, pieces in found.items():
        records.unite(pieces, await read_run(store, run))
    for unpaid, paid in parts.values():
        records.unite(found[unpaid], found[paid])
    return {run: found[run] for run in parts}
