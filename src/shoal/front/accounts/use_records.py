"""The store's pages and totals of use. `shoal.front.charges` says what they hold."""

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Callable, Container, Iterable
from functools import partial
from typing import TypeVar

import msgspec

from shoal.errors import BadInput
from shoal.front.accounts import legacy, readings
from shoal.front.charges import RETRIED_FOR_MINUTES, Charge, Page, Reading, Total, minute_of
from shoal.front.ids import records as ids
from shoal.store.base import Store, scan_all
from shoal.store.sound import passing_damage, scan_sound, sound_page

PAGES, TOTALS = "charges/", "use/"
RUNNING_KEY = "clock/charges"  # The cluster's running time in seconds. Each sweep adds to it.
SETTLED_KEY = "clock/settled"  # A running time from before which no job is still open. Pages close by it.
COPIES = "readings/"  # By front, while it has no keeper: a block of readings for each of its processes.
FIRST_MINUTE = 1  # The ids of releases before 0.4 count as bound in the one before.
PAGE_KEPT_S = 2 * 60 * RETRIED_FOR_MINUTES  # So every reading has at least a day to reach its page.
SWEPT_AT_ONCE, IDS_READ_AT_ONCE = 8, 32
UNUSED = {"requests": 0, "tokens": 0}

Kept = TypeVar("Kept", Page, Total, float, dict[str, bytes])

_encode = msgspec.msgpack.Encoder().encode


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


def _page_key(account: str, minute: int) -> str:
    return f"{PAGES}{minute:09d}/{account}"


async def read_page(store: Store, account: str, minute: int) -> Page:
    """It may be stale, and is empty if it is damaged."""
    with passing_damage():
        if record := await store.peek(_page_key(account, minute)):
            return msgspec.msgpack.decode(record.value, type=Page)
    return Page()


async def _is_still_bound(store: Store, reading: Reading) -> bool:
    with passing_damage():
        if (record := await store.get(ids.PREFIX + reading.id_key)) is None:
            return False
        if record.value != ids.LOST:  # No retry of a lost id is accepted.
            bound = ids.decode(record.value)
            return bool(bound.version) and minute_of(bound.minute, reading.minute) == reading.minute
    return True


async def merge(
    store: Store, account: str, minute: int, own: list[Reading], fresh: Container[int] = ()
) -> tuple[dict[int, Page], dict[int, Charge]]:
    """Returns the pages by minute, and the charges by reading."""
    pages: dict[int, Page] = {}
    charges: dict[int, Charge] = {}
    while own:
        pages[minute], merged, own = await _merge_page(store, _page_key(account, minute), own, fresh)
        charges |= {id: charges[id] + each if id in charges else each for id, each in merged.items()}
        minute += 1
    return pages, charges


async def _merge_page(
    store: Store, key: str, own: list[Reading], fresh: Container[int]
) -> tuple[Page, dict[int, Charge], list[Reading]]:
    """A reading whose id a restore has forgotten adds nothing, since its retry pays in another page.

    The `fresh` readings' ids were just bound in this very store. So was any that the page knows.
    """
    charges: dict[int, Charge] = {}
    passed: list[Reading] = []
    doubted: list[Reading] = []
    bound: set[int] = set()

    def merging(page: Page) -> Page:
        nonlocal charges, passed, doubted
        sure, doubted = list[Reading](), []
        for each in own:
            is_known = not each.id_key or each.request in page.charges or each.id in fresh or each.id in bound
            (sure if is_known or page.is_full else doubted).append(each)
        charges, passed = page.merge_all(sure)
        charges |= {each.id: Charge() for each in doubted}
        return page

    page = await _change(store, key, Page, merging)
    for at in range(0, len(doubted), IDS_READ_AT_ONCE):
        some = doubted[at : at + IDS_READ_AT_ONCE]
        answers = await asyncio.gather(*(_is_still_bound(store, each) for each in some))
        bound.update(each.id for each, is_bound in zip(some, answers, strict=True) if is_bound)
    if bound:
        page = await _change(store, key, Page, merging)
    return page, charges, passed


async def count(store: Store, account: str, pages: dict[int, Page]) -> None:
    await _change(store, TOTALS + account, Total, partial(_counting, Total.count, pages))


async def make_sure_of(store: Store, found: Iterable[Reading]) -> None:
    """That the store has these, which their own fronts may have lost. If it has, nothing is written."""
    pages = defaultdict[tuple[str, int], list[Reading]](list)
    for each in found:
        pages[each.account, each.minute].append(each)
    for (account, minute), own in pages.items():
        with passing_damage(), contextlib.suppress(BadInput):  # Its charges may outgrow a page.
            merged, _ = await merge(store, account, minute, own)
            await count(store, account, merged)


async def put_copy(store: Store, front: str, owner: str, block: bytes) -> None:
    await _change(store, COPIES + front, dict[str, bytes], lambda blocks: blocks | {owner: block})


async def charge_copies(store: Store) -> None:
    """Each block then goes, unless its owner has written it again meanwhile."""

    def without(charged: dict[str, bytes], blocks: dict[str, bytes]) -> dict[str, bytes]:
        return {owner: block for owner, block in blocks.items() if block != charged.get(owner)}

    async for key, record in scan_sound(store, COPIES):
        if blocks := msgspec.msgpack.decode(record.value, type=dict[str, bytes]):
            await make_sure_of(
                store, (each for block in blocks.values() for each in readings.parse(block).values())
            )
            await _change(store, key, dict[str, bytes], partial(without, blocks))


async def running_s(store: Store) -> float | None:
    """None before the first sweep, and while its record is damaged or lost."""
    with passing_damage():
        if record := await store.get(RUNNING_KEY):
            return msgspec.msgpack.decode(record.value, type=float)
    return None


async def last_minute(store: Store) -> int:
    """That the totals show the running time to have reached. No later page is closed."""
    minute = FIRST_MINUTE
    async for _, record in scan_sound(store, TOTALS):
        total = msgspec.msgpack.decode(record.value, type=Total)
        minute = max(minute, total.open_from, *total.counted)
    return minute


async def read_all(store: Store) -> dict[str, dict[str, int]]:
    used = await legacy.read_all(store)
    async for key, record in scan_all(store, TOTALS):
        total, account = msgspec.msgpack.decode(record.value, type=Total), key.removeprefix(TOTALS)
        requests, tokens = used.get(account, (0, 0))
        used[account] = requests + total.requests, tokens + total.tokens
    return {account: dict(zip(UNUSED, amounts, strict=True)) for account, amounts in used.items()}


async def sweep(
    store: Store, elapsed_s: float, swept_s: float = math.inf, job_minute: float = math.inf
) -> float:
    """Deletes the old pages, and returns the running time. The oldest open job came in `job_minute`.

    `elapsed_s` of uptime has passed since the caller's last sweep, which returned `swept_s`. It counts from
    there, so that time which another sweeper has counted meanwhile is not added again.
    """
    last_s = await running_s(store) or 60.0 * await last_minute(store)
    own_s = max(last_s, min(last_s, swept_s) + elapsed_s)
    now_s = await _change(store, RUNNING_KEY, float, lambda stored_s: max(stored_s, own_s))
    # It catches up at twice the pace, so the last readings of a job that held it have half a day to come.
    most_s, settled_s = min(now_s, 60 * job_minute), 0.0
    with passing_damage():
        settled_s = await _change(
            store,
            SETTLED_KEY,
            float,
            lambda was_s: max(was_s, min((was_s or now_s) + 2 * elapsed_s, most_s), 1.0),
        )
    until, after = (settled_s - PAGE_KEPT_S) // 60, ""
    while found := await sound_page(store, PAGES, after, SWEPT_AT_ONCE):
        for after, record in found:
            minute, _, account = after.removeprefix(PAGES).partition("/")
            if int(minute) >= until:
                return now_s
            pages = {int(minute): msgspec.msgpack.decode(record.value, type=Page)}
            with passing_damage():
                await _change(store, TOTALS + account, Total, partial(_counting, Total.close, pages))
                await store.delete(after)
    return now_s
