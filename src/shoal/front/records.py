"""What the store keeps of requests: each id's binding for good, and finished answers for a day.

An answer is a pure function of its binding and the content, so the binding alone keeps a retry
from ever getting another. The stored answer only saves the work. Prompts are never stored, and
answers, which may quote them, only under their request's seal.
"""

import asyncio
import hashlib
import logging
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import msgspec

from shoal.front import errors
from shoal.front.sealing import Seal
from shoal.model.text.body import Defaults
from shoal.model.text.transcript import ChoiceAnswer
from shoal.store.base import MAX_VALUE_BYTES, Store, StoreAway, scan_all

log = logging.getLogger(__name__)

STORE_PATIENCE_S = 5.0
STORE_RETRY_S = 0.25
SAVE_EVERY_S = 0.5
SAVE_TRIES = 720  # An hour. Few answers pile up, as no request is accepted while the store is away.
MAX_UNSAVED = 10_000
ANSWER_KEPT_S = 86_400

_PURPOSE = b"answers"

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


class _Kept(msgspec.Struct, frozen=True):
    finished_s: float
    sealed: bytes | None = None  # None in a record of release 0.1, which is itself one plain `ChoiceAnswer`.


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


def _answer_key(key: str, binding: Binding) -> str:
    # In order of age, so that a sweep reads little more than it deletes.
    return f"answer/{int(binding.created_s):012d}/{key}"


class Records:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._saving: dict[str, asyncio.Task[None]] = {}

    async def bind(self, key: str, binding: Binding) -> Binding:
        """Returns the binding that won, which is an earlier one if there is one."""
        value = msgspec.msgpack.encode(binding)
        record = await patiently(lambda: self._store.put_if_absent(f"request/{key}", value))
        return msgspec.msgpack.decode(record.value, type=Binding)

    async def binding(self, key: str) -> Binding | None:
        record = await patiently(lambda: self._store.get(f"request/{key}"))
        return None if record is None else msgspec.msgpack.decode(record.value, type=Binding)

    async def answers(self, key: str, binding: Binding, seal: Seal) -> list[ChoiceAnswer]:
        """One for each choice, or none."""
        record = await patiently(lambda: self._store.get(_answer_key(key, binding)))
        if record is None:
            return []
        sealed = msgspec.msgpack.decode(record.value, type=_Kept).sealed
        if sealed is None:
            return [msgspec.msgpack.decode(record.value, type=ChoiceAnswer)]
        plain = seal.open(sealed, _PURPOSE)
        return msgspec.msgpack.decode(plain, type=list[ChoiceAnswer]) if plain else []

    def save_soon(self, key: str, binding: Binding, seal: Seal, answers: list[ChoiceAnswer]) -> None:
        """Nobody waits for this. If it fails, a retry computes the same answers again."""
        store_key = _answer_key(key, binding)
        if store_key in self._saving or len(plain := msgspec.msgpack.encode(answers)) > MAX_VALUE_BYTES:
            return
        value = msgspec.msgpack.encode(_Kept(time.time(), seal.close(plain, _PURPOSE)))
        if len(self._saving) < MAX_UNSAVED and len(value) <= MAX_VALUE_BYTES:
            task = self._saving[store_key] = asyncio.create_task(self._save(store_key, value))
            task.add_done_callback(lambda _: self._saving.pop(store_key))

    async def finish_saving(self, timeout_s: float) -> None:
        if self._saving:
            await asyncio.wait(self._saving.values(), timeout=timeout_s)

    async def sweep(self, now_s: float) -> None:
        """Delete the answers that are over a day old. Safe to run on several fronts at once."""
        cutoff_s = int(now_s) - ANSWER_KEPT_S
        async for store_key, record in scan_all(self._store, "answer/"):
            if store_key >= f"answer/{cutoff_s:012d}":
                return
            if msgspec.msgpack.decode(record.value, type=_Kept).finished_s < cutoff_s:
                await self._store.delete(store_key)

    async def _save(self, store_key: str, value: bytes) -> None:
        # Writes that come together share the store's flush to disk, which is most of their cost.
        await asyncio.sleep(-time.time() % SAVE_EVERY_S)
        for _ in range(SAVE_TRIES):
            try:
                await patiently(lambda: self._store.put_if_absent(store_key, value))
            except errors.ApiError:
                continue
            return
        log.warning("the store is away, so a finished answer was not kept")
