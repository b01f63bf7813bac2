"""The six calls that every store offers. All other logic is written once, above them.

All but `scan` and `peek` are linearizable. A write is acknowledged once it is on disk, or on a majority's.
After about 7 s a call raises `StoreAway`, and a write may then have happened, or happen later.
"""

import asyncio
import contextlib
import itertools
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable
from typing import NamedTuple, Protocol, TypeVar, runtime_checkable

from shoal.errors import BadInput

MAX_VALUE_BYTES = 15 << 20  # MongoDB's limit is 16 MiB, with the key and the field names.
MAX_PAGE = 200


class Record(NamedTuple):
    value: bytes
    edition: int


class StoreAway(Exception):
    """The store did not answer in time. A write may have happened, or may yet happen."""


class Store(Protocol):
    """Each call but `scan` and `peek` is linearizable, and a write is durable when it returns."""

    async def get(self, key: str) -> Record | None: ...

    async def peek(self, key: str) -> Record | None:
        """A `get` that costs a replica set no write. What it returns is durable, but may be stale."""

    async def put_if_absent(self, key: str, value: bytes) -> Record:
        """Return the record that the key now has, whoever wrote it."""

    async def cas(self, key: str, edition: int, value: bytes) -> bool:
        """Replace the value if the record has this edition. It then has the next one."""

    async def scan(self, prefix: str, after: str = "", limit: int = 1000) -> list[tuple[str, Record]]:
        """Records in order of key, above the whole key `after`.

        It sees every write that ended before it began, but it is not a snapshot.
        """

    async def delete(self, key: str) -> None: ...

    async def close(self) -> None: ...


@runtime_checkable
class Fenced(Protocol):
    """A store that can go back in time between two calls has these too. Each checks and writes at once."""

    async def put_all_if(self, key: str, edition: int, values: dict[str, bytes]) -> None:
        """Adds those that are absent, if the record `key` has this edition. They must fit in one record."""

    async def delete_if(self, key: str, edition: int) -> bool:
        """It may say False although an attempt that timed out has deleted it."""


S = TypeVar("S", bound=Store)


@contextlib.asynccontextmanager
async def closing(store: S) -> AsyncIterator[S]:
    try:
        yield store
    finally:
        await store.close()


async def scan_all(
    store: Store, prefix: str, after: str = "", page: int = MAX_PAGE
) -> AsyncIterator[tuple[str, Record]]:
    while True:
        found = await store.scan(prefix, after, page)
        for item in found:
            yield item
        if len(found) < page:
            return
        after = found[-1][0]


async def scan_large(store: Store, prefix: str, after: str = "") -> AsyncIterator[tuple[str, Record]]:
    """Like `scan_all`, for records of which a page may not fit in one call's time. It fails twice as late."""
    page = MAX_PAGE
    while True:
        try:
            found = await store.scan(prefix, after, page)
        except StoreAway:
            if page == 1:
                raise
            page = 1
            continue
        for item in found:
            yield item
        if len(found) < page:
            return
        after, page = found[-1][0], min(2 * page, MAX_PAGE)


async def update(store: Store, key: str, change: Callable[[bytes], bytes]) -> None:
    """Changes the record, if there is one, whoever else writes it meanwhile."""
    while record := await store.get(key):
        if await store.cas(key, record.edition, change(record.value)):
            return


async def upsert(store: Store, key: str, change: Callable[[bytes], bytes]) -> None:
    """Like `update`, where a missing record is an empty one."""
    while True:
        record = await store.get(key) or await store.put_if_absent(key, b"")
        if await store.cas(key, record.edition, change(record.value)):
            return


async def for_all(keys: Iterable[str], call: Callable[[str], Awaitable[None]]) -> None:
    """Many at a time, so that their calls share the store's rounds."""
    waiting = iter(keys)
    while some := list(itertools.islice(waiting, MAX_PAGE)):
        for failure in filter(None, await asyncio.gather(*map(call, some), return_exceptions=True)):
            raise failure


def first_edition() -> int:
    """Random, so that an edition from before a delete does not match the key's next record."""
    return secrets.randbits(52)


def prefix_end(prefix: str) -> str:
    """A string above all keys with this prefix. The last code point is not used in keys."""
    return prefix + "\U0010ffff"


def check_size(key: str, value: bytes) -> None:
    if len(value) > MAX_VALUE_BYTES:
        raise BadInput(f"the record {key!r} has {len(value)} bytes, and the limit is {MAX_VALUE_BYTES}")
