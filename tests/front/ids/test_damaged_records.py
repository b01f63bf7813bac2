"""One damaged record stops neither the retries of other requests nor the sweep."""

import contextlib
import sqlite3
import time

import pytest

from shoal.front.http import as_api_error
from shoal.front.ids import checkpoints
from shoal.front.ids.answers import ANSWER_KEPT_S
from shoal.store.base import StoreAway
from tests.front.scripted import Rig, chat


async def add_damaged(rig: Rig, key: str) -> None:
    await rig.store.real.put_if_absent(key, b"sound")
    with contextlib.closing(sqlite3.connect(rig.folder / "store.db")) as db, db:
        db.execute("UPDATE checksums SET checksum = ~checksum WHERE key = ?", (key,))


async def test_a_retry_passes_over_a_damaged_checkpoint(rig: Rig):
    first = await rig.ask(chat(), "id")
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    await add_damaged(rig, checkpoints.PREFIX + "another front")
    assert await rig.ask(chat(), "id") == first


async def test_old_answers_behind_a_damaged_one_are_deleted(rig: Rig):
    assert (await rig.ask(chat(), "id"))[0] == 200
    await add_damaged(rig, damaged := "answer/000000000001/a")
    await rig.fronts[0]._answers.sweep(time.time() + 2 * ANSWER_KEPT_S, 2 * ANSWER_KEPT_S)
    assert not await rig.store.real.scan("answer/", damaged)


async def test_only_the_log_shows_where_the_damage_is(rig: Rig, caplog):
    caplog.set_level("INFO")
    await add_damaged(rig, key := "jobs/part/ada")
    with pytest.raises(StoreAway, match=key) as failure:
        await rig.store.real.get(key)
    shown = str(as_api_error(failure.value))
    assert "shoal store repair" in shown and key not in shown and str(rig.folder) not in shown
    assert key in caplog.text
