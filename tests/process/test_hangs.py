"""A hung process is started again, and a busy one is left alone."""

import asyncio
import os
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from shoal.model.format import Model
from shoal.model.toy import vary_toy
from shoal.origin.publishing import publish
from shoal.process import liveness
from shoal.store import sqlite_file
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, readiness_when, roles_of, status_when
from tests.store.test_backup import shoal_store


def silent_seconds_until_hung(working):
    watch, looks = liveness.HangDetector(), 1
    while watch.look(pulsed=False, working=working) is None:
        looks += 1
    return looks * liveness.PULSE_S


def test_a_silent_process_gets_far_longer_while_it_works():
    assert silent_seconds_until_hung(working=False) == liveness.HUNG_S
    assert silent_seconds_until_hung(working=True) == liveness.BUSY_S


def test_a_pulse_forgives_all_before_it():
    watch = liveness.HangDetector()
    assert not any(watch.look(pulsed=look % 10 == 0, working=False) for look in range(10_000))


@pytest.mark.cluster
async def test_hung_roles_of_every_kind_start_again(up):
    cluster = up("--coordinators", 3, "--workers", 3)
    first, second, third = cluster.coordinators
    hung = [
        *roles_of(first, "dispatcher", "engine", "steward"),
        *roles_of(second, "dispatcher", "front", "origin", "store"),
        *roles_of(third, "store")[0].children(),
    ]
    for process in hung:
        process.suspend()
    await eventually(lambda: not any(process.is_running() for process in hung))
    # Two members have just been killed. The leader's term, and so its status, outlasts the store by a moment.
    config = cluster.folder / "c0" / "shoal.toml"
    assert (
        await asyncio.to_thread(shoal_store, "status", "--wait", TIMEOUT_S, "--config", config)
    ).exit_code == 0
    await status_when(cluster.url, lambda status: status["settled"])
    for seed, url in enumerate(cluster.urls):
        await readiness_when(url, 200)
        assert await chat(url, chat_body(seed)) == cluster.expected(chat_body(seed))


@pytest.mark.cluster
async def test_publishing_outlasts_a_hung_origin(up, tmp_path):
    cluster = up()
    new = vary_toy(Model.open(cluster.model_dir), tmp_path / "new", seed=2, changed=0.25)
    roles_of(cluster.coordinators[0], "origin")[0].suspend()
    async with asyncio.timeout(TIMEOUT_S):
        await publish(tmp_path / "new", cluster.url, until_serving=True)
    assert (await chat(cluster.url, chat_body(1))).version == new.version


@pytest.mark.cluster
async def test_what_nobody_restarts_is_routed_around_and_binds_no_retired_version(up, tmp_path):
    cluster = up("--coordinators", 3, away_s=3)
    first, second, third = cluster.coordinators
    new = vary_toy(Model.open(cluster.model_dir), tmp_path / "new", seed=2, changed=0.25)
    stuck = [
        *roles_of(first, "supervisor", "dispatcher"),
        *roles_of(second, "supervisor", "dispatcher", "steward"),
    ]
    for process in stuck:
        process.suspend()
    try:
        await status_when(third["url"], lambda status: len(status["coordinators"]) == 2)
        async with asyncio.timeout(TIMEOUT_S):
            await publish(tmp_path / "new", third["url"], until_serving=True)
        await status_when(third["url"], lambda status: status["versions"] == [new.version])
        assert (await chat(first["url"], chat_body(1))).version == new.version
        with pytest.raises(AssertionError, match="no model to serve"):
            await chat(second["url"], chat_body(1))
        await readiness_when(second["url"], 503)
    finally:
        for process in stuck:
            process.resume()


async def test_a_real_process_that_sleeps_is_hung_and_one_that_computes_is_not():
    scripts = "import time; time.sleep(600)", "while True: pass"
    processes = [subprocess.Popen([sys.executable, "-c", script]) for script in scripts]
    silent, other_end = socket.socketpair()
    sleeping, busy = (asyncio.create_task(liveness.until_hung(each.pid, silent)) for each in processes)
    try:
        async with asyncio.timeout(TIMEOUT_S):
            assert "done nothing" in await sleeping
        await asyncio.sleep(4 * liveness.PULSE_S)
        assert not busy.done()
    finally:
        busy.cancel()
        for process in processes:
            process.kill()
            process.wait()
        silent.close()
        other_end.close()


@pytest.mark.cluster
async def test_a_hung_thread_fails_readiness_and_then_ends_its_role(up, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]))
    cluster = up("--workers", 1, modules={"front": "tests.cluster.stuck_front"})
    data = Path(cluster.coordinators[0]["dir"])
    (data / "stuck").touch()
    await readiness_when(cluster.url, 503, saying="thread for sqlite")
    (data / "impatient").touch()
    await readiness_when(cluster.url, 200)
    assert await chat(cluster.url, chat_body(2)) == cluster.expected(chat_body(2))


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux says who holds a lock")
def test_an_idle_process_is_given_up_sooner_while_it_holds_the_stores_lock(tmp_path):
    def looks_until_hung(pid, working=False):
        watch = liveness.HangDetector(lambda: sqlite_file.holds_turn(tmp_path / "store.db", pid))
        return next(looks for looks in range(1, 1000) if watch.look(pulsed=False, working=working))

    with sqlite_file.turn(tmp_path / "store.db", 1):
        assert looks_until_hung(os.getpid()) * liveness.PULSE_S == liveness.IN_THE_WAY_S
        assert looks_until_hung(os.getpid(), working=True) * liveness.PULSE_S == liveness.BUSY_S
        assert looks_until_hung(os.getppid()) * liveness.PULSE_S == liveness.HUNG_S
    with sqlite_file.turn(tmp_path / "other.db", 1):
        assert looks_until_hung(os.getpid()) * liveness.PULSE_S == liveness.HUNG_S
