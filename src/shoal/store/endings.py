"""What a user has ended stays ended: the front notes it in its folder before it confirms that.

A store that is restored or forced gets these changes again, from each folder that meets it.
"""

import asyncio
import bisect
import contextlib
import hashlib
import itertools
import time
from pathlib import Path

import msgspec

from shoal.durable import write_private
from shoal.store import summed
from shoal.store.base import Store, StoreAway, scan_large

FOLDER = "endings"
FOR_GOOD = 10**12 - 1
READ_AT_ONCE, PAGE_BYTES = 128, 1 << 20
SPARE_S = 30 * 86_400  # A note outlives its use by this, so that a clock that is ahead drops none.


class Deleted(msgspec.Struct, frozen=True, tag=True):
    key: str
    holding: bytes  # Tells the record from a later one under that key.
    dependants: str  # The prefix of the records that go with it.
    readers: tuple[str, ...] = ()  # While the store has any of these keys, the dependants are left to expire.

    async def repeat(self, store: Store) -> None:
        if (record := await store.get(self.key)) and self.holding in record.value:
            await store.delete(self.key)

    async def delete_dependants(self, store: Store) -> None:
        if any([await store.get(key) for key in self.readers]):
            return
        async for key, _ in scan_large(store, self.dependants):
            await store.delete(key)


class Taken(msgspec.Struct, frozen=True, tag=True):
    """A record that its first writer keeps."""

    key: str
    value: bytes

    async def repeat(self, store: Store) -> None:
        await store.put_if_absent(self.key, self.value)


class Marked(msgspec.Struct, frozen=True, tag=True):
    """A word for the `marks` of a record that is otherwise sealed. Its readers know what to make of it."""

    key: str
    holding: bytes  # As in `Deleted`.
    mark: str

    async def repeat(self, store: Store) -> None:
        while (record := await store.get(self.key)) and self.holding in record.value:
            fields = msgspec.msgpack.decode(record.value)
            if self.mark in (marks := fields.setdefault("marks", [])):
                return
            marks.append(self.mark)
            await store.cas(self.key, record.revision, msgspec.msgpack.encode(fields))


Ending = Deleted | Taken | Marked


async def note(folder: Path, ending: Ending, until_s: int = FOR_GOOD) -> None:
    value = msgspec.msgpack.encode(ending)
    path = folder / FOLDER / f"{until_s:012d}-{hashlib.sha256(value).hexdigest()[:32]}"
    try:
        if not path.exists():
            await asyncio.to_thread(write_private, path, summed.with_sum(value))
    except OSError as error:
        raise StoreAway(f"this coordinator cannot save that: {error.strerror}") from None


async def repeat(folder: Path, store: Store) -> None:
    async def repeat_each() -> None:
        for ending in noted:
            await ending.repeat(store)
            if isinstance(ending, Deleted):
                await ending.delete_dependants(store)

    async def may_be_undone(ending: Ending) -> bool:
        if isinstance(ending, Taken) or (isinstance(ending, Deleted) and ending.dependants in filled):
            return True
        return bool((record := await store.get(ending.key)) and ending.holding in record.value)

    every, undone = await asyncio.to_thread(_read, folder), []
    filled = await _filled(store, sorted(each.dependants for each in every if isinstance(each, Deleted)))
    for start in range(0, len(every), READ_AT_ONCE):
        some = every[start : start + READ_AT_ONCE]
        undone += list(itertools.compress(some, await asyncio.gather(*map(may_be_undone, some))))
    noted = iter(undone)
    await asyncio.gather(*(repeat_each() for _ in range(16)))


async def _filled(store: Store, prefixes: list[str]) -> set[str]:
    """Those of the sorted `prefixes` that may have a record which is not empty. One scan covers many."""
    filled: set[str] = set()
    after, passed, limit = "", 0, 1
    while passed < len(prefixes):
        try:
            page = await store.scan("", max(after, prefixes[passed]), limit)
        except StoreAway:  # The cause may be a large or damaged record under none of them.
            if limit == 1:
                return filled.union(prefixes[passed:])
            limit = 1
            continue
        for after, record in page:
            last = bisect.bisect(prefixes, after) - 1
            passed = last + (not after.startswith(prefixes[last]))
            if record.value and passed == last:
                filled.add(prefixes[last])
                passed += 1
        if len(page) < limit:
            break
        limit = min(2 * limit, READ_AT_ONCE) if sum(len(each.value) for _, each in page) < PAGE_BYTES else 1
    return filled


def forget_spent(folder: Path) -> None:
    for path in (folder / FOLDER).glob("*"):
        if path.name < f"{int(time.time()) - SPARE_S:012d}":
            with contextlib.suppress(OSError):
                path.unlink()


def _read(folder: Path) -> list[Ending]:
    noted = []
    for path in (folder / FOLDER).glob("*"):
        with contextlib.suppress(OSError, msgspec.DecodeError):
            noted.append(msgspec.msgpack.decode(summed.checked(path.read_bytes()), type=Ending))
    return noted
