"""In MongoDB, releases before 0.4 gave a record no checksum and no copy of its key."""

from typing import Protocol, runtime_checkable

from shoal.store.base import Record, Store, scan_large

GUARDED_AT_ONCE, GUARDED_BYTES_AT_ONCE = 500, 4 << 20


@runtime_checkable
class HoldsDocuments(Protocol):
    async def index_copies(self) -> None: ...

    async def add_guards(self, records: list[tuple[str, Record]]) -> None:
        """To those that lack them, and still have these editions."""


async def add_guards(store: Store) -> None:
    """No value or edition changes. An SQLite file gets its checksums with its fence."""
    if not isinstance(store, HoldsDocuments):
        return
    await store.index_copies()
    batch: list[tuple[str, Record]] = []
    size = 0
    async for key, record in scan_large(store, ""):
        batch.append((key, record))
        size += len(record.value)
        if len(batch) >= GUARDED_AT_ONCE or size >= GUARDED_BYTES_AT_ONCE:
            await store.add_guards(batch)
            batch, size = [], 0
    if batch:
        await store.add_guards(batch)
