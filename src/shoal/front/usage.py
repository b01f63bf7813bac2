"""What each account has used in all. A front adds its part every few seconds, which a crash loses."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from functools import partial

import msgspec

from shoal.store.base import Store, StoreAway, scan_all, upsert

PREFIX = "usage/"
WRITE_EVERY_S = 10.0
WRITES_AT_ONCE = 16
UNUSED = {"requests": 0, "tokens": 0}


class Usage:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._unwritten = defaultdict[str, Counter[str]](Counter)

    def add(self, account: str, **amounts: int) -> None:
        self._unwritten[account].update(amounts)

    async def read_all(self) -> dict[str, dict[str, int]]:
        await self.write()
        records = scan_all(self._store, PREFIX)
        return {key.removeprefix(PREFIX): _read(record.value) async for key, record in records}

    async def write_forever(self) -> None:
        while True:
            await asyncio.sleep(WRITE_EVERY_S)
            await self.write()

    async def write(self) -> None:
        accounts = iter(list(self._unwritten))

        async def lane() -> None:
            with contextlib.suppress(StoreAway):  # That write may yet land, so it is not made again.
                for account in accounts:
                    if used := self._unwritten.pop(account, None):
                        await upsert(self._store, PREFIX + account, partial(_added, used))

        await asyncio.gather(*(lane() for _ in range(WRITES_AT_ONCE)))


def _added(used: Counter[str], value: bytes) -> bytes:
    return msgspec.json.encode({name: amount + used[name] for name, amount in _read(value).items()})


def _read(value: bytes) -> dict[str, int]:
    return UNUSED | msgspec.json.decode(value or b"{}", type=dict[str, int])
