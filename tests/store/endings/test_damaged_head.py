"""A damaged head is replaced while the cluster runs, and the log keeps its order and its entries."""

import asyncio

import pytest

from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import SPARE_S, Deleted, Entry, TermsEnded
from shoal.cluster.endings.folder import DAY_S
from shoal.store.base import StoreAway
from shoal.store.checksums import Damaged
from tests.clusters import eventually
from tests.store.endings.test_copies import SOON_S, no_flushes, stored_entries  # noqa: F401
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator
from tests.store.test_orders import store_with_a_key


def damage_head(store):
    async def network(call, key, effect):
        await asyncio.sleep(0)
        if (call, key) == ("get", pages.HEAD) and store.records[key] == damaged:
            raise StoreAway from Damaged(key, damaged)
        return effect()

    damaged, store.network = store.records[pages.HEAD], network


@pytest.mark.parametrize("entries", [1, 40])
async def test_stamps_rise_however_often_it_is_damaged_and_however_many_replace_it(tmp_path, entries):
    store, _ = await store_with_a_key(tmp_path)
    stamps = [(await endings_in(store).append(TermsEnded())).stamp for _ in range(entries)]
    for _ in range(3):
        damage_head(store)
        new = await asyncio.gather(*(endings_in(store).append(TermsEnded()) for _ in range(3)))
        assert len(set(new)) == 3 and set(new) <= set(await stored_entries(store))
        assert min(each.stamp for each in new) > max(stamps)
        stamps += [each.stamp for each in new]


async def test_stamps_rise_although_every_page_is_spent(tmp_path, monkeypatch):
    monkeypatch.setattr(pages, "SKIPPED", 2 * pages.APPENDED_AT_ONCE)
    store, _ = await store_with_a_key(tmp_path)
    for _ in range(9):
        *_, last = await pages.append(store, [Entry(Deleted(str(n), b"", ""), SOON_S) for n in range(200)])
    await (await Coordinator(tmp_path, "a", store).serve()).copier.compare(SOON_S + SPARE_S + DAY_S)
    assert len(await store.scan(pages.PREFIX)) == 1
    damage_head(store)
    assert (await endings_in(store).append(TermsEnded())).stamp > last.stamp


async def test_a_running_steward_gives_its_entries_back(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.steward.copier.LOOK_S", 0.01)
    store, _ = await store_with_a_key(tmp_path)
    copier = (await Coordinator(tmp_path, "a", store).serve()).copier
    running = asyncio.create_task(copier.run())
    await eventually(lambda: copier._compared.id)
    entry = await endings_in(store).append(Deleted("private", b"", "no parts"), SOON_S)
    assert await copier.copy(entry.stamp)
    damage_head(store)
    damaged = store.records[pages.HEAD]
    await eventually(lambda: (head := store.records[pages.HEAD]) != damaged and b"private" in head.value)
    running.cancel()
    await asyncio.wait([running])


async def test_no_steward_says_that_it_has_an_entry_which_was_lost_first(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    copier = (await Coordinator(tmp_path, "a", store).copy()).copier
    entry = await endings_in(store).append(TermsEnded())
    damage_head(store)
    assert not await copier.copy(entry.stamp)
