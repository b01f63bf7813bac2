"""Keeps one damaged record from stopping work on the others, and tells of it."""

import contextlib
import functools
import logging
import math
import time
from collections.abc import AsyncIterator, Iterator

from shoal.store.base import MAX_PAGE, Record, Store, StoreAway, scan_large
from shoal.store.checksums import ADVICE, Damaged

log = logging.getLogger(__name__)

STOPPED_FOR_S = 15.0  # Longer than any vital work rests before it tries again.

_stopped_s = -math.inf  # When damage last stopped this process's vital work.


def damaged_key(failure: StoreAway) -> str | None:
    return failure.__cause__.key if isinstance(failure.__cause__, Damaged) else None


def is_damage(failure: StoreAway) -> bool:
    """Of one record, or of the file around it."""
    return ADVICE in str(failure)


@functools.lru_cache(1000)
def _log_once(message: str) -> None:
    log.error("%s", message)


def report(failure: StoreAway) -> None:
    if is_damage(failure):
        _log_once(str(failure))


@contextlib.contextmanager
def passing_damage() -> Iterator[None]:
    """A damaged record holds up only what needs it."""
    try:
        yield
    except StoreAway as failure:
        if not damaged_key(failure):
            raise


@contextlib.contextmanager
def vital() -> Iterator[None]:
    """For work without which the process is of no use."""
    global _stopped_s
    try:
        yield
    except StoreAway as failure:
        if is_damage(failure):
            _stopped_s = time.monotonic()
            report(failure)
        raise


def is_stopped() -> bool:
    """Whether damage keeps this process from its vital work."""
    return time.monotonic() < _stopped_s + STOPPED_FOR_S


def _key_to_pass(failure: StoreAway, prefix: str, after: str) -> str | None:
    if not isinstance(key := damaged_key(failure), str) or key <= after or not key.startswith(prefix):
        return None
    report(failure)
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
