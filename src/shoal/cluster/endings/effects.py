"""What entries do to a store. A restored or forced one gets them again from each folder that meets it."""

import asyncio
import bisect
import itertools
import logging
from collections.abc import Sequence
from functools import partial
from pathlib import Path

import msgspec

from shoal.cluster import bans
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import (
    FIRST_STAMP,
    Deleted,
    Entry,
    KeyEnded,
    Latest,
    Listed,
    Marked,
    Page,
    Rebound,
    Taken,
    TermsEnded,
    ordered,
)
from shoal.cluster.endings.folder import Folder
from shoal.cluster.state import KEYS_ENDED_KEY, TERMS_KEY
from shoal.ledger import attestations
from shoal.store import formats, identity, keys
from shoal.store.base import Store, StoreAway, scan_large, update, upsert
from shoal.wire.credentials import attestation_name

log = logging.getLogger(__name__)

HELD_AT_ONCE, READ_AT_ONCE, WRITTEN_AT_ONCE = 50_000, 128, 16
PAGE_BYTES = 1 << 20


async def repeat(folder: Path, store: Store) -> None:
    """Any number may do so at once, and be killed at any point."""
    found = await identity.read(store) or identity.StoreIdentity("")
    entries = (each for each in Folder(folder).read() if each.counts_in(found.is_trial))
    latest = await _latest(folder, found)
    await _outrank(store, found, latest)
    await apply_orders(store, list(latest))
    if ends := [each.stamp for each in latest if isinstance(each.act, TermsEnded)]:
        await _end_terms(store, max(ends), found.founded)
    await _end_volunteers_keys(store)
    while some := await asyncio.to_thread(lambda: list(itertools.islice(entries, HELD_AT_ONCE))):
        await _repeat_in_records(store, [each for each in dict.fromkeys(some) if latest.needs(each)])


async def repeat_keys(folder: Path, store: Store) -> None:
    """For a forced store that this folder's steward may not have met yet."""
    if (found := await identity.read(store)) and found.begun:
        latest = await _latest(folder, found)
        await _end_volunteers_keys(
            store, *(each.stamp for each in latest if isinstance(each.act, TermsEnded))
        )
        await _repeat_in_records(store, [each for each in latest if isinstance(each.act, KeyEnded)])


async def outrank_folder(folder: Path, store: Store) -> None:
    if (found := await identity.read(store)) and found.format == formats.FORMAT:
        await _outrank(store, found, await _latest(folder, found))


async def _outrank(store: Store, found: identity.StoreIdentity, latest: Latest) -> None:
    """A restore under a slow clock may begin below lost stamps. Its bans and all later acts must hold."""
    lost, first = max((each.stamp for each in latest), default=0), Page().next_stamp(found.begun)
    if not found.begun or lost < first or lost < await pages.next_stamp(store):
        return
    listed = await bans.read(store)
    top = (lost // FIRST_STAMP + 1) * FIRST_STAMP  # Another folder may have more of that store's entries.
    own = [
        Entry(Listed(on, name, True), stamp=top, is_rehearsed=found.is_trial)
        for on, name in listed.entries()
        if first <= listed.stamps.get(f"{on} {name}", 0) <= top
    ]
    await apply_orders(store, own)
    await pages.append(store, own, above=top - 1)


async def _latest(folder: Path, found: identity.StoreIdentity) -> Latest:
    orders = (each for each in Folder(folder).read_orders() if each.counts_in(found.is_trial))
    return await asyncio.to_thread(Latest, orders)


async def apply_orders(store: Store, entries: Sequence[Entry]) -> None:
    """Those that change the list of bans."""
    if not (orders := [each for each in entries if isinstance(each.act, Listed | Rebound)]):
        return
    await upsert(store, bans.KEY, lambda now: msgspec.json.encode(ordered(bans.read_bans(now), orders)))
    listed = await bans.read(store)
    for attestation in listed.rebound:
        device, _, public_key = attestation.partition("/")
        if attestation_name(device, await attestations.bind(store, device, public_key)) in listed.devices:
            await attestations.rebind(store, device, public_key)


async def note_keys_ended(store: Store, stamp: int) -> None:
    await upsert(store, KEYS_ENDED_KEY, lambda now: b"%d" % max(int(now or 0), stamp))


async def _end_terms(store: Store, stamp: int, is_founded: bool) -> None:
    """Even if new ones followed: the next terms then end the keys that this store still has."""
    record = await store.get(KEYS_ENDED_KEY)
    if int((record and record.value) or 0) < stamp:
        if not is_founded:
            log.warning("the volunteers' terms were ended in the last store, so they are in this one")
            await update(store, TERMS_KEY, lambda _: b"")
        await note_keys_ended(store, stamp)


async def _end_volunteers_keys(store: Store, *stamps: int) -> None:
    """A repair may take an account from before the terms last ended. Ends before 0.4 order no keys."""
    record = await store.get(KEYS_ENDED_KEY)
    if (stamp := max([int((record and record.value) or 0), *stamps])) >= FIRST_STAMP:
        await keys.end_volunteers(store, stamp)


async def _repeat_in_records(store: Store, entries: list[Entry]) -> None:
    """The store has most of them already, and those cost only a share of a read."""

    async def may_be_undone(entry: Entry) -> bool:
        act = entry.act
        if isinstance(act, Deleted | Marked):
            if isinstance(act, Deleted) and act.dependants in filled:
                return True
            return bool((record := await store.get(act.key)) and act.holding in record.value)
        return isinstance(act, Taken | KeyEnded)

    async def repeat_each() -> None:
        for entry in waiting:
            await _repeat_one(store, entry)

    prefixes = {each.act.dependants for each in entries if isinstance(each.act, Deleted)}
    filled, undone = await _filled(store, sorted(prefixes)), []
    for start in range(0, len(entries), READ_AT_ONCE):
        some = entries[start : start + READ_AT_ONCE]
        undone += list(itertools.compress(some, await asyncio.gather(*map(may_be_undone, some))))
    waiting = iter(undone)
    await asyncio.gather(*(repeat_each() for _ in range(WRITTEN_AT_ONCE)))


async def _repeat_one(store: Store, entry: Entry) -> None:
    match entry.act:
        case Deleted(key, holding, dependants, readers):
            if (record := await store.get(key)) and holding in record.value:
                await store.delete(key)
            if not any([await store.get(reader) for reader in readers]):
                async for dependant, _ in scan_large(store, dependants):
                    await store.delete(dependant)
        case Marked(key, holding, word):
            while (record := await store.get(key)) and holding in record.value:
                fields = msgspec.msgpack.decode(record.value)
                if word in (marks := fields.setdefault("marks", [])):
                    return
                marks.append(word)
                await store.cas(key, record.edition, msgspec.msgpack.encode(fields))
        case Taken(key, value):
            await store.put_if_absent(key, value)
        case KeyEnded(account, by_operator, has_successor, closed_only, revoked_below):
            if by_operator and account.startswith(keys.VOLUNTEERS):  # Or it could ask for a new one.
                await store.put_if_absent(keys.PREFIX + account, keys.revoked(account))
            end = partial(
                keys.ended,
                stamp=entry.stamp,
                by_operator=by_operator,
                has_successor=has_successor,
                revoked_below=revoked_below,
                closed_only=closed_only,
            )
            if (record := await store.get(keys.PREFIX + account)) and end(record.value) != record.value:
                await update(store, keys.PREFIX + account, end)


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
