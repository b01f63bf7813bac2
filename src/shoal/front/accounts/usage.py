"""What each account has used in all. A front adds its part every few seconds, which a crash loses."""

import asyncio
import contextlib
import secrets
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial

import msgspec

from shoal.store.base import Store, StoreAway, scan_all, upsert

PREFIX = "usage/"
WRITE_EVERY_S = 10.0
WRITES_AT_ONCE = 16
UNUSED = {"requests": 0, "tokens": 0}


class Usage:
    def __init__(self, store: Store, front: str) -> None:
        self._store, self._mark = store, f"batch of {front}"
        self._batches: dict[str, tuple[int, Counter[str]]] = {}  # Numbered, until they are known to be added.
        self._writing = asyncio.Lock()
        self._unwritten = defaultdict[str, Counter[str]](Counter)

    def add(self, account: str, **amounts: int) -> None:
        self._unwritten[account].update(amounts)

    async def read_all(self) -> dict[str, dict[str, int]]:
        await self.write()
        records = scan_all(self._store, PREFIX)
        return {key.removeprefix(PREFIX): _totals(record.value) async for key, record in records}

    async def write_forever(self) -> None:
        while True:
            await asyncio.sleep(WRITE_EVERY_S)
            await self.write()

    async def write(self) -> None:
        async def lane(accounts: Iterator[str]) -> None:
            with contextlib.suppress(StoreAway):
                for account in accounts:
                    await self._write_batch(account)
                    if used := self._unwritten.pop(account, None):
                        self._batches[account] = secrets.randbits(52), used
                        await self._write_batch(account)

        async with self._writing:
            accounts = iter([*self._batches.keys() | self._unwritten.keys()])
            await asyncio.gather(*(lane(accounts) for _ in range(WRITES_AT_ONCE)))

    async def _write_batch(self, account: str) -> None:
        if account in self._batches:
            await upsert(self._store, PREFIX + account, partial(self._added, *self._batches[account]))
            del self._batches[account]

    def _added(self, number: int, used: Counter[str], value: bytes) -> bytes:
        """A write that seemed to fail may have landed, so the record names each front's last batch."""
        stored = _read(value)
        if stored.get(self._mark) == number:
            return value
        sums = {name: stored[name] + used[name] for name in UNUSED}
        return msgspec.json.encode(stored | sums | {self._mark: number})


def _read(value: bytes) -> dict[str, int]:
    return UNUSED | msgspec.json.decode(value or b"{}", type=dict[str, int])


def _totals(value: bytes) -> dict[str, int]:
    return {name: amount for name, amount in _read(value).items() if name in UNUSED}
