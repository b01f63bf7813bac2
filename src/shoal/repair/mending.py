"""A repair's view of a store: its sound records, a backup, and the changes so far. It writes nothing."""

from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from shoal.config.settings import Settings
from shoal.repair.damage import Damage
from shoal.store import backup
from shoal.store.base import Record, Store, first_edition, prefix_end
from shoal.store.sound import scan_large_sound


class Mending:
    def __init__(self, store: Store, damage: Damage, settings: Settings, file: Path | None) -> None:
        self._store, self.damage, self.settings, self._file = store, damage, settings, file
        self.history: Path | None = None  # The backup, if no restore or forced start has come since.
        self.taken: set[str] = set()  # The keys that get the backup's records, which may not fit in memory.
        self.lost: set[str] = set()  # The keys of the records of which there is no sure copy.
        self.changes: dict[str, Record | bytes | None] = {}  # None deletes. A `Record` keeps its edition.
        self.needs_log = False  # Of endings, which must end again what the backup gave.
        self.report: list[str] = []
        self.told: set[str] = set()  # The keys that it names.

    async def get(self, key: str) -> bytes | None:
        if key in self.changes:
            found = self.changes[key]
        elif key in self.taken and self._file:
            return backup.read(self._file, key)
        else:
            found = None if key in self.damage.records else await self._store.get(key)
        return found.value if isinstance(found, Record) else found

    async def items(self, prefix: str) -> AsyncIterator[tuple[str, bytes]]:
        """In no order."""
        changed = {key for key in self.changes if key.startswith(prefix)}
        async for key, record in scan_large_sound(self._store, prefix):
            if key not in changed and key not in self.taken:
                yield key, record.value
        for key, record in self._taken_under(prefix):
            yield key, record.value
        for key in changed:
            if (value := await self.get(key)) is not None:
                yield key, value

    async def editions(self) -> dict[str, int]:
        """Of the store's sound records."""
        found = {key: record.edition async for key, record in scan_large_sound(self._store, "")}
        return found | {key: record.edition for key, record in self.damage.mislaid.items()}

    def writes(self) -> Iterator[tuple[str, Record | None]]:
        """All that the repair changes. None deletes."""
        yield from self._taken_under("")
        for key, change in self.changes.items():
            yield key, Record(change, first_edition()) if isinstance(change, bytes) else change

    def _taken_under(self, prefix: str) -> Iterator[tuple[str, Record]]:
        if self.taken and self._file:
            for key, record in backup.records_in(self._file, prefix, prefix_end(prefix)):
                if key in self.taken and key not in self.changes:
                    yield key, record

    def earlier(self, key: str) -> bytes | None:
        return backup.read(self.history, key) if self.history else None

    def earlier_items(self, prefix: str) -> Iterator[tuple[str, bytes]]:
        for key, record in (
            backup.records_in(self.history, prefix, prefix_end(prefix)) if self.history else ()
        ):
            yield key, record.value

    def lost_under(self, prefix: str) -> list[str]:
        return sorted(key for key in self.lost if key.startswith(prefix))

    def tell(self, key: str, outcome: str) -> None:
        self.told.add(key)
        self.report.append(f"{key}: {outcome}")
