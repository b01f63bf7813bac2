import pytest

from shoal.store import guard
from tests.store.test_mark import Coordinator, used_store
from tests.store.test_restores import is_served, restored_copy

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/what-a-restore-still-gets-wrong.md"
)


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def test_a_drill_in_a_live_coordinators_own_folder_stops_no_other(tmp_path):
    live, _ = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", live).serve()
    await Coordinator(tmp_path, "a", await restored_copy(live, tmp_path)).serve()
    await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other)


async def test_a_coordinator_that_joined_after_a_restore_warns_others_of_the_store_from_before(tmp_path):
    old, first = await used_store(tmp_path)
    await Coordinator(tmp_path, "b", await restored_copy(old, tmp_path)).serve()
    await is_served(Coordinator(tmp_path, "b", old))
    assert not await is_served(first)
