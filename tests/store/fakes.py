"""A store in memory whose calls a test can hold back, fail, and let land late."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Any

from shoal.store.base import Record, StoreAway, check_size, first_edition

Effect = Callable[[], Any]
Network = Callable[[str, str, Effect], Awaitable[Any]]  # The call's name, its key, and what it does.


async def direct(call: str, key: str, effect: Effect) -> Any:
    return effect()


async def away(call: str, key: str, effect: Effect) -> Any:
    raise StoreAway("the test cut this client off")


class MemoryStore:
    def __init__(self, records: dict[str, Record] | None = None, network: Network = direct) -> None:
        self.records = {} if records is None else records
        self.network = network

    def client(self, network: Network = direct) -> "MemoryStore":
        return MemoryStore(self.records, network)

    async def get(self, key):
        return await self.network("get", key, lambda: self.records.get(key))

    peek = get

    async def put_if_absent(self, key, value):
        check_size(key, value)
        return await self.network(
            "put", key, lambda: self.records.setdefault(key, Record(value, first_edition()))
        )

    async def cas(self, key, edition, value):
        def swap():
            matches = self._has(key, edition)
            if matches:
                self.records[key] = Record(value, edition + 1)
            return matches

        check_size(key, value)
        return await self.network("cas", key, swap)

    async def scan(self, prefix, after="", limit=1000):
        """One record at a time, as a real scan is no snapshot either."""

        def following():
            keys = [key for key in self.records if key.startswith(prefix) and key > after]
            return [(key, self.records[key]) for key in sorted(keys)[:1]]

        found = []
        while len(found) < limit and (item := await self.network("scan", prefix, following)):
            found += item
            after = item[0][0]
        return found

    async def delete(self, key):
        await self.network("delete", key, lambda: self.records.pop(key, None))

    async def put_all_if(self, key, edition, values):
        def put():
            if self._has(key, edition):
                for name, value in values.items():
                    self.records.setdefault(name, Record(value, first_edition()))

        await self.network("put", max(values, default=key), put)

    async def delete_if(self, key, edition):
        return await self.network(
            "delete", key, lambda: self._has(key, edition) and bool(self.records.pop(key))
        )

    def _has(self, key, edition):
        return key in self.records and self.records[key].edition == edition

    async def close(self):
        pass


class Hold:
    """A network that stops its client before the first call that matches, until released."""

    def __init__(self, call: str, prefix: str) -> None:
        self._call, self._prefix = call, prefix
        self.reached, self.released = asyncio.Event(), asyncio.Event()

    async def __call__(self, call: str, key: str, effect: Effect) -> Any:
        if call == self._call and key.startswith(self._prefix):
            self.reached.set()
            await self.released.wait()
        return effect()


class Delay:
    """A network on which writes time out, and land when the test says so."""

    def __init__(self) -> None:
        self._effects: list[Effect] = []

    async def __call__(self, call: str, key: str, effect: Effect) -> Any:
        if call in ("get", "scan"):
            return effect()
        self._effects.append(effect)
        raise StoreAway("timed out")

    def land(self) -> None:
        for effect in self._effects:
            effect()
