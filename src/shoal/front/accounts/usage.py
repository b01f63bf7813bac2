"""What each account has used in all. A front adds its part every few seconds, from a file on its disk."""

import asyncio
import contextlib
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from shoal.durable import write_private
from shoal.store.base import Store, StoreAway, scan_all, upsert

PREFIX = "usage/"
WRITE_EVERY_S = 10.0
SAVE_PAUSE_S = 0.1  # Between writes to the disk, so a kill loses at most about this much.
WRITES_AT_ONCE = 16
LAST_SAVE_S = 2.0
FIRST_ORDERED = 1 << 52  # Before 0.3.1, batches had random numbers below this.
UNUSED = {"requests": 0, "tokens": 0}


class _Batch(msgspec.Struct, array_like=True):
    number: int
    requests: int = 0
    tokens: int = 0


class Usage:
    def __init__(self, store: Store, front: str, folder: Path) -> None:
        self._store, self._mark = store, f"batch of {front}"
        self._path = folder / f"{front.rpartition('/')[2]}.usage"
        self._batches: dict[str, list[_Batch]] = {}  # By account, oldest first, until known to be added.
        self._open: dict[str, _Batch] = {}  # The last of those, if no write has had it yet.
        self._writing, self._has_changed = asyncio.Lock(), asyncio.Event()
        self._adopted: list[Usage] = []
        self._disk = ThreadPoolExecutor(1)  # Its own, since the disk may hang.
        with contextlib.suppress(OSError, msgspec.DecodeError):
            self._batches = msgspec.json.decode(self._path.read_bytes(), type=dict[str, list[_Batch]])
        self._inherited = {batch.number for batches in self._batches.values() for batch in batches}
        self._number = max([FIRST_ORDERED, *self._inherited])

    def adopt(self, index: int, count: int) -> None:
        """Takes on this front's share of the files of fronts that the coordinator no longer runs."""
        family = self._mark.removeprefix("batch of ").rpartition("-")[0]
        for path in self._path.parent.glob("front-*.usage"):
            other = path.stem.removeprefix("front-")
            if other.isdecimal() and int(other) >= count and int(other) % count == index:
                self._adopted.append(Usage(self._store, f"{family}-{other}", path.parent))

    def add(self, account: str, requests: int = 0, tokens: int = 0) -> None:
        if (batch := self._open.get(account)) is None:
            self._number = max(self._number + 1, time.time_ns())
            batch = self._open[account] = _Batch(self._number)
            self._batches.setdefault(account, []).append(batch)
        batch.requests += requests
        batch.tokens += tokens
        self._has_changed.set()

    async def read_all(self) -> dict[str, dict[str, int]]:
        await self.write()
        records = scan_all(self._store, PREFIX)
        return {key.removeprefix(PREFIX): _totals(record.value) async for key, record in records}

    async def write_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            while True:
                await asyncio.sleep(WRITE_EVERY_S)
                await self.write()

    async def write(self) -> None:
        async def write_each(accounts: Iterator[str]) -> None:
            with contextlib.suppress(StoreAway):
                for account in accounts:
                    await self._write_batches(account)

        async with self._writing:
            accounts = iter(list(self._batches))
            await asyncio.gather(*(write_each(accounts) for _ in range(WRITES_AT_ONCE)))
            for other in self._adopted:
                await other.write()
                await other.save()
            self._adopted = [other for other in self._adopted if other._batches]

    async def save(self) -> None:
        """After the last write, so that the file holds just what the store lacks."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAST_SAVE_S):
                await self._save_on_thread()

    async def _write_batches(self, account: str) -> None:
        self._open.pop(account, None)
        batches = list(self._batches[account])
        await upsert(self._store, PREFIX + account, partial(self._added, batches))
        del self._batches[account][: len(batches)]
        if not self._batches[account]:
            del self._batches[account]
        self._has_changed.set()

    def _added(self, batches: list[_Batch], value: bytes) -> bytes:
        """A write that seemed to fail may have landed, so the record names each front's last batch."""
        stored, numbers = _read(value), [batch.number for batch in batches]
        new = (
            batches[numbers.index(stored[self._mark]) + 1 :] if stored.get(self._mark) in numbers else batches
        )
        # An old file may hold batches from before that one. New ones count whatever the clock has done.
        added = range(FIRST_ORDERED, stored.get(self._mark, 0))
        new = [batch for batch in new if not (batch.number in self._inherited and batch.number in added)]
        if not new:
            return value
        stored["requests"] += sum(batch.requests for batch in new)
        stored["tokens"] += sum(batch.tokens for batch in new)
        return msgspec.json.encode(stored | {self._mark: numbers[-1]})

    async def _save_forever(self) -> None:
        while True:
            await self._has_changed.wait()
            self._has_changed.clear()
            await self._save_on_thread()
            await asyncio.sleep(SAVE_PAUSE_S)

    async def _save_on_thread(self) -> None:
        await asyncio.wrap_future(self._disk.submit(self._save, msgspec.json.encode(self._batches)))

    def _save(self, data: bytes) -> None:
        try:
            write_private(self._path, data)
        except OSError:  # A file that stayed behind would have its batches added again.
            with contextlib.suppress(OSError):
                self._path.unlink()


def _read(value: bytes) -> dict[str, int]:
    return UNUSED | msgspec.json.decode(value or b"{}", type=dict[str, int])


def _totals(value: bytes) -> dict[str, int]:
    return {name: amount for name, amount in _read(value).items() if name in UNUSED}
