"""A folder that an earlier release's `shoal up` used goes on with its answers, ids, keys and credit.

The fixtures `0.1.0-*` are from commit 2974171, with protocol 1. `e50028a-*` have protocol 2,
and `0.2.0-*` are from commit faaec0d.
"""

import asyncio
import errno
import json
import shutil
import socket
import tarfile
import tomllib
from pathlib import Path

import aiohttp
import pytest

from shoal.cluster.ports import PAGE_PORTS, SEARCHED_PORTS
from shoal.model.toy import make_toy
from tests.clusters import PATIENCE_S, Cluster, chat, chat_body, eventually

pytestmark = pytest.mark.cluster
ARCHIVES = sorted(Path(__file__).parent.glob("*.tar.xz"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name)
async def archive(request):
    """Every checkout has its ports, so suites on one machine take turns. A UDP port is the lock."""
    with socket.socket(type=socket.SOCK_DGRAM) as lock:
        port = min(first_ports(request.param))
        await eventually(lambda: takes(lock, port))
        yield request.param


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


@pytest.mark.parametrize("path", ARCHIVES, ids=lambda path: path.name)
def test_no_search_for_free_ports_finds_its_ports(path):
    assert max(first_ports(path)) + PAGE_PORTS <= SEARCHED_PORTS.start


async def test_it_resumes(tmp_path, archive):
    recorded = unpack(archive, tmp_path)
    with Cluster(tmp_path) as cluster:
        assert [worker["id"] for worker in cluster.workers] == recorded["workers"]
        credits = await read_credits(cluster.url)
        assert recorded["credits"] and credits.keys() <= set(recorded["workers"])
        assert all(credits[device] >= pieces for device, pieces in recorded["credits"].items())
        for url in cluster.urls:
            assert list(await chat(url, recorded["body"], recorded["headers"])) == recorded["reply"]
            with pytest.raises(AssertionError, match="id_reused"):
                await chat(url, chat_body(1), recorded["headers"])
            assert await chat(url, chat_body(1)) == cluster.expected(chat_body(1))
        async with asyncio.timeout(PATIENCE_S):  # The same ids go on earning.
            while sum((now := await read_credits(cluster.url)).values()) == sum(credits.values()):
                await asyncio.sleep(0.2)
        assert now.keys() <= set(recorded["workers"])
