"""A trial at a live coordinator's address serves chats, but with none of the live cluster's devices."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import aiohttp
import pytest

from shoal.config.ports import reserve_ports
from shoal.config.secrets import Secrets
from shoal.origin import publishing
from shoal.system.durable import write_private
from shoal.wire.messages import Directory
from shoal.worker import machine
from tests.clusters import chat, chat_body, eventually, status_when
from tests.store.test_backup import shoal_store

pytestmark = pytest.mark.cluster
SHOAL, SECRET = Path(sys.executable).with_name("shoal"), "s" * 32


@contextlib.contextmanager
def running(log, *arguments):
    with log.open("ab") as output:
        process = subprocess.Popen([SHOAL, *arguments], stdout=output, stderr=output, process_group=0)
    try:
        yield
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(30)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


async def test_only_a_new_worker_lends_to_a_trial(tmp_path):
    port, model = reserve_ports(20), tmp_path / "model"
    url = f"http://127.0.0.1:{port}"
    write_private(tmp_path / "secret", SECRET)
    await asyncio.to_thread(subprocess.run, [SHOAL, "model", "toy", model], check=True)
    for name in "live", "trial":
        (tmp_path / f"{name}.toml").write_text(
            f'name = "c"\ndir = "{name}"\nsecret_file = "secret"\ncores = 2\napi_keys = false\n'
            f"port = {port}\nfirst_port = {port + 1}\n"
        )

    def coordinator(name):
        return running(tmp_path / f"{name}.log", "coordinator", "--config", tmp_path / f"{name}.toml")

    def worker(name):
        return running(tmp_path / f"{name}.log", "worker", url, "--budget", "100MB", "--dir", tmp_path / name)

    async def publish():
        await status_when(url)
        await publishing.publish(model, url, Secrets.unchanged(SECRET).admin_key)

    async def reply():
        await status_when(url, lambda status: status["devices"] and not status["uncovered_slices"])
        return await chat(url, chat_body(1))

    with contextlib.ExitStack() as workers:
        with coordinator("live"):
            await publish()
            workers.enter_context(worker("volunteer"))
            live_reply = await reply()
            await asyncio.to_thread(shoal_store, "backup", tmp_path / "b", "--config", tmp_path / "live.toml")
        options = "--trial", "--yes", "--config", tmp_path / "trial.toml"
        await asyncio.to_thread(shoal_store, "restore", tmp_path / "b", *options)
        with coordinator("trial"):
            await publish()
            async with aiohttp.request("GET", f"{url}/v1/directory") as response:
                directory = await response.json()
            assert (
                directory["dispatchers"] == directory["coordinators"] == []
            )  # Older devices read only these.
            await eventually(
                lambda: "trial" in (tmp_path / "volunteer.log").read_text().replace(str(tmp_path), "")
            )
            with worker("rehearser"):
                assert await reply() == live_reply
                assert (await status_when(url))["devices"] == 1


async def test_a_restarted_worker_whose_url_runs_a_trial_asks_the_fronts_that_it_knew(monkeypatch):
    async def get_json(session, url, kind):
        is_live = url.startswith("http://live")
        return Directory(["ws://live"], ["http://live"]) if is_live else Directory([], [], ["ws://c/trial"])

    monkeypatch.setattr(machine, "get_json", get_json)
    monkeypatch.setattr(machine.random, "choice", min)
    host = machine.Machine(["http://trial"], Mock(), Mock(), Mock(), Mock())
    host.earlier_fronts = ["http://live", "http://trial"]
    with pytest.raises(OSError, match="trial"):
        await host.find_dispatchers()
    assert await host.find_dispatchers() == ["ws://live"]
