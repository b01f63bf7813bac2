"""A disk that hangs holds up no steward."""

import threading

import pytest

from shoal.cluster.state import read_saved
from shoal.steward.planner import FIRST_STATE
from shoal.steward.saved_state import SavedState
from shoal.store.identity import StoreIdentity, Witness
from tests.clusters import eventually


async def test_a_state_that_could_not_be_saved_is_saved_once_the_disk_answers(tmp_path, monkeypatch):
    def fsync(_):
        mended.wait()
        raise OSError

    mended = threading.Event()
    monkeypatch.setattr("shoal.system.disk.TIMEOUT_S", 0.05)
    saved = SavedState(tmp_path)
    with monkeypatch.context() as hung:
        hung.setattr("os.fsync", fsync)
        try:
            await saved.save(FIRST_STATE)
            with pytest.raises(OSError, match="does not answer"):
                await Witness(tmp_path).save(StoreIdentity("store"))
        finally:
            mended.set()
        await eventually(saved._disk._last.done)
    assert read_saved(tmp_path) is None
    await saved.save(FIRST_STATE)
    await eventually(lambda: read_saved(tmp_path) == FIRST_STATE)
