"""What the store keeps of requests: each id's binding, for good.

An answer is a pure function of its binding and the content, so the binding alone keeps a retry
from ever getting another. Prompts are never stored.
"""

import asyncio
import contextlib
import hashlib
import secrets
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec.structs import replace

from shoal.front import errors
from shoal.front.ids.unwanted import Unwanted
from shoal.model.text.body import REVISION, Defaults
from shoal.patience import patience
from shoal.store.base import Store, StoreAway
from shoal.tracebacks import drop_locals

STORE_PATIENCE_S = 5.0
STORE_RETRY_S = 0.25
VOIDED_AT_ONCE = 16
MOST_ATTEMPTS = 16  # That one binding lists.
CONFIRMING_REVISION = 2  # Before it, a front ran a retry without a word to the store.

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
    is_retried: bool = False  # An attempt that is not among `attempts` may have run it.
    read_as: int = 0  # The revision of the front that read its body. Not said before 0.2.1.
    # Those that may have run it. The one that bound it is 0. A copy that lists just one is that one's claim.
    attempts: tuple[int, ...] = (0,)

    @property
    def is_void(self) -> bool:
        """All its attempts were refused before any token, so the id is free again."""
        return not self.version

    @property
    def needs_confirming(self) -> bool:
        """No front runs a binding of a later revision than its own. So only such a one can ever be freed."""
        return self.defaults.revision >= CONFIRMING_REVISION

    def is_same(self, other: "Binding") -> bool:
        """Whichever attempts have come and gone."""
        return self == replace(other, is_retried=self.is_retried, attempts=self.attempts)


_decode = msgspec.msgpack.Decoder(Binding).decode
_decode_unwanted = msgspec.msgpack.Decoder(Binding | tuple[Binding]).decode


def _joined(binding: Binding, claim: Binding) -> Binding:
    """A front of another release may not read `attempts`, so what it has bound stays bound."""
    if binding.is_retried or claim.attempts[0] in binding.attempts:
        return binding
    if binding.read_as != REVISION or len(binding.attempts) >= MOST_ATTEMPTS:
        return replace(binding, is_retried=True)
    return replace(binding, attempts=binding.attempts + claim.attempts)


def request_key(account: str, request_id: str) -> str:
    return hashlib.sha256(msgspec.msgpack.encode([account, request_id])).hexdigest()[:40]


async def patiently(call: Callable[[], Awaitable[T]]) -> T:
    """Repeat an idempotent call for a few seconds, which rides out most of a store's failover."""
    try:
        async with patience(STORE_PATIENCE_S):
            while True:
                try:
                    return await call()
                except StoreAway as failure:
                    drop_locals(failure)
                await asyncio.sleep(STORE_RETRY_S)
    except TimeoutError as failure:
        drop_locals(failure)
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

    async def confirm(self, key: str, binding: Binding) -> Binding | None:
        """Keeps it from becoming void, and returns this attempt's claim on it. None if that is too late."""
        claim = replace(binding, attempts=(secrets.randbits(62) + 1,))

        async def put() -> bool:
            while (record := await self._store.get(f"request/{key}")) is not None:
                if not (found := _decode(record.value)).is_same(claim):
                    break
                if (joined := _joined(found, claim)) == found:
                    return True
                if await self._store.cas(f"request/{key}", record.revision, msgspec.msgpack.encode(joined)):
                    return True
            return False

        try:
            return claim if binding.is_retried or await patiently(put) else None
        except (Exception, asyncio.CancelledError):
            await self.void_later(key, claim)
            raise

    async def void(self, key: str, claim: Binding) -> None:
        """For an attempt that no engine took. The binding stays while another attempt has a claim."""
        try:
            await self._void(key, claim)
        except (Exception, asyncio.CancelledError):
            await self.void_later(key, claim)
            raise

    async def void_later(self, key: str, claim: Binding) -> None:
        """The same once the store is back, for a claim that it may or may not have."""
        # In a list, which an earlier release passes over. It would not see the other attempts.
        await self._unwanted.add(key, msgspec.msgpack.encode([claim]))

    async def write_forever(self) -> None:
        async def free(key: str, value: bytes) -> None:
            with contextlib.suppress(msgspec.DecodeError):  # Its line was torn.
                line = _decode_unwanted(value)
                await self._void(key, line if isinstance(line, Binding) else line[0])
            self._unwanted.remove(key, value)

        while True:
            await asyncio.sleep(STORE_RETRY_S)
            await self._unwanted.settle()
            while some := self._unwanted.oldest(VOIDED_AT_ONCE):
                if any(await asyncio.gather(*(free(*each) for each in some), return_exceptions=True)):
                    break

    async def _void(self, key: str, claim: Binding) -> None:
        """The claim's write may still be on its way. So even a free id is written, which shuts that out."""
        void = msgspec.msgpack.encode(replace(claim, version=""))

        async def put() -> None:
            while (record := await self._store.put_if_absent(f"request/{key}", void)).value != void:
                value = void
                if not (found := _decode(record.value)).is_void:
                    if found.is_retried or not found.needs_confirming or not found.is_same(claim):
                        return
                    if others := tuple(each for each in found.attempts if each not in claim.attempts):
                        value = msgspec.msgpack.encode(replace(found, attempts=others))
                if await self._store.cas(f"request/{key}", record.revision, value):
                    return

        await patiently(put)
