"""How far each unfinished reply has come, so that a retry on any front goes on from there.

A front rewrites one record for all its replies, off the token path. Each is under its request's seal.
A checkpoint only saves work: one that is old or lost costs a retry the tokens since, and never changes
its answer.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from shoal.front.cache import Cache
from shoal.front.charges import Cost
from shoal.front.ids import legacy
from shoal.front.ids.sealing import Seal
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.store import cadence
from shoal.store.base import Store, StoreAway
from shoal.store.sound import scan_sound

PREFIX = "progress/"
PERIOD_S = 2.0
BYTES_PER_S = 100_000  # A large record is written less often.
MAX_RECORD_BYTES = 4 << 20
READ_KEPT_S = 1.0
STOPPED_KEPT_S = 600.0  # How long a reply that broke off waits for its retry.
MAX_STOPPED = 2_000
RECORD_KEPT_S = 86_400  # Of a front that no longer runs.


class ReplyProgress(msgspec.Struct, frozen=True, array_like=True):
    tokens: list[int]  # Never a whole reply. There are none if it has only started, or is scored.
    digest: bytes
    engine: str | None  # Where the chat's state is,
    mirror: str | None  # and where its copy is.
    cost: Cost  # So that a retry shows the same usage, and its limit need not wait for the store.

    @classmethod
    def at_start(cls, cost: Cost) -> "ReplyProgress":
        return cls([], FIRST_DIGEST, None, None, cost)


class ReplyCheckpoint(msgspec.Struct):
    written_s: float
    replies: dict[bytes, msgspec.Raw]  # Each a sealed `ReplyProgress`, opened only for a retry.


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(ReplyCheckpoint).decode


def _close(progress: ReplyProgress, key: bytes, seal: Seal) -> msgspec.Raw:
    return msgspec.Raw(_encode(seal.close(_encode(progress), key)))


def _open(raw: msgspec.Raw, key: bytes, seal: Seal) -> ReplyProgress | None:
    stored = msgspec.msgpack.decode(raw)
    if isinstance(stored, bytes):  # Release 0.1 did not seal them.
        if not (plain := seal.open(stored, key)):
            return None
        stored = msgspec.msgpack.decode(plain)
    return msgspec.convert(legacy.with_cost(stored), ReplyProgress)


class Checkpoints:
    """Replies go by the key that engines know them by, which covers all that their tokens depend on."""

    def __init__(self, store: Store, front: str) -> None:
        self._store, self._key = store, PREFIX + front
        self._running: dict[Callable[[], ReplyProgress | None], tuple[bytes, Seal]] = {}
        self._stopped: dict[bytes, tuple[float, msgspec.Raw]] = {}  # Each with its expiry, oldest first.
        self._written: dict[bytes, msgspec.Raw] | None = None  # None until the record has been read.
        self._edition: int | None = None
        self._reads: Cache[list[ReplyCheckpoint]] = Cache(READ_KEPT_S)

    @contextlib.contextmanager
    def following(self, key: bytes, seal: Seal, read: Callable[[], ReplyProgress | None]) -> Iterator[None]:
        """`read` gives None when there is nothing to go on from: before the start."""
        self._running[read] = key, seal
        try:
            yield
        finally:
            del self._running[read]
            self._stopped.pop(key, None)
            if progress := read():
                self._keep(key, _close(progress, key, seal))

    def forget(self, keys: list[bytes]) -> None:
        for key in keys:
            self._stopped.pop(key, None)

    async def find(self, keys: list[bytes], seal: Seal) -> dict[bytes, ReplyProgress]:
        """For each of one request's keys, the furthest that any front has recorded."""
        records = await self._reads.get(self._read_all)
        found = [(key, record.replies[key]) for record in records for key in keys if key in record.replies]
        found += [(key, self._stopped[key][1]) for key in keys if key in self._stopped]
        opened = [(key, progress) for key, raw in found if (progress := _open(raw, key, seal))]
        opened = [entry for entry in opened if entry[1].digest]  # 0.2.0 could record one without.
        furthest: dict[bytes, ReplyProgress] = {}
        for key, each in sorted(opened, key=lambda entry: len(entry[1].tokens)):
            furthest[key] = replace(each, cost=each.cost | furthest.get(key, each).cost)
        return furthest

    async def write_forever(self) -> None:
        pause_s = PERIOD_S
        while True:
            await asyncio.sleep(pause_s - PERIOD_S / 4)
            await cadence.next_tick(PERIOD_S / 4)
            with contextlib.suppress(StoreAway):
                pause_s = max(PERIOD_S, await self.write() / BYTES_PER_S)

    async def write(self) -> int:
        """Returns how many bytes that took: none if nothing has changed."""
        if self._written is None:
            await self._inherit()
        return await self._put(self._collect())

    async def _put(self, replies: dict[bytes, msgspec.Raw]) -> int:
        if replies == self._written:
            return 0
        value = _encode(ReplyCheckpoint(time.time(), replies))
        edition, self._edition = self._edition, None  # Unknown, should the write's outcome be.
        if edition is None:
            record = await self._store.put_if_absent(self._key, value)
            edition = record.edition
            if record.value == value:
                self._written, self._edition = replies, edition
                return len(value)
        if await self._store.cas(self._key, edition, value):
            self._written, self._edition = replies, edition + 1
        return len(value)

    async def sweep(self, now_s: float) -> None:
        async for key, record in scan_sound(self._store, PREFIX):
            if _decode(record.value).written_s < now_s - RECORD_KEPT_S:
                await self._store.delete(key)

    async def _inherit(self) -> None:
        """The replies that this front's last process left must outlast the first write."""
        record = await self._store.get(self._key)
        self._written = _decode(record.value).replies if record else {}
        for key, raw in reversed(self._written.items()):
            self._stopped.setdefault(key, (time.monotonic() + STOPPED_KEPT_S, raw))

    async def _read_all(self) -> list[ReplyCheckpoint]:
        return [_decode(record.value) async for _, record in scan_sound(self._store, PREFIX)]

    def _keep(self, key: bytes, raw: msgspec.Raw) -> None:
        self._stopped[key] = time.monotonic() + STOPPED_KEPT_S, raw
        if len(self._stopped) > MAX_STOPPED:
            del self._stopped[next(iter(self._stopped))]

    def _collect(self) -> dict[bytes, msgspec.Raw]:
        """Running replies first, then those that stopped last, as far as they fit."""
        now_s = time.monotonic()
        self._stopped = {key: entry for key, entry in self._stopped.items() if entry[0] > now_s}
        running = [(progress, *each) for read, each in self._running.items() if (progress := read())]
        entries = [(key, _close(progress, key, seal)) for progress, key, seal in running]
        entries += [(key, raw) for key, (_, raw) in reversed(self._stopped.items())]
        replies: dict[bytes, msgspec.Raw] = {}
        room_bytes = MAX_RECORD_BYTES
        for key, raw in entries:
            if key not in replies and len(key) + len(raw) <= room_bytes:
                replies[key] = raw
                room_bytes -= len(key) + len(raw)
        return replies
