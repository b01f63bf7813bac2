"""A record that can't be read fails only its own job or file."""

import contextlib
import sqlite3

import pytest

from shoal.cluster.endings import pages
from shoal.front.accounts.keys import Account, Limits
from shoal.front.errors import ApiError
from shoal.front.jobs.storage import HEADS, PARTS, QUEUE_ENTRIES, Storage
from shoal.store.formats import TABLE
from tests.front.jobs.clients import ended, job, jsonl, line, once, sdk, submit, sweep_after
from tests.front.jobs.test_passing_states import order, set_clocks
from tests.front.scripted import chat, until

FILE = {"file": ("a", jsonl([line("a")])), "purpose": "batch"}


def damage_first(rig, prefix, by=1):
    with contextlib.closing(sqlite3.connect(rig.folder / "store.db")) as db, db:
        first = "SELECT min(key) FROM checksums WHERE key >= ?"
        db.execute(f"UPDATE checksums SET checksum = checksum + {by} WHERE key = ({first})", [prefix])


async def test_a_damaged_head_stops_no_upload(rig, here, there):
    await here.files.create(**FILE)
    damage_first(rig, HEADS)
    await once(there.batches.retrieve, (await submit(there, jsonl([line("a")]))).id, "completed")


async def test_a_damaged_job_holds_no_version_past_its_deadline(rig, here, monkeypatch):
    rig.script(automatic=False)
    await once(here.responses.retrieve, (await here.responses.create(**job())).id, "in_progress")
    damage_first(rig, HEADS)
    await rig.fronts[0]._jobs.runner.stop("it is lost")
    set_clocks(rig, monkeypatch, 86_500)
    await until(lambda: not rig.roles[1].busy_versions())  # The first goes by its monotonic clock.


async def test_a_damaged_queue_entry_hides_no_job(rig, here, there):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    ids = [(await here.responses.create(**job())).id for _ in range(3)]
    damage_first(rig, QUEUE_ENTRIES)
    assert len(await Storage(rig.store, []).queue_entries()) == 2
    assert [(await there.responses.retrieve(id)).status for id in ids] == ["queued"] * 3
    assert len(await Storage(rig.store, []).queue_entries()) == 3
    rig.script(room=10)
    assert not any([(await ended(there, id)).error for id in ids])


@pytest.mark.parametrize("prefix", [HEADS, PARTS])
async def test_a_sweep_goes_past_a_damaged_record(rig, here, prefix):
    for _ in range(3):
        await here.files.create(**FILE)
    damage_first(rig, prefix)
    await sweep_after(rig, 9 * 86_400)
    with contextlib.closing(sqlite3.connect(rig.folder / "store.db")) as db:
        left = [key for (key,) in db.execute(f"SELECT key FROM {TABLE} WHERE key LIKE 'jobs/%'")]
    assert len({key.rpartition("/")[2] for key in left}) == 1


async def test_what_a_lost_secret_sealed_stops_no_list_and_no_delete(rig, monkeypatch):
    async with sdk(rig.urls[0], await rig.fronts[0]._accounts.create(Account("ada"))) as ada:
        with monkeypatch.context() as patch:
            for front in rig.fronts:
                patch.setattr(front._jobs.storage, "_seals", Storage(rig.store, [b"lost"])._seals)
            await once(ada.batches.retrieve, (await submit(ada, jsonl([line("a")]))).id, "completed")
        file = await ada.files.create(**FILE)
        assert (await ada.files.list()).data == [file] and not (await ada.batches.list()).data
        assert (await ada.files.delete(file.id)).deleted


@pytest.mark.parametrize("count", [1, 6])
async def test_a_job_whose_id_record_is_damaged_leaves_its_chat_free(rig, monkeypatch, count):
    rig.script(automatic=False)
    key, successor = await rig.fronts[0]._accounts.create(Account("ada", chats=1)), rig.fronts[1]._jobs.runner
    work, tries = successor.works["response"], []

    async def work_and_count(queue_entry, progress):
        """Each try takes the chat for a moment, so none follows the last."""
        try:
            return await work(queue_entry, progress)
        finally:
            tries.append(progress.refusal)
            monkeypatch.setattr("shoal.front.jobs.runner.RETRY_S", 0 if len(tries) < count else 3600)

    monkeypatch.setitem(successor.works, "response", work_and_count)
    await until(lambda: any(peer.is_fit for peer in successor.roster._peers.values()))
    async with sdk(rig.urls[0], key) as ada:
        await once(ada.responses.retrieve, (await ada.responses.create(**job())).id, "in_progress")
    damage_first(rig, "request/")
    rig.script(automatic=True)
    await rig.fronts[0]._jobs.runner.stop("it is lost")
    await until(lambda: len(tries) == count)
    assert all(tries)
    assert (await rig.ask(chat(), front=1, Authorization=f"Bearer {key}"))[0] == 200


@pytest.mark.parametrize("is_mended", [True, False])
async def test_a_batch_waits_for_a_damaged_part_of_its_input(rig, here, monkeypatch, is_mended):
    monkeypatch.setattr("shoal.front.jobs.batch_runs.DAMAGE_POLL_S", 0.05, raising=False)
    file, part, tries = await here.files.create(**FILE), Storage.part, []
    monkeypatch.setattr(Storage, "part", lambda *arguments: tries.append(1) or part(*arguments))
    key, _ = (await rig.store.real.scan(PARTS))[-1]
    damage_first(rig, key)
    id = (await here.batches.create(**order(file))).id
    await until(lambda: len(tries) > 1)
    if is_mended:
        damage_first(rig, key, by=-1)
    else:
        await here.batches.cancel(id)
    counts = (await once(here.batches.retrieve, id, "completed" if is_mended else "cancelled")).request_counts
    assert (counts.completed, counts.failed) == (is_mended, not is_mended)


async def test_a_key_can_be_revoked_while_the_log_of_endings_is_damaged(rig):
    accounts = rig.fronts[0]._accounts
    await accounts.create(Account("ada"))
    key = await accounts.rotate("ada", Limits())
    damage_first(rig, pages.HEAD)
    await accounts.revoke("ada")
    with pytest.raises(ApiError, match="revoked"):
        await accounts.authenticate(key)


async def test_an_order_says_so_if_the_head_of_the_log_of_endings_has_vanished(rig):
    await rig.fronts[0]._accounts.create(Account("ada"))
    await rig.fronts[0]._accounts.rotate("ada", Limits())
    with contextlib.closing(sqlite3.connect(rig.folder / "store.db")) as db, db:
        db.execute(f"UPDATE {TABLE} SET key = 'mislaid' WHERE key = ?", [pages.HEAD])
        db.execute("INSERT INTO checksums VALUES (?, 0)", [pages.HEAD])
    with pytest.raises(ApiError, match="damaged"):
        await rig.fronts[0]._accounts.revoke("ada")
