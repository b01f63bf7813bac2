"""The store's pages and totals of use. `shoal.front.charges` says what they hold."""

import contextlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from typing import TypeVar

import msgspec

from shoal.errors import BadInput
from shoal.front.accounts import legacy
from shoal.front.charges import RETRIED_FOR_S, Charge, Page, Reading, Total
from shoal.store.base import Store, StoreAway, scan_all
from shoal.store.sound import damaged_key, sound_page

PAGES, TOTALS = "charges/", "use/"
SWEPT_KEY = "clock/charges"  # The time up to which pages go.
PAGE_KEPT_S = 2 * RETRIED_FOR_S  # So every reading has at least a day to reach its page.
CATCHING_UP = 1.25  # That time rises at most so much faster than a front's uptime, whatever its clock says.
SWEPT_AT_ONCE = 8
UNUSED = {"requests": 0, "tokens": 0}

Kept = TypeVar("Kept", Page, Total, float)

_encode = msgspec.msgpack.Encoder().encode


@contextlib.contextmanager
def passing_damage() -> Iterator[None]:
    """A damaged record holds up only what needs it."""
    try:
        yield
    except StoreAway as failure:
        if not damaged_key(failure):
            raise


async def _change(store: Store, key: str, kind: type[Kept], change: Callable[[Kept], Kept]) -> Kept:
    """A stale read is safe: its write fails, and what it has already is durable."""
    record = await store.peek(key)
    while True:
        kept = change(msgspec.msgpack.decode(record.value, type=kind) if record else kind())
        value = _encode(kept)
        if record is None:
            record = await store.put_if_absent(key, value)
        elif record.value != value:
            if await store.cas(key, record.edition, value):
                return kept
            record = await store.get(key)
        if record and record.value == value:
            return kept


def _counting(count: Callable[[Total, int, Page], None], pages: dict[int, Page], total: Total) -> Total:
    for minute, page in pages.items():
        count(total, minute, page)
    return total


async def merge(
    store: Store, account: str, minute: int, readings: list[Reading]
) -> tuple[Page, list[Charge]]:
    charges: list[Charge] = []

    def merging(page: Page) -> Page:
        charges[:] = map(page.merge, readings)
        return page

    return await _change(store, f"{PAGES}{minute:09d}/{account}", Page, merging), charges


async def count(store: Store, account: str, pages: dict[int, Page]) -> None:
    await _change(store, TOTALS + account, Total, partial(_counting, Total.count, pages))


async def make_sure_of(store: Store, readings: Iterable[Reading]) -> None:
    """That the store has these, which their own fronts may have lost. If it has, nothing is written."""
    pages = defaultdict[tuple[str, int], list[Reading]](list)
    for each in readings:
        pages[each.account, each.minute].append(each)
    for (account, minute), own in pages.items():
        with passing_damage(), contextlib.suppress(BadInput):  # The page may be full.
            page, _ = await merge(store, account, minute, own)
            await count(store, account, {minute: page})


async def open_from(store: Store, account: str) -> int:
    """A stale read is safe: a minute that it calls closed is closed."""
    with passing_damage():
        if record := await store.peek(TOTALS + account):
            return msgspec.msgpack.decode(record.value, type=Total).open_from
    return 0


async def read_all(store: Store) -> dict[str, dict[str, int]]:
    used = await legacy.read_all(store)
    async for key, record in scan_all(store, TOTALS):
        total, account = msgspec.msgpack.decode(record.value, type=Total), key.removeprefix(TOTALS)
        requests, tokens = used.get(account, (0, 0))
        used[account] = requests + total.requests, tokens + total.tokens
    return {account: dict(zip(UNUSED, amounts, strict=True)) for account, amounts in used.items()}


async def sweep(store: Store, now_s: float, elapsed_s: float) -> None:
    """Deletes the old pages. `elapsed_s` has passed since the last sweep."""

    def advance(swept_s: float) -> float:
        return min(now_s - PAGE_KEPT_S, swept_s + CATCHING_UP * elapsed_s if swept_s else now_s)

    until, after = await _change(store, SWEPT_KEY, float, advance) // 60, ""
    while found := await sound_page(store, PAGES, after, SWEPT_AT_ONCE):
        for after, record in found:
            minute, _, account = after.removeprefix(PAGES).partition("/")
            if int(minute) >= until:
                return
            pages = {int(minute): msgspec.msgpack.decode(record.value, type=Page)}
            with passing_damage():
                await _change(store, TOTALS + account, Total, partial(_counting, Total.close, pages))
                await store.delete(after)
