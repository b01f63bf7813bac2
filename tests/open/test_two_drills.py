"""A folder remembers only the last store that it left at another place."""

import pytest

from shoal.store import guard, mark
from shoal.store.backup import back_up, restore
from tests.store.fakes import MemoryStore
from tests.store.test_mark import Coordinator, used_store
from tests.store.test_restores import is_served


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/what-a-restore-still-gets-wrong.md"
)
async def test_two_drills_at_different_places_stop_no_other_coordinator(tmp_path, monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    live, _ = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", live).serve()
    await back_up(live, tmp_path / "backup", "credit/", "credit/head")
    for host in "spare", "another":
        await restore(copy := MemoryStore(), tmp_path / "backup", mark.Witness(tmp_path / "a").read())
        for _ in range(5):
            await Coordinator(tmp_path, "a", copy, host=host).serve()
            await other.serve()
    await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other)
