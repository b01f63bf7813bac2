"""`shoal worker` from one run to the next, as a real cluster's only holder."""

import asyncio
import contextlib
import hashlib
import json
import re
import shutil
import signal
import subprocess
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import replace

from shoal.cluster.local import SHOAL
from shoal.model.experts.expert import compute
from shoal.worker import pages
from shoal.worker.identity import load_identity
from shoal.worker.lending import Lending, Terms
from shoal.worker.memory import load_memory
from shoal.worker.receipts import split_hashes
from tests.clusters import PATIENCE_S, chat, chat_body, eventually, status_when

pytestmark = pytest.mark.cluster

OLD_SECRET = "5" * 64
OLD_ID = hashlib.sha256(OLD_SECRET.encode()).hexdigest()[:24]


@contextlib.asynccontextmanager
async def running(cluster, folder, *options):
    """Yields what reads the worker's output."""
    log = folder / "log"
    with log.open("w") as output:
        command = [*SHOAL, "worker", cluster.url, "--budget", "1GB", "--dir", folder, *options]
        worker = subprocess.Popen(command, stderr=output)
    try:
        yield log.read_text
        worker.send_signal(signal.SIGINT)
        await asyncio.to_thread(worker.wait, PATIENCE_S)
    finally:
        worker.kill()


def old_folder(folder):
    folder.mkdir()
    (folder / "identity.json").write_text(json.dumps({"secret": OLD_SECRET}))
    return folder


async def read(cluster, path):
    async with aiohttp.ClientSession() as session, session.get(cluster.url + path) as response:
        return await response.json()


async def serve_a_chat(cluster, output, seed):
    await eventually(lambda: "serving" in output())
    await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
    assert await chat(cluster.url, chat_body(seed)) == cluster.expected(chat_body(seed))


async def test_receipts_without_results_are_claimed_though_their_slices_are_not_granted_again(up, tmp_path):
    cluster, folder = up("--workers", 0), tmp_path / "device"
    folder.mkdir()
    folders, noted = pages.Folders(folder, load_identity(folder).id), {}
    async with running(cluster, folder) as output:
        chatting = asyncio.create_task(serve_a_chat(cluster, output, 1))
        while not chatting.done():
            await asyncio.sleep(0.02)
            for _, held in pages.read_folder(folders.of(folders.last_cluster())):
                noted |= {each.ticket: replace(each, result=None) for each in held}
        await chatting
    ((page, held),) = folders.new_pages(noted.values()).items()
    assert pages.write_page(page, held)
    sizes = {path.stem: path.stat().st_size for path in (folder / "slices").iterdir()}
    needs = [set(split_hashes(each.hashes)) for each in held]
    budget_bytes = max(sum(map(sizes.get, need)) for need in needs)
    assert budget_bytes < sum(map(sizes.get, set().union(*needs)))
    shutil.rmtree(folder / "slices")
    async with running(cluster, folder, "--budget", str(budget_bytes)) as output:
        await eventually(lambda: not page.exists())
    assert "refused" not in output() and "not settled" not in output()
    assert re.search(r"Stopped, with [1-9]", output())


async def test_an_old_device_keeps_its_id_labels_and_credit_and_its_secret_counts_once(up, tmp_path):
    cluster, folder = up("--workers", 0), old_folder(tmp_path / "device")
    subprocess.run([*SHOAL, "identity", "move", cluster.url, "--dir", folder], check=True)
    async with running(cluster, folder, "--name", "attic", "--owner", "ada") as output:
        await serve_a_chat(cluster, output, 1)
    first = await read(cluster, f"/v1/credits/{OLD_ID}")
    assert first["total"] > 0

    (folder / "memory.msgpack").unlink()
    async with running(cluster, folder, "--name", "cellar") as output:
        await eventually(lambda: f"credit {first['total']:,}" in output())
        await serve_a_chat(cluster, output, 2)
    assert "credit 0" not in output()
    second = await read(cluster, f"/v1/credits/{OLD_ID}")
    assert (second["name"], second["owner"]) == ("cellar", "ada")
    assert second["total"] > first["total"]

    async with running(cluster, old_folder(tmp_path / "thief"), "--owner", "mallory") as output:
        await eventually(lambda: "Another key holds the id" in output())

    advice = re.search("`shoal (store rebind .*?)`", output())[1].split()
    subprocess.run([*SHOAL, *advice, "--config", cluster.folder / "c0" / "shoal.toml"], check=True)
    async with running(cluster, tmp_path / "thief") as output:
        await serve_a_chat(cluster, output, 3)
    assert (await read(cluster, f"/v1/credits/{OLD_ID}"))["total"] > second["total"]
    async with running(cluster, folder) as output:
        await eventually(lambda: "Another key holds the id" in output())


@pytest.mark.usefixtures("local_noon")
async def test_it_rests_when_the_days_traffic_is_used_up_also_after_a_restart(up, tmp_path):
    cluster = up("--workers", 0)
    for _ in range(2):
        async with running(cluster, tmp_path, "--daily-traffic", "20kB") as output:
            await eventually(lambda: "resting: today's traffic" in output())
            await status_when(cluster.url, lambda status: status["devices"] == 0)
    assert "connecting" not in output()
    assert len(list(tmp_path.glob("slices/*.slice"))) < 16


async def test_it_remembers_the_other_coordinators_for_when_its_own_is_gone(up, tmp_path):
    cluster = up("--workers", 0)

    async def directory(request):
        return web.json_response(await read(cluster, request.path))

    app = web.Application()
    app.router.add_get("/v1/directory", directory)
    async with Server(app) as retiring:
        given = SimpleNamespace(url=f"http://127.0.0.1:{retiring.port}")
        async with running(given, tmp_path) as output:
            await serve_a_chat(cluster, output, 1)
    async with running(given, tmp_path) as output:
        await serve_a_chat(cluster, output, 2)


async def test_it_learns_of_coordinators_that_join_while_it_runs(up, tmp_path, monkeypatch):
    cluster, added = up("--workers", 0), []

    async def directory(request):
        answer = await read(cluster, request.path)
        return web.json_response(answer | {"coordinators": added})

    app, identity = web.Application(), load_identity(tmp_path)
    app.router.add_get("/v1/directory", directory)
    for pause in ("ASK_FRONTS_EVERY_S", "REMEMBER_EVERY_S"):
        monkeypatch.setattr(f"shoal.worker.lending.{pause}", 0.1, raising=False)
    async with Server(app) as first, aiohttp.ClientSession() as session:
        lending = Lending(
            Terms([f"http://127.0.0.1:{first.port}"], tmp_path, 10**9), identity, compute, session
        )
        run = asyncio.create_task(lending.run())
        await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
        added.append(cluster.url)
        await eventually(lambda: load_memory(tmp_path, identity.id).fronts == added)
        lending.stop()
        await run
