"""A volunteer's limits on data, memory and disk hold through outages, full disks and other releases."""

import asyncio
import contextlib
import datetime
import errno
import math
import shutil
from unittest.mock import Mock

import aiohttp
import msgspec
import pytest

from shoal.model.experts.expert import compute
from shoal.worker import control, lending, memory
from shoal.worker.identity import FILE_NAME, load_identity
from shoal.worker.lending import Lending, Terms
from shoal.worker.memory import MEMORY_FILE, Memory, load_memory, save_memory
from shoal.worker.receipts import Receipt, Receipts, split_hashes
from shoal.worker.traffic import Caps
from tests.clusters import eventually
from tests.worker.test_runs import serve_a_chat

NOWHERE = "http://127.0.0.1:1"
MONDAY, TUESDAY = datetime.date(2027, 1, 4), datetime.date(2027, 1, 5)


def no_space(*_):
    raise OSError(errno.ENOSPC, "No space left on device")


@contextlib.asynccontextmanager
async def lent(url, folder, budget_bytes=10**9, **terms):
    """No receipt of it is ever settled, as while the store is away."""
    async with aiohttp.ClientSession() as session:
        device = Lending(Terms([url], folder, budget_bytes, **terms), load_identity(folder), compute, session)
        device.receipts.settle = lambda *_: None
        run = asyncio.create_task(device.run())
        try:
            yield device
        finally:
            device.stop()
            await run


def test_traffic_is_remembered_on_a_disk_that_has_no_room_for_a_new_file(tmp_path, monkeypatch):
    save_memory(Memory(day=MONDAY), tmp_path)
    monkeypatch.setattr(memory, "write_private", no_space)
    save_memory(Memory(day=MONDAY, traffic_bytes=10**12), tmp_path)
    assert load_memory(tmp_path, "").traffic_bytes == 10**12


def test_a_run_of_an_earlier_release_does_not_erase_the_month(tmp_path):
    save_memory(Memory(day=TUESDAY, traffic_bytes=5, other_days={MONDAY: 700}), tmp_path)
    (tmp_path / MEMORY_FILE).write_bytes(msgspec.msgpack.encode({"day": TUESDAY, "traffic_bytes": 9}))
    assert load_memory(tmp_path, "") == Memory(day=TUESDAY, traffic_bytes=9, other_days={MONDAY: 700})


async def test_a_capped_worker_rests_while_it_cannot_save_its_count(tmp_path, monkeypatch):
    load_identity(tmp_path)
    monkeypatch.setattr(lending, "REMEMBER_EVERY_S", 0.05)
    async with lent(NOWHERE, tmp_path, caps=Caps(monthly_bytes=10**9)) as device:
        with monkeypatch.context() as full:
            full.setattr("os.fsync", no_space)
            await eventually(lambda: "can't save" in device._status().state)
        await eventually(lambda: "connecting" in device._status().state)


async def test_a_worker_at_rest_lets_its_disk_sleep(tmp_path, monkeypatch):
    saves, rounds, race = Mock(wraps=save_memory), [], lending._race
    monkeypatch.setattr(lending, "save_memory", saves)
    monkeypatch.setattr(lending, "REMEMBER_EVERY_S", 0.01)
    monkeypatch.setattr(lending, "_race", lambda *waits: rounds.append(1) or race(*waits))
    control.write_pause(tmp_path, math.inf)
    async with lent(NOWHERE, tmp_path) as device:
        await eventually(lambda: len(rounds) > 10)
        before = saves.call_count
        await eventually(lambda: len(rounds) > 30)
        assert saves.call_count == before
        device._memory.name = "new"
        await eventually(lambda: load_memory(tmp_path, device._memory.device).name == "new")


@pytest.mark.parametrize(("memory_only", "left"), [(False, 1), (True, 0)])
async def test_a_lower_budget_frees_the_disk_though_no_slice_is_read(tmp_path, memory_only, left):
    (tmp_path / "slices").mkdir()
    for digit in "123":
        (tmp_path / "slices" / f"{digit * 64}.slice").write_bytes(bytes(1000))
    control.write_pause(tmp_path, math.inf)
    async with lent(NOWHERE, tmp_path, 1500, memory_only=memory_only):
        await eventually(lambda: len(list(tmp_path.glob("slices/*"))) == left)


async def leave_receipts(cluster, folder, monkeypatch):
    monkeypatch.setattr(lending, "DRAIN_S", 0.0)
    monkeypatch.setattr(lending, "FIRST_CLAIM_PAUSE_S", 0.1)
    monkeypatch.setattr(lending, "LONGEST_CLAIM_PAUSE_S", 0.1)
    monkeypatch.setattr(lending, "CLAIM_FOR_S", 2.0)
    monkeypatch.setattr(lending, "Receipts", lambda: Receipts(max_result_bytes=0))
    async with lent(cluster.url, folder):
        await serve_a_chat(cluster, lambda: "serving", 1)


@pytest.mark.cluster
async def test_at_rest_an_unpaid_try_costs_one_claim_and_its_slices(up, tmp_path, monkeypatch):
    cluster, tries = up("--workers", 0), []
    await leave_receipts(cluster, tmp_path, monkeypatch)
    control.write_pause(tmp_path, math.inf)
    async with lent(cluster.url, tmp_path) as device:
        orphan = device.receipts.orphan

        def note_the_end(awaiting):
            if awaiting.claims:
                tries.append((list(awaiting.claims.values()), set(device._slice_cache.slices)))
            orphan(awaiting)

        device.receipts.orphan = note_the_end
        await eventually(lambda: tries)
    claims, held = tries[0]
    assert len(claims) == 1 < device.receipts.count
    assert held == set(split_hashes(claims[0].hashes))


@pytest.mark.cluster
async def test_at_rest_a_claim_that_is_never_paid_makes_way_for_other_slices(up, tmp_path, monkeypatch):
    cluster, tried = up("--workers", 0), []
    await leave_receipts(cluster, tmp_path, monkeypatch)
    monkeypatch.setattr(Receipt, "claim_bytes", property(lambda self: 1 if self in tried[:1] else 1000))
    control.write_pause(tmp_path, math.inf)
    async with lent(cluster.url, tmp_path) as device:
        orphan = device.receipts.orphan
        device.receipts.orphan = lambda awaiting: (tried.extend(awaiting.claims.values()), orphan(awaiting))
        await eventually(lambda: len(tried) > 1)
    assert set(split_hashes(tried[0].hashes)).isdisjoint(split_hashes(tried[1].hashes))


@pytest.mark.cluster
async def test_past_its_cap_it_downloads_no_slice_even_for_old_receipts(up, tmp_path, monkeypatch):
    cluster, ends = up("--workers", 0), []
    await leave_receipts(cluster, tmp_path, monkeypatch)
    shutil.rmtree(tmp_path / "slices")
    async with lent(cluster.url, tmp_path, caps=Caps(monthly_bytes=10_000)) as device:
        receipts, orphan = device.receipts, device.receipts.orphan
        for receipt in receipts.all:
            receipt.saved_at -= 20 * 3600
        receipts.orphan = lambda awaiting: (ends.append(len(receipts.stranded) > 1), orphan(awaiting))
        await eventually(lambda: any(ends) or list(tmp_path.glob("slices/*")))
    assert not list(tmp_path.glob("slices/*"))


@pytest.mark.parametrize("is_paused", [True, False])
async def test_a_worker_rests_while_its_drive_is_away_and_its_pause_outlasts_that(tmp_path, is_paused):
    drive, unplugged = tmp_path / "drive", tmp_path / "unplugged"
    load_identity(drive)
    control.write_pause(drive, math.inf if is_paused else 0.0)
    async with lent(NOWHERE, drive) as device:
        await eventually(
            lambda: (drive / control.STATUS_FILE).exists() and (drive / memory.TRAFFIC_FILE).exists()
        )
        drive.replace(unplugged)
        drive.mkdir(exist_ok=True)
        await eventually(lambda: "folder is away" in device._status().state and device._status().resting)
        for name in control.PAUSE_FILE, FILE_NAME:
            (unplugged / name).replace(drive / name)
        await eventually(lambda: ("paused" if is_paused else "connecting") in device._status().state)
        assert control.is_running(drive)  # Its first lock went with the old file system.
