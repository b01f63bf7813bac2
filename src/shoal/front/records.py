"""What the store keeps of requests: each id's binding, for good.

An answer is a pure function of its binding and the content, so the binding alone keeps a retry
from ever getting another. Prompts are never stored.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from shoal.front import errors
from shoal.model.text.body import Defaults
from shoal.store.base import Store, StoreAway

STORE_PATIENCE_S = 5.0
STORE_RETRY_S = 0.25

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


def request_key(account: str, request_id: str) -> str:
    return hashlib.sha256(msgspec.msgpack.encode([account, request_id])).hexdigest()[:40]


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    """Repeat an idempotent call for a few seconds, which rides out most of a store's failover."""
    try:
        async with asyncio.timeout(STORE_PATIENCE_S):
            while True:
                try:
                    return await call()
                except StoreAway:
                    await asyncio.sleep(STORE_RETRY_S)
    except TimeoutError:
        raise errors.store_away() from None


class Records:
    def __init__(self, store: Store) -> None:
        self._store = store

    async def bind(self, key: str, binding: Binding) -> Binding:
        """Returns the binding that won, which is an earlier one if there is one."""
        value = msgspec.msgpack.encode(binding)
        record = await patiently(lambda: self._store.put_if_absent(f"request/{key}", value))
        return msgspec.msgpack.decode(record.value, type=Binding)

    async def binding(self, key: str) -> Binding | None:
        record = await patiently(lambda: self._store.get(f"request/{key}"))
        return None if record is None else msgspec.msgpack.decode(record.value, type=Binding)
