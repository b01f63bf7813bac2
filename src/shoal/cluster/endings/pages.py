"""The log in the store: a head that takes new entries, and the pages that it has been before."""

import asyncio
import hashlib
import logging
from collections.abc import AsyncIterator, Callable, Sequence

import msgspec

from shoal.cluster.endings.entries import FIRST_STAMP, PAGE_ENTRIES, Entry, Page
from shoal.store import identity
from shoal.store.base import Record, Store, StoreAway
from shoal.store.checksums import Damaged
from shoal.store.sound import sound_page

log = logging.getLogger(__name__)

HEAD = "endings/head"  # It sorts first, so a backup has every page that came before its head.
PREFIX = "endings/page/"
READ_AT_ONCE, APPENDED_AT_ONCE = 1024, 256  # Entries.
SKIPPED = 1 << 20  # Positions after the last page. Thousands of heads together have fewer.

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(Page).decode


def page_of(record: Record | None) -> Page:
    return _decode(record.value) if record else Page()


async def read_head(store: Store, may_be_stale: bool = False) -> Record | None:
    """A damaged one is replaced. The folders give its entries back."""
    while True:
        try:
            return await (store.peek if may_be_stale else store.get)(HEAD)
        except StoreAway as failure:
            damage = failure.__cause__
            if not isinstance(damage, Damaged) or damage.key != HEAD or damage.edition is None:
                raise
            await _replace_head(store, damage.edition)
            may_be_stale = False


async def _replace_head(store: Store, edition: int) -> None:
    """With one that begins above every stamp that it can have given out."""
    found = await identity.read(store)
    low, high = Page().next_stamp(found.begun if found else 0), 1 << 64
    while high - low > 1:  # For the last page's start, since no store scans backwards.
        middle = (low + high) // 2
        low, high = (middle, high) if await sound_page(store, PREFIX, _place(middle), 1) else (low, middle)
    last = Page(low + SKIPPED)
    await store.put_if_absent(f"{_place(last.start)}-skipped", _encode(last))  # If the next is damaged too.
    if await store.cas(HEAD, edition, _encode(Page(last.start + 1))):
        log.error("the store's record %r was damaged, and is replaced: check the store's disk", HEAD)


async def next_stamp(store: Store) -> int:
    found, record = await asyncio.gather(identity.read(store), read_head(store))
    return page_of(record).next_stamp(found.begun if found else 0)


async def append(store: Store, entries: Sequence[Entry], above: int = 0) -> list[Entry]:
    """Returns them with their stamps. After a failure they may be there, which is harmless.

    All stamps from now on are `above` that one.
    """
    while True:
        found, record = await asyncio.gather(identity.read(store), read_head(store))
        old, found = page_of(record), found or identity.StoreIdentity("")
        new = old.followed_by(entries, max(found.begun, above // FIRST_STAMP), found.is_trial)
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
    after, limit = _place(start), READ_AT_ONCE // APPENDED_AT_ONCE
    while some := await sound_page(store, PREFIX, after, limit):
        yield (read := {key: page_of(record) for key, record in some})
        if len(some) < limit:
            return
        limit = READ_AT_ONCE // max(PAGE_ENTRIES, *(len(page.entries) for page in read.values())) or 1
        after = some[-1][0]


async def thin(store: Store, key: str, is_needed: Callable[[Entry], bool]) -> None:
    """If another changes the page meanwhile, the next time will do. The last stays, to place a new head."""
    if record := await store.get(key):
        page = page_of(record)
        kept = tuple(filter(is_needed, page.entries))
        if not kept and await sound_page(store, PREFIX, key, 1):
            await store.delete(key)
        elif kept != page.entries:
            await store.cas(key, record.edition, _encode(Page(page.start, kept)))


def _place(start: int) -> str:
    return f"{PREFIX}{start:020}"
