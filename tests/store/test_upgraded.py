"""0.2.1 can go back to a store until its upgrade has ended, and never after, since it reads no signed id.

`benchmarks/cluster/downgrade.py` shows the same with that release itself.
"""

import msgspec
import pytest

from shoal.store import mark, summed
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
