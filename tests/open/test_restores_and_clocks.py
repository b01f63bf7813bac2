"""Only clocks say whether the others served a store before a restore elsewhere, or during it."""

from types import SimpleNamespace

import pytest

from shoal.store import guard, mark
from tests.store.test_mark import Coordinator, used_store
from tests.store.test_restores import is_served, restored_copy


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-long-absence-made-a-restore-a-drill.md"
)
async def test_a_clock_that_was_ahead_makes_no_drill_of_a_real_restore(tmp_path, monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    old, _ = await used_store(tmp_path)
    other, tomorrow_s = Coordinator(tmp_path, "b", old), mark.time.time() + 86_400
    with monkeypatch.context() as patch:
        patch.setattr(mark, "time", SimpleNamespace(time=lambda: tomorrow_s))
        for _ in range(5):
            await other.serve()
    await Coordinator(tmp_path, "a", await restored_copy(old, tmp_path), host="new").serve()
    await is_served(Coordinator(tmp_path, "a", old))
    assert not await is_served(other)
