"""The calls of a killed dispatcher's last moment are paid under a new secret, and no others are."""

import asyncio
import os
import signal
import subprocess
from pathlib import Path

import aiohttp
import pytest

from shoal.deploy.local import SHOAL
from shoal.dispatch import recent_calls
from shoal.dispatch.judging import old_tickets
from shoal.dispatch.recent_calls import RecentCalls, left_behind
from shoal.dispatch.unstored import Unstored
from shoal.ledger.writer import CreditWriter
from shoal.wire import frames
from tests.clusters import TIMEOUT_S, chat_body, eventually, members_of, working_dispatcher
from tests.dispatch.test_old_tickets import asked_pieces, forged, rotate
from tests.promises.rig import Rig
from tests.promises.station import SECRET

CALL = "d" * 24, bytes(16)


@pytest.fixture
def memory(tmp_path, monkeypatch):
    monkeypatch.setattr(recent_calls, "MEMORY", folder := tmp_path / "memory")
    folder.mkdir()
    return folder


def calls_in(folder, index=0, dispatchers=1):
    return [call for _, calls in left_behind(folder, index, dispatchers) for call in calls]


def test_they_are_paid_with_no_write_to_a_disk_and_a_thief_gets_no_piece_more(tmp_path, memory, monkeypatch):
    monkeypatch.setattr(old_tickets, "LAST_COMMIT", 60)
    rig = Rig()
    rig.station.dispatcher.note_calls(RecentCalls(tmp_path, 0, SECRET).note)
    device = rig.device()
    rig.warm_up()
    device.withholds, device.claims = lambda wants: True, False
    rig.chat()
    rig.run_until(lambda: device.withheld)
    rig.station.crash()
    rig.run(1)
    receipts = list(device.receipts.all)
    rotate(rig)
    unstored = Unstored(tmp_path, writer := CreditWriter(rig.store))
    asyncio.run(writer.commit())
    unstored.on_committed()
    assert not list(memory.iterdir())
    rig.run_until(lambda: not device.receipts.count)
    earned = rig.balances()
    assert earned[device.name] == asked_pieces(device, receipts) > 0

    run, end = receipts[-1].ticket[:16], sum(frames.INTERVAL.unpack_from(receipts[-1].ticket)[1:])
    device.receipts.restore([forged(device, receipts[-1], run, first) for first in range(end + 2)])
    rig.run_until(lambda: not device.receipts.count)
    assert rig.balances() == earned


def test_the_ring_keeps_the_latest(tmp_path, memory):
    recent = RecentCalls(tmp_path, 0, SECRET)
    for first in range(10_000):
        recent.note(*CALL, first, 1)
    assert sorted(call[2] for call in calls_in(tmp_path)) == list(range(10_000 - 8192, 10_000))


def test_each_file_goes_to_one_dispatcher_of_its_folder_or_ends_with_that(tmp_path, memory):
    (own := tmp_path / "own").mkdir()
    (other := tmp_path / "other").mkdir()
    for first, (folder, index) in enumerate([(own, 0), (own, 3), (other, 0)]):
        RecentCalls(folder, index, SECRET).note(*CALL, first, 1)
    assert [[call[2] for call in calls_in(own, index, 2)] for index in range(2)] == [[0], [1]]
    assert len(list(memory.iterdir())) == 3
    other.rmdir()
    RecentCalls(own, 0, SECRET)  # Or a dispatcher that fails at each start would fill the memory.
    calls_in(own)
    assert len(list(memory.iterdir())) == 3  # Another container's folder can't be seen either.
    for path in memory.iterdir():
        os.utime(path, (0, 0))
    calls_in(own)
    assert len(list(memory.iterdir())) == 2


async def test_that_of_a_running_dispatcher_never_looks_abandoned(tmp_path, memory):
    recent = RecentCalls(tmp_path / "unseen", 0, SECRET)
    os.utime(recent.path, (0, 0))
    running = asyncio.create_task(recent.keep_fresh())
    await asyncio.sleep(0)
    calls_in(tmp_path)
    running.cancel()
    assert recent.path.exists()


def test_a_file_of_another_user_or_of_another_kind_counts_for_nothing(tmp_path, memory, monkeypatch):
    (recent := RecentCalls(tmp_path, 0, SECRET)).note(*CALL, 0, 1)
    (memory / "shoal-calls-0-link").symlink_to(recent.path)
    (memory / "shoal-calls-0-short").write_bytes(b"short")
    os.mkfifo(memory / "shoal-calls-0-pipe")
    assert len(calls_in(tmp_path)) == 1
    monkeypatch.setattr(os, "geteuid", lambda: recent.path.stat().st_uid + 1)
    assert not calls_in(tmp_path)


def test_folders_that_others_put_there_use_up_no_descriptors(tmp_path, memory):
    for number in range(100):
        (memory / f"shoal-calls-0-{number}").mkdir()
    assert not calls_in(tmp_path)
    held = [os.path.realpath(each) for each in Path("/proc/self/fd").iterdir()]
    assert not [path for path in held if path.startswith(str(memory.resolve()))]


def test_a_lack_of_shared_memory_stops_no_call(tmp_path, memory, caplog):
    memory.rmdir()
    RecentCalls(tmp_path, 0, SECRET).note(*CALL, 0, 1)
    assert "cannot note calls" in caplog.text


@pytest.mark.cluster
async def test_a_real_worker_is_paid_for_a_call_that_no_log_had_at_the_kill(up):
    cluster = up("--workers", 1)
    [coordinator], [worker] = cluster.coordinators, cluster.workers
    [data] = cluster.folder.glob("c*/data")

    async with aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_S):
        cluster.signal(worker, signal.SIGSTOP)  # The chat's first call waits in its socket.
        asking = asyncio.ensure_future(session.post(f"{cluster.url}/v1/chat/completions", json=chat_body(1)))
        await eventually(lambda: any(page.stat().st_size for page in data.glob("checked-credit-*")))
        asking.cancel()
        cluster.signal(coordinator, signal.SIGKILL)
        await eventually(lambda: not members_of(coordinator["pgid"]))
        for page in data.glob("checked-credit-*"):
            page.unlink()
        cluster.signal(worker, signal.SIGCONT)
        await asyncio.to_thread(subprocess.check_output, [*SHOAL, "rotate", "secret", cluster.folder])
        cluster.restart(coordinator)
        await working_dispatcher(cluster.url)
        paid = 0
        while not paid:
            await asyncio.sleep(0.2)
            async with session.get(f"{cluster.url}/v1/credits") as credits:
                paid = sum((await credits.json()).get("credits", {}).values())
