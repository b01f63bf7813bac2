"""0.2.1 can go back to a store until its upgrade has ended, and never after, since it reads no signed id.

`benchmarks/cluster/downgrade.py` shows the same with that release itself.
"""

import asyncio
from unittest.mock import Mock

import msgspec
import pytest

from shoal.front.requests.versions import Versions
from shoal.store import mark, summed, tally
from shoal.store.backup import back_up, restore
from shoal.store.base import update
from tests.store.fakes import MemoryStore
from tests.store.test_mark import Coordinator, every_call_is_checked  # noqa: F401

BEATS = 4


class OldMark(msgspec.Struct):
    """As 8a0946a reads a mark, before it serves, restores or forces a store."""

    id: str
    begun: int = 0
    founded: bool = False
    secret: str = ""
    past: frozenset[str] = frozenset()
    beats: dict[str, int] = {}
    owed: bool = False
    doubted: bool = False
    paces: dict[str, list] = {}


@pytest.fixture(autouse=True)
def short_day(monkeypatch):
    monkeypatch.setattr(mark, "UPGRADE_BEATS", BEATS)


async def old_release_beats(store) -> bool:
    try:
        await update(store, mark.KEY, lambda old: msgspec.json.encode(msgspec.json.decode(old, type=OldMark)))
    except msgspec.ValidationError:
        return False
    return True


async def old_store() -> MemoryStore:
    store = MemoryStore()
    await store.put_if_absent(mark.KEY, msgspec.json.encode(OldMark("old", beats={"a": 9, "gone": 9})))
    return store


async def serve(coordinator: Coordinator, beats: int) -> Coordinator:
    for _ in range(beats):
        await coordinator.serve()
    return coordinator


async def test_an_upgrade_ends_after_a_day_in_which_the_old_release_did_not_serve(tmp_path):
    store = await old_store()
    a, b = (Coordinator(tmp_path, name, store) for name in "ab")
    for _ in range(3):
        await serve(a, BEATS - 1)
        await serve(b, BEATS - 1)
        assert await old_release_beats(store)
    await serve(a, BEATS)
    assert not await old_release_beats(store)
    await b.serve()
    assert not await old_release_beats(store)


@pytest.mark.parametrize("bootstrap", [False, True])
async def test_a_new_store_never_was_the_old_releases(tmp_path, bootstrap):
    await Coordinator(tmp_path, "a", store := MemoryStore(), bootstrap).store.get("anything")
    assert not await old_release_beats(store)


async def test_it_stays_upgraded_through_a_backup_and_a_forced_start(tmp_path):
    await serve(Coordinator(tmp_path, "a", store := await old_store()), BEATS)
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    await restore(restored := MemoryStore(), tmp_path / "backup")
    await mark.set_back(store, "forced")
    assert not await old_release_beats(restored) and not await old_release_beats(store)


@pytest.mark.parametrize("setback", ["restore", "forced start"])
async def test_a_store_that_lost_the_end_of_its_upgrade_gets_it_from_the_first_folder(tmp_path, setback):
    store = await old_store()
    await back_up(store, tmp_path / "backup", "credit/", "credit/head")
    before = dict(store.records)
    await serve(Coordinator(tmp_path, "a", store), BEATS)
    if setback == "restore":
        await restore(store := MemoryStore(), tmp_path / "backup")
    else:
        store.records.update(before)
        await mark.set_back(store, "forced")
    assert await old_release_beats(store)
    a = await Coordinator(tmp_path, "a", store).serve()
    assert not await old_release_beats(store)
    assert msgspec.json.decode(summed.checked(a.witness.path.read_bytes()), type=OldMark)


async def old_front_counts(store, name, known=None) -> bool:
    """As 8a0946a does before it confirms a write. It knows its last count, and does not read the mark."""
    key = f"tally/{name}/front-0"
    while True:
        record, known = known or await store.put_if_absent(key, b"0"), None
        try:
            count = int(record.value) + 1
        except ValueError:
            return False
        if await store.cas(key, record.revision, b"%d" % count):
            return True


async def test_only_coordinators_that_missed_the_upgrade_are_shut_out(tmp_path):
    """0.3.0 counts under the same keys as 0.2.1, and must go on beside this release."""
    store = await old_store()
    await Coordinator(tmp_path, "a", store).serve()
    await serve(Coordinator(tmp_path, "b", store), BEATS + 1)
    assert (await mark.read(store)).stragglers == {"gone"}
    await Coordinator(tmp_path, "c", founded := MemoryStore(), bootstrap=True).serve()
    for each, is_closed in (store, {"a": False, "b": False, "gone": True}), (founded, {"c": False}):
        versions = Versions.__new__(Versions)
        versions._is_store_upgraded, versions._role = False, Mock()
        watching = asyncio.create_task(versions.watch_forever(each))
        while not (versions._is_store_upgraded or watching.done()):
            await asyncio.sleep(0)
        watching.cancel()
        assert {name: not await old_front_counts(each, name) for name in is_closed} == is_closed


async def test_an_old_front_that_slept_through_the_upgrade_confirms_no_write(tmp_path):
    store = await old_store()
    assert await old_front_counts(store, "a")
    known = await store.get(key := "tally/a/front-0")
    (tmp_path / "front-0.tally").write_bytes(summed.with_sum(msgspec.json.encode(tally.Count("old", key, 1))))
    for _ in range(2):
        await tally.close_old_fronts(store, ["a", "gone"])

    new_front = tally.Tally(store, tmp_path, "a", "a/front-0")
    assert await new_front.seems_whole("old") and not await new_front.lacking()
    assert await new_front.count("old")
    assert not await old_front_counts(store, "a", known)
    assert not await old_front_counts(store, "gone")
