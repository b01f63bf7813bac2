"""A link between the market and a dispatcher that goes through the store, for while a cut parts them.

The two ends take turns to write one record. Each write names the edition before it, so nothing is lost,
repeated or taken from another link. After any failure the link ends, and a new one starts afresh.
"""

import asyncio
from collections.abc import Callable
from typing import Any, Self

import msgspec

from shoal.store.base import Record, Store
from shoal.wire.peers import Message

PREFIX = "detours/"
POLL_S = 0.2
TIMEOUT_S = 10.0
PART_BYTES = 4 << 20
_OPENING, _PART, _LAST_PART = b"o", b"p", b"l"


class Detour:
    """Its calls raise StoreAway or OSError when it has ended."""

    def __init__(self, store: Store, key: str, edition: int) -> None:
        self._store, self._key, self._edition = store, key, edition
        self._opened_as = edition
        self.outbox: list[Message] = []

    @classmethod
    async def open(cls, store: Store, dispatcher: str, epoch: int) -> Self:
        await store.delete(key := PREFIX + dispatcher)
        return cls(store, key, (await store.put_if_absent(key, _opening(epoch))).edition)

    @staticmethod
    def awaits(record: Record, epoch: int) -> bool:
        """Whether the market of this epoch should answer it."""
        return record.value == _opening(epoch)

    def send(self, message: Message) -> None:
        self.outbox.append(message)

    async def speak(self) -> None:
        rest = msgspec.msgpack.encode(self.outbox)
        self.outbox.clear()
        while len(rest) > PART_BYTES:
            await self._write(_PART + rest[:PART_BYTES])
            await self._read()
            rest = rest[PART_BYTES:]
        await self._write(_LAST_PART + rest)

    async def listen(self, accepts: Any, on_message: Callable[[Any], None]) -> None:
        parts = [await self._read()]
        while parts[-1].startswith(_PART):
            await self._write(b"")
            parts.append(await self._read())
        for message in msgspec.msgpack.decode(b"".join(part[1:] for part in parts), type=list[accepts]):
            on_message(message)

    async def _write(self, value: bytes) -> None:
        if not await self._store.cas(self._key, self._edition, value):
            raise ConnectionResetError
        self._edition += 1

    async def _read(self) -> bytes:
        async with asyncio.timeout(TIMEOUT_S):
            while True:
                await asyncio.sleep(POLL_S)
                record = await self._store.peek(self._key)
                if record and record.edition == self._edition + 1:
                    self._edition += 1
                    return record.value
                if record and record.value.startswith(_OPENING) and record.edition != self._opened_as:
                    raise ConnectionResetError


def _opening(epoch: int) -> bytes:
    return b"%s%d" % (_OPENING, epoch)
