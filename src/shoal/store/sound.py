"""For work on many unrelated records, which one damaged record must not stop."""

import functools
import logging
from collections.abc import AsyncIterator

from shoal.store.base import MAX_PAGE, Record, Store, StoreAway, scan_large
from shoal.store.checksums import ADVICE, Damaged

log = logging.getLogger(__name__)


def damaged_key(failure: StoreAway) -> str | None:
    return failure.__cause__.key if isinstance(failure.__cause__, Damaged) else None


@functools.lru_cache(1000)
def _report(key: str) -> None:
    log.error("the store's record %r is damaged, and is passed over: %s", key, ADVICE)


def _key_to_pass(failure: StoreAway, prefix: str, after: str) -> str | None:
    if not isinstance(key := damaged_key(failure), str) or key <= after or not key.startswith(prefix):
        return None
    _report(key)
    return key


async def sound_page(store: Store, prefix: str, after: str, limit: int) -> list[tuple[str, Record]]:
    """Like `Store.scan`, without the damaged records."""
    found: list[tuple[str, Record]] = []
    step = limit
    while step := min(step, limit - len(found)):
        try:
            page = await store.scan(prefix, after, step)
        except StoreAway as failure:
            if not (key := _key_to_pass(failure, prefix, after)):
                raise
            after, step = (key, limit) if step == 1 else (after, step // 2)
            continue
        found += page
        if len(page) < step:
            break
        after = page[-1][0]
    return found


async def scan_sound(store: Store, prefix: str) -> AsyncIterator[tuple[str, Record]]:
    after = ""
    while True:
        page = await sound_page(store, prefix, after, MAX_PAGE)
        for item in page:
            yield item
        if len(page) < MAX_PAGE:
            return
        after = page[-1][0]


async def scan_large_sound(store: Store, prefix: str, after: str = "") -> AsyncIterator[tuple[str, Record]]:
    while True:
        try:
            async for item in scan_large(store, prefix, after):  # It fails only with a page of one record.
                yield item
            return
        except StoreAway as failure:
            if not (key := _key_to_pass(failure, prefix, after)):
                raise
            after = key
