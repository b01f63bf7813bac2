"""A witness of every write, since a shared store could lose what came after the identity's last beat unseen.

After its writes, and before it confirms them, a process raises its count in the store and saves that in its
coordinator's folder. A store that lacks a write lacks all later ones, so its count is lower.
"""

import asyncio
import contextlib
import logging
from pathlib import Path

import msgspec

from shoal.store import summed
from shoal.store.base import Record, Store, scan_all
from shoal.store.turns import Turns
from shoal.system.disk import Disk
from shoal.system.durable import write_whole

log = logging.getLogger(__name__)

PREFIX = "tally/"
SUFFIX = ".tally"
SAVE_TIMEOUT_S = 1.0  # A coordinator whose own disk hangs goes on, like one whose disk is full.


class Count(msgspec.Struct, frozen=True):
    store: str  # Its identity.
    key: str
    count: int


class Watermark:
    def __init__(
        self, store: Store, folder: Path, coordinator: str, process: str, beats: tuple[str, ...] = ()
    ) -> None:
        """Keys that begin with one of `beats` confirm nothing to anybody, and need no count."""
        self.beats = beats
        self._store, self._path = store, folder / (process.rpartition("/")[2] + SUFFIX)
        self._prefix = f"{PREFIX}{coordinator}/"
        self._key = f"{self._prefix}of/{self._path.stem}"
        self._record: Record | None = None
        self._last: Count | None = None
        self._turns: Turns[str, bool] = Turns(self._count, slots=1)
        self._disk, self._is_saved = Disk(SAVE_TIMEOUT_S), True

    async def count(self, identity: str) -> bool:
        """Covers the writes that have ended. False if the store has lost an earlier count."""
        return await self._turns.ask(identity, share=0)

    async def lacking(self) -> set[str]:
        """The identities under which a process of this coordinator counted a write that the store lacks."""
        seen = self._seen()
        stored = {key: _number(record) async for key, record in scan_all(self._store, self._prefix)}
        return {each.store for each in seen if stored.get(each.key, 0) < each.count}

    async def seems_whole(self, identity: str) -> bool:
        """Whether the store has all that was counted under it. A stale read may wrongly say no."""
        seen = [each for each in self._seen() if each.store == identity]
        stored = await asyncio.gather(*(self._store.peek(each.key) for each in seen))
        return all(
            record and _number(record) >= each.count for each, record in zip(seen, stored, strict=True)
        )

    def _seen(self) -> list[Count]:
        counts = self._last, *map(_read, self._path.parent.glob(f"*{SUFFIX}"))
        return [each for each in counts if each and each.key.startswith(self._prefix)]

    async def _count(self, identities: list[str]) -> list[bool]:
        identity, last = identities[-1], self._last
        while True:
            record, self._record = self._record or await self._store.put_if_absent(self._key, b"0"), None
            count = _number(record) + 1
            if last and last.store == identity and count <= last.count:
                return [False] * len(identities)
            if await self._store.cas(self._key, record.edition, value := b"%d" % count):
                break
        self._record, self._last = Record(value, record.edition + 1), Count(identity, self._key, count)
        await self._save(self._last)
        return [True] * len(identities)

    async def _save(self, count: Count) -> None:
        try:
            await self._disk.write(write_whole, self._path, summed.with_sum(msgspec.json.encode(count)))
            self._is_saved = True
        except OSError as error:
            if self._is_saved:
                log.error("cannot save %s: %s", self._path, error)
            self._is_saved = False


def _number(record: Record) -> int:
    return int(record.value.removesuffix(b" upgraded"))  # Release 0.3.1 ended some counts so.


def _read(path: Path) -> Count | None:
    with contextlib.suppress(OSError):
        if value := summed.checked(path.read_bytes()):
            return msgspec.json.decode(value, type=Count)
    return None
