import asyncio
import contextlib
import json
import os
import signal
import socket
from pathlib import Path

import psutil
import pytest

from shoal.config.secrets import new_secret
from shoal.deploy.local import LocalCoordinator, plan_cluster
from shoal.errors import BadInput
from shoal.process import supervisor
from tests.clusters import TIMEOUT_S, eventually, members_of

pytestmark = pytest.mark.cluster
KINDS = ("front", "engine", "dispatcher", "steward", "origin")
FRONT = "tests.cluster.idle_front"


def events(coordinator, kind):
    path = coordinator.settings.dir / "events"
    lines = [line.split() for line in path.read_text().splitlines()] if path.exists() else []
    return [int(pid) for event, pid, threads in lines if event == kind and threads == "1"]


@pytest.fixture
def settings():
    return {}


@pytest.fixture
async def coordinator(tmp_path, monkeypatch, settings):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    modules = dict.fromkeys(KINDS, "tests.cluster.idle_role") | {"front": FRONT}
    [planned] = plan_cluster(tmp_path, [{"modules": modules} | settings])
    coordinator = LocalCoordinator(planned, new_secret())
    coordinator.start()
    try:
        await eventually(lambda: len(events(coordinator, "started")) == len(KINDS))
        yield coordinator
    finally:
        with contextlib.suppress(ProcessLookupError):  # Some tests leave nobody in the group.
            os.killpg(coordinator.pgid, signal.SIGKILL)
        coordinator.kill()


async def test_a_crashed_role_starts_again_and_the_log_says_so(coordinator):
    os.kill(events(coordinator, "started")[0], signal.SIGKILL)
    await eventually(lambda: len(events(coordinator, "started")) == len(KINDS) + 1)
    lines = [json.loads(line) for line in coordinator.log.read_text().splitlines()]
    assert sum("exited with status -9" in line["message"] for line in lines) == 1


@pytest.fixture
def systemd(monkeypatch):
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as listener:
        listener.bind("")  # A name of the kernel's choice.
        listener.settimeout(TIMEOUT_S)
        monkeypatch.setenv("NOTIFY_SOCKET", "@" + listener.getsockname()[1:].decode())
        yield listener


async def test_the_supervisor_keeps_telling_systemd_that_it_lives(systemd, coordinator):
    for _ in range(2):
        assert (await asyncio.to_thread(systemd.recv, 100)).split() == [b"READY=1", b"WATCHDOG=1"]


async def test_nothing_outlives_a_killed_supervisor(coordinator):
    assert len(members_of(coordinator.pgid)) == 1 + 2 * len(KINDS)
    os.kill(coordinator.pgid, signal.SIGKILL)
    await eventually(lambda: not members_of(coordinator.pgid))


async def test_the_front_stops_first_even_when_the_whole_group_is_interrupted(coordinator):
    [front] = [child for child in psutil.Process(coordinator.pgid).children() if FRONT in child.cmdline()]
    coordinator.signal(signal.SIGINT)
    await eventually(lambda: not coordinator.running)
    stopped = events(coordinator, "stopped")
    assert (stopped[0], len(stopped)) == (front.pid, len(KINDS))


@pytest.mark.parametrize("settings", [{"drain_s": 0}])
async def test_a_front_without_time_to_drain_still_gets_to_its_end(coordinator):
    coordinator.signal(signal.SIGINT)
    await eventually(lambda: not coordinator.running)
    assert len(events(coordinator, "stopped")) == len(KINDS)


def test_a_coordinator_without_its_kernels_refuses_to_start(tmp_path, monkeypatch):
    [settings] = plan_cluster(tmp_path, [{}])
    config = LocalCoordinator(settings, new_secret()).command[-1]
    monkeypatch.setattr(supervisor, "find_spec", lambda name: None)
    with pytest.raises(BadInput, match="C compiler"):
        supervisor.supervise(Path(config), bootstrap=False)


def test_systemd_leaves_a_role_that_was_killed_for_memory_to_the_supervisor():
    assert (
        "OOMPolicy=continue" in (Path(__file__).parents[2] / "deploy/shoal.service").read_text().splitlines()
    )
