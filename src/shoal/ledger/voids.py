"""Pieces that can never be claimed: their call was declined, or answered wrongly.

A ticket stays genuine whatever became of its call, and any dispatcher may get its claim. So the call's own
dispatcher stores them, beside the run's record, and they are forgotten with it.
"""

from shoal.ledger import intervals, records
from shoal.ledger.folding import update
from shoal.ledger.records import Pieces, decode, encode
from shoal.store.base import Record, Store


class Voids:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._unstored: dict[bytes, Pieces] = {}  # By run.

    def add(self, device: str, run: bytes, first: int, pieces: int) -> None:
        intervals.add(self._unstored.setdefault(run, {}).setdefault(device, []), first, first + pieces)

    async def of(self, run: bytes) -> Pieces:
        return self._with_unstored(run, await self._store.get(records.voids_key(run)))

    async def commit(self) -> None:
        for run in list(self._unstored):
            await self._commit(run)

    async def _commit(self, run: bytes) -> None:
        async def unite(record: Record | None) -> bytes:
            return encode(self._with_unstored(run, record))

        stored = decode(await update(self._store, records.voids_key(run), unite), Pieces)
        unstored = self._unstored[run]  # More may have come meanwhile.
        for device, edges in unstored.items():
            intervals.remove_all(edges, stored.get(device, []))
        if not any(unstored.values()):
            del self._unstored[run]

    def _with_unstored(self, run: bytes, record: Record | None) -> Pieces:
        pieces = decode(record, Pieces)
        records.unite(pieces, self._unstored.get(run, {}))
        return pieces
