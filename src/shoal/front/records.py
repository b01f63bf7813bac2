"""What the store keeps of requests: each id's binding, for good.

An answer is a pure function of its binding and the content, so the binding alone keeps a retry
from ever getting another. Prompts are never stored.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.cluster.crowded_time import crowded_time
from shoal.front import errors
from shoal.front.store_queue import store_queue
from shoal.front.unwanted import Unwanted
from shoal.model.text.body import Defaults
from shoal.patience import patience
from shoal.store.base import Store, StoreAway

STORE_PATIENCE_S = 5.0
STORE_RETRY_S = 0.25
VOIDED_AT_ONCE = 16

T = TypeVar("T")


class Binding(msgspec.Struct, frozen=True, omit_defaults=True):
    content: bytes  # A hash of what was asked for, with `defaults` filled in.
    version: str
    model_name: str
    seed: int
    created_s: float
    engine: str  # Where a retry finds the first attempt,
    mirror: str | None  # and where it finds a copy.
    defaults: Defaults = Defaults()  # The version's, which a retry needs even after it has retired.
    is_retried: bool = False  # Another attempt than the one that bound it may have run it.
    read_as: int = 0  # The revision of the front that read its body. Not said before 0.2.1.

    @property
    def is_void(self) -> bool:
        """Its one attempt was refused before any token, so the id is free again."""
        return not self.version


_decode = msgspec.msgpack.Decoder(Binding).decode


def request_key(account: str, request_id: str) -> str:
    return hashlib.sha256(msgspec.msgpack.encode([account, request_id])).hexdigest()[:40]


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    """Repeat an idempotent call for a few seconds, which rides out most of a store's failover.

    Its wait in a queue that moves does not count, until the store has failed this very call. Nor does
    the time in which a crowd that comes in makes the loop's turns long, since one call can need a hundred.
    """
    queue = store_queue()
    at_failure: list[int] = []

    def progress() -> int:
        return at_failure[0] if at_failure else queue.served

    try:
        async with patience(STORE_PATIENCE_S, progress, crowded_time().total_s):
            while True:
                try:
                    return await call()
                except StoreAway:
                    at_failure.append(queue.served)
                # Not in the handler: a shared failure holds others' live frames, which a refusal clears.
                await asyncio.sleep(STORE_RETRY_S)
    except TimeoutError:
        raise errors.store_away() from None


class Records:
    def __init__(self, store: Store, unsaved_dir: Path) -> None:
        self._store = store
        self._unwanted = Unwanted(unsaved_dir / "unwanted")

    async def bind(self, key: str, binding: Binding) -> Binding:
        """Returns the binding that won, which is an earlier one if there is one."""
        value = msgspec.msgpack.encode(binding)

        async def put() -> Binding:
            while True:
                record = await self._store.put_if_absent(f"request/{key}", value)
                if not (found := _decode(record.value)).is_void:
                    return found
                await self._store.cas(f"request/{key}", record.revision, value)

        return await patiently(put)

    async def binding(self, key: str) -> Binding | None:
        record = await patiently(lambda: self._store.get(f"request/{key}"))
        return None if record is None or (found := _decode(record.value)).is_void else found

    async def confirm(self, key: str, binding: Binding) -> bool:
        """Keeps it from becoming void. False if that comes too late."""
        retried = replace(binding, is_retried=True)
        return binding.is_retried or await patiently(lambda: self._swap(key, binding, retried))

    async def void(self, key: str, binding: Binding) -> None:
        """For the attempt that made it. It stays if a retry has confirmed it."""
        try:
            await self._void(key, binding)
        except (Exception, asyncio.CancelledError):
            await self.void_later(key, binding)
            raise

    async def void_later(self, key: str, binding: Binding) -> None:
        """The same once the store is back, for a binding that it may or may not have."""
        await self._unwanted.add(key, msgspec.msgpack.encode(binding))

    async def write_forever(self) -> None:
        async def free(key: str, value: bytes) -> None:
            with contextlib.suppress(msgspec.DecodeError):  # Its line was torn.
                await self._void(key, _decode(value))
            self._unwanted.remove(key, value)

        while True:
            await asyncio.sleep(STORE_RETRY_S)
            await self._unwanted.settle()
            while some := self._unwanted.oldest(VOIDED_AT_ONCE):
                if any(await asyncio.gather(*(free(*each) for each in some), return_exceptions=True)):
                    break

    async def _void(self, key: str, binding: Binding) -> None:
        """The binding's write may still be on its way. So even a free id is written, which shuts that out."""
        void = msgspec.msgpack.encode(replace(binding, version=""))

        async def put() -> None:
            while (record := await self._store.put_if_absent(f"request/{key}", void)).value != void:
                if (found := _decode(record.value)) != binding and not found.is_void:
                    return
                if await self._store.cas(f"request/{key}", record.revision, void):
                    return

        await patiently(put)

    async def _swap(self, key: str, old: Binding, new: Binding) -> bool:
        while (record := await self._store.get(f"request/{key}")) and _decode(record.value) == old:
            if await self._store.cas(f"request/{key}", record.revision, msgspec.msgpack.encode(new)):
                return True
        return record is not None and _decode(record.value) == new
