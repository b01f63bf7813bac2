"""An earlier release's folder from `shoal up`, or its backup, goes on with its answers, ids, keys and credit.

The fixtures `0.1.0-*` are from commit 2974171, with protocol 1. `e50028a-*` have protocol 2,
`0.2.0-*` are from commit faaec0d, `fd5caab-*` from the first shipped build of 0.2.1,
`8a0946a-*` from 0.2.1, `5d41ffb5-*` from 0.3.0, `bd8e9b3f-*` from 0.3.1, and `6431cd46-*` from 0.4.0.
The last three also have jobs and files, and the last two have bans, a revoked key, a cancel and deletes.
"""

import asyncio
import contextlib
import errno
import json
import os
import shutil
import socket
import subprocess
import tarfile
import time
import tomllib
from pathlib import Path
from unittest.mock import AsyncMock

import aiohttp
import pytest

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.config.ports import PAGE_PORTS, SEARCHED_PORTS
from shoal.deploy.local import SHOAL
from shoal.errors import BadInput
from shoal.front.jobs import unfinishable
from shoal.model.toy import make_toy
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually
from tests.upgrade.old_calls import opens_folder

pytestmark = pytest.mark.cluster
ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
async def archive(request, tmp_path_factory, monkeypatch):
    """Every checkout has its ports, so suites on one machine take turns. A UDP port is the lock."""
    with tarfile.open(request.param) as packed:
        if at_s := json.load(packed.extractfile("./recorded.json")).get("at_s"):
            set_programs_date(at_s, tmp_path_factory.mktemp("date"), monkeypatch)
    with socket.socket(type=socket.SOCK_DGRAM) as lock:
        port = min(first_ports(request.param))
        await eventually(lambda: takes(lock, port))
        yield request.param


def set_programs_date(at_s, folder, monkeypatch):
    """Jobs and files are kept only for days."""
    script = f"import time; time.time = lambda real=time.time: real() - {time.time() - at_s}"
    (folder / "sitecustomize.py").write_text(script)
    monkeypatch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


def first_ports(archive):
    with tarfile.open(archive) as packed:
        configs = [packed.extractfile(each) for each in packed if each.name.endswith("/shoal.toml")]
        return [tomllib.load(config)["first_port"] for config in configs]


def takes(lock, port):
    try:
        lock.bind(("127.0.0.1", port))
    except OSError as error:
        assert error.errno == errno.EADDRINUSE
        return False
    return True


def unpack(archive, folder):
    with tarfile.open(archive) as packed:
        packed.extractall(folder, filter="data")
    model = make_toy(folder / "model")  # It refuses if the manifest there is another's.
    for library in folder.glob("c*/data/library"):
        shutil.copytree(model.files, library / "files")
        (library / "files" / model.version).write_bytes(model.manifest_bytes)
    choices = json.loads((folder / "choices.json").read_text())
    (folder / "choices.json").write_text(json.dumps(choices | {"model_dir": str(folder / "model")}))
    return json.loads((folder / "recorded.json").read_text())


async def read_credits(url):
    async with aiohttp.ClientSession() as session, session.get(f"{url}/v1/credits") as response:
        return (await response.json())["credits"]


async def assert_jobs_are_whole(url, recorded):
    async with aiohttp.ClientSession(headers=recorded["headers"], raise_for_status=True) as session:
        for path, body in recorded.get("jobs", {}).items():
            async with session.get(url + path) as response:
                assert await response.text() == body


async def assert_still_ended(url, recorded, admin_key):
    async with aiohttp.ClientSession() as session:

        async def get(path, authorization=recorded["headers"]["Authorization"]):
            async with session.get(url + path, headers={"Authorization": authorization}) as response:
                return response.status, await response.json()

        if ended := recorded.get("ended"):
            assert (await get("/v1/files", f"Bearer {ended['revoked']}"))[0] == 401
            bans = (await get("/v1/bans", f"Bearer {admin_key}"))[1]
            assert all(sorted(bans[kind]) == sorted(entries) for kind, entries in ended["bans"].items())
            assert (await get(ended["cancelled"]))[1]["status"] == "cancelled"
            assert [(await get(path))[0] for path in ended["deleted"]] == [404, 404]


async def until_replayed(url):
    """A reply that was computed again would be the same."""
    async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession() as session:
        while True:
            async with session.get(f"{url}/metrics") as response:
                if "replayed" in await response.text():
                    return
            await asyncio.sleep(0.2)


@pytest.mark.parametrize("path", ARCHIVES, ids=lambda path: path.name)
def test_no_search_for_free_ports_finds_its_ports(path):
    assert max(first_ports(path)) + PAGE_PORTS <= SEARCHED_PORTS.start


async def test_it_resumes(tmp_path, archive):
    await assert_goes_on(tmp_path, unpack(archive, tmp_path))


@pytest.mark.parametrize("archive", sorted(Path(__file__).parent.glob("bd8e9b3f-*.tar.xz")), indirect=True)
async def test_a_folder_with_a_job_that_would_fail_is_left_to_its_release(tmp_path, archive, monkeypatch):
    def settings():
        return {path: path.read_text() for path in tmp_path.glob("c*/*.toml")}

    unpack(archive, tmp_path)
    job, said, before = unfinishable.Unfinishable("resp_1", "ada", "it has begun"), [], settings()
    monkeypatch.setattr(unfinishable, "find", AsyncMock(return_value=[job]))
    cluster = LoopbackCluster(tmp_path, Wishes(), said.append)
    try:
        with pytest.raises(BadInput, match="--fail-jobs"):
            await cluster.start()
    finally:
        await cluster.stop()
    assert "resp_1" in "".join(said) and settings() == before
    assert all(map(opens_folder, [tmp_path, *tmp_path.glob("c*/data")]))


async def test_its_backup_is_restored(tmp_path, archive):
    recorded = unpack(archive, tmp_path)
    backup = shutil.copy(archive.with_name(archive.name.replace(".tar.xz", ".backup")), tmp_path)
    await asyncio.to_thread(restore, backup, tmp_path)
    await assert_goes_on(tmp_path, recorded)


def restore(backup, folder):
    """By the steps of docs/store.md."""
    for file in folder.glob("c*/data/store.sqlite*"):
        file.unlink()
    with contextlib.ExitStack() as members:
        for data in sorted(folder.glob("c*/data/store")):
            shutil.rmtree(data)
            serve = [*SHOAL, "store", "serve", "--bootstrap", "--config", data.parents[1] / "shoal.toml"]
            members.callback(members.enter_context(subprocess.Popen(serve)).terminate)
        wait = [("status", "--wait", str(TIMEOUT_S))] if (folder / "c1").exists() else []
        for step in *wait, ("restore", "--replace", backup, "--yes"), ("reinstate", "ada"):
            subprocess.run([*SHOAL, "store", *step, "--config", folder / "c0" / "shoal.toml"], check=True)


async def assert_goes_on(folder, recorded):
    with Cluster(folder) as cluster:
        assert [worker["id"] for worker in cluster.workers] == recorded["workers"]
        assert not any(map(opens_folder, [folder, *folder.glob("c*/data")]))
        credits = await read_credits(cluster.url)
        assert recorded["credits"] and credits.keys() <= set(recorded["workers"])
        assert all(credits[device] >= pieces for device, pieces in recorded["credits"].items())
        for url in cluster.urls:
            with pytest.raises(AssertionError, match="id_reused"):  # First, since a retry would bind it anew.
                await chat(url, chat_body(1), recorded["headers"])
            assert list(await chat(url, recorded["body"], recorded["headers"])) == recorded["reply"]
            await until_replayed(url)
            await assert_jobs_are_whole(url, recorded)
            await assert_still_ended(url, recorded, (folder / "admin.key").read_text())
            assert await chat(url, chat_body(1)) == cluster.expected(chat_body(1))
        async with asyncio.timeout(TIMEOUT_S):  # The same ids go on earning.
            while sum((now := await read_credits(cluster.url)).values()) == sum(credits.values()):
                await asyncio.sleep(0.2)
        assert now.keys() <= set(recorded["workers"])
