"""The log in the store: a head that takes new entries, and the pages that it has been before."""

import asyncio
import hashlib
from collections.abc import AsyncIterator, Callable, Sequence

import msgspec

from shoal.cluster.endings.entries import Entry, Page
from shoal.store import identity
from shoal.store.base import Record, Store
from shoal.store.sound import sound_page

HEAD = "endings/head"  # It sorts first, so a backup has every page that came before its head.
PREFIX = "endings/page/"
READ_AT_ONCE, APPENDED_AT_ONCE = 32, 256

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Page).decode


def page_of(record: Record | None) -> Page:
    return _decode(record.value) if record else Page()


async def next_stamp(store: Store) -> int:
    found, record = await asyncio.gather(identity.read(store), store.get(HEAD))
    return page_of(record).next_stamp(found.begun if found else 0)


async def append(store: Store, entries: Sequence[Entry]) -> list[Entry]:
    """Returns them with their stamps. After a failure they may be there, which is harmless."""
    while True:
        found, record = await asyncio.gather(identity.read(store), store.get(HEAD))
        old, found = page_of(record), found or identity.StoreIdentity("")
        new = old.followed_by(entries, found.begun, found.is_trial)
        if record and new.start != old.start:
            # A restored head may go on in another way than the backup's later pages, so content names it too.
            digest = hashlib.sha256(record.value).hexdigest()[:16]
            await store.put_if_absent(f"{_place(old.start)}-{digest}", record.value)
        value = _encode(new)
        if (
            await store.cas(HEAD, record.edition, value)
            if record
            else (await store.put_if_absent(HEAD, value)).value == value
        ):
            return list(new.entries[-len(entries) :])


async def since(store: Store, start: int) -> AsyncIterator[dict[str, Page]]:
    """The sound pages that begin there or later, by their keys, some at a time."""
    after = _place(start)
    while some := await sound_page(store, PREFIX, after, READ_AT_ONCE):
        yield {key: page_of(record) for key, record in some}
        if len(some) < READ_AT_ONCE:
            return
        after = some[-1][0]


async def thin(store: Store, key: str, is_needed: Callable[[Entry], bool]) -> None:
    """If another changes the page meanwhile, the next time will do."""
    if record := await store.get(key):
        page = page_of(record)
        if not (kept := tuple(filter(is_needed, page.entries))):
            await store.delete(key)
        elif kept != page.entries:
            await store.cas(key, record.edition, _encode(Page(page.start, kept)))


def _place(start: int) -> str:
    return f"{PREFIX}{start:020}"
