"""How far each unfinished reply has come, so that a retry on any front goes on from there.

A front rewrites one record for all its replies, off the token path. Each is under its request's seal.
A checkpoint only saves work: one that is old or lost costs a retry the tokens since, and never changes
its answer.
"""

import asyncio
import contextlib
import time
import weakref
from collections import OrderedDict
from collections.abc import Callable, Iterator

import msgspec
from msgspec.structs import replace

from shoal.front.cache import Cache
from shoal.front.ids.paid import Paid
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
HEARD_KEPT_S = 60.0  # Another front's word on what is paid for. By then its record has that.
RECORD_KEPT_S = 86_400  # Of a front that no longer runs.


class ReplyProgress(msgspec.Struct, frozen=True, array_like=True):
    tokens: list[int]  # Never a whole reply. If there are none, it says only that the prompt is paid for.
    digest: bytes
    engine: str | None  # Where the chat's state is,
    mirror: str | None  # and where its copy is.
    paid_tokens: int = 0  # Of the reply. They may be more than it can go on from. Not said before 0.3.1.

    @property
    def paid(self) -> int:
        return max(len(self.tokens), self.paid_tokens)

    @classmethod
    def only_paid(cls, tokens: int) -> "ReplyProgress":
        return cls([], FIRST_DIGEST, None, None, tokens)


class ReplyCheckpoint(msgspec.Struct):
    written_s: float
    replies: dict[bytes, msgspec.Raw]  # Each a sealed `ReplyProgress`, opened only for a retry.


# Hears of a checkpoint that is about to be written, and returns what to call once it has been.
OnWrite = Callable[[], Callable[[], None]]

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(ReplyCheckpoint).decode


def _close(progress: ReplyProgress, key: bytes, seal: Seal) -> msgspec.Raw:
    return msgspec.Raw(_encode(seal.close(_encode(progress), key)))


def _open(raw: msgspec.Raw, key: bytes, seal: Seal) -> ReplyProgress | None:
    """Release 0.1 did not seal them."""
    stored: bytes | ReplyProgress = msgspec.msgpack.decode(raw, type=bytes | ReplyProgress)
    if isinstance(stored, ReplyProgress):
        return stored
    plain = seal.open(stored, key)
    return msgspec.msgpack.decode(plain, type=ReplyProgress) if plain else None


class Checkpoints:
    """Replies go by the key that engines know them by, which covers all that their tokens depend on."""

    def __init__(self, store: Store, front: str) -> None:
        self._store, self._key = store, PREFIX + front
        self._running: dict[Callable[[], ReplyProgress | None], tuple[bytes, Seal, OnWrite | None]] = {}
        self._stopped: dict[bytes, tuple[float, msgspec.Raw]] = {}  # Each with its expiry, oldest first.
        self._written: dict[bytes, msgspec.Raw] | None = None  # None until the record has been read.
        self._revision: int | None = None
        self._reads: Cache[list[ReplyCheckpoint]] = Cache(READ_KEPT_S)
        self._heard = OrderedDict[bytes, tuple[float, Paid]]()  # Each with its expiry.
        self._paid = weakref.WeakValueDictionary[bytes, Paid]()

    def paid(self, key: bytes) -> Paid:
        """It gains all news for as long as it is held."""
        return self._paid.setdefault(key, Paid())

    def hear_paid(self, key: bytes, news: Paid) -> None:
        """That another attempt has paid for the prompt, and for these tokens."""
        now_s, paid = time.monotonic(), self.paid(key)
        paid.add(news)
        self._heard[key] = now_s + HEARD_KEPT_S, paid
        self._heard.move_to_end(key)
        while self._heard and next(iter(self._heard.values()))[0] < now_s:
            self._heard.popitem(last=False)

    @contextlib.contextmanager
    def following(
        self,
        key: bytes,
        seal: Seal,
        read: Callable[[], ReplyProgress | None],
        on_write: OnWrite | None = None,
    ) -> Iterator[None]:
        """`read` gives None when there is nothing to go on from: before the start."""
        self._running[read] = key, seal, on_write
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
        heard = [(key, ReplyProgress.only_paid(self.paid(key).tokens)) for key in keys if key in self._heard]
        furthest: dict[bytes, ReplyProgress] = {}
        for key, each in sorted(heard + opened, key=lambda entry: len(entry[1].tokens)):
            paid_tokens = max(each.paid_tokens, furthest.get(key, each).paid_tokens)
            furthest[key] = replace(each, paid_tokens=paid_tokens)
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
        replies, confirmations = self._collect()
        size_bytes = await self._put(replies)
        if self._written == replies:
            for confirm in confirmations:
                confirm()
        return size_bytes

    async def _put(self, replies: dict[bytes, msgspec.Raw]) -> int:
        if replies == self._written:
            return 0
        value = _encode(ReplyCheckpoint(time.time(), replies))
        revision, self._revision = self._revision, None  # Unknown, should the write's outcome be.
        if revision is None:
            record = await self._store.put_if_absent(self._key, value)
            revision = record.revision
            if record.value == value:
                self._written, self._revision = replies, revision
                return len(value)
        if await self._store.cas(self._key, revision, value):
            self._written, self._revision = replies, revision + 1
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

    def _collect(self) -> tuple[dict[bytes, msgspec.Raw], list[Callable[[], None]]]:
        """Running replies first, then those that stopped last, as far as they fit."""
        now_s = time.monotonic()
        self._stopped = {key: entry for key, entry in self._stopped.items() if entry[0] > now_s}
        running = [(progress, *each) for read, each in self._running.items() if (progress := read())]
        entries = [(key, _close(progress, key, seal)) for progress, key, seal, _ in running]
        entries += [(key, raw) for key, (_, raw) in reversed(self._stopped.items())]
        replies: dict[bytes, msgspec.Raw] = {}
        room_bytes = MAX_RECORD_BYTES
        for key, raw in entries:
            if key not in replies and len(key) + len(raw) <= room_bytes:
                replies[key] = raw
                room_bytes -= len(key) + len(raw)
        return replies, [on_write() for _, key, _, on_write in running if on_write and key in replies]
