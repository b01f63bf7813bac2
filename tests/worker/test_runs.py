"""`shoal worker` from one run to the next, as a real cluster's only holder."""

import asyncio
import contextlib
import dataclasses
import hashlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import weakref
from types import SimpleNamespace

import aiohttp
import psutil
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from msgspec.structs import replace

from shoal.deploy.local import SHOAL
from shoal.model.experts.expert import compute
from shoal.worker import control, pages
from shoal.worker.cpu import NICENESS
from shoal.worker.identity import load_identity
from shoal.worker.lending import Lending, Terms
from shoal.worker.memory import load_memory
from shoal.worker.receipts import Receipts, split_hashes
from shoal.worker.traffic import Caps
from tests.clusters import TIMEOUT_S, chat, chat_body, eventually, status_when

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
        await asyncio.to_thread(worker.wait, TIMEOUT_S)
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


async def tell(folder, *words):
    command = [*SHOAL, "worker", *words, "--dir", folder]
    done = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True)
    return done.stdout + done.stderr


async def test_a_pause_settles_the_credit_and_outlasts_a_restart(up, tmp_path):
    cluster = up("--workers", 0)
    async with running(cluster, tmp_path, "--cpu-share", "50%", "--hours", "0-24") as output:
        await serve_a_chat(cluster, output, 1)
        assert "serving" in await tell(tmp_path, "status")
        assert "paused until" in await tell(tmp_path, "pause", "2h")
        await status_when(cluster.url, lambda status: status["devices"] == 0)
        await eventually(lambda: not control.ask(tmp_path).unsettled_calls)
        told = json.loads(await tell(tmp_path, "status", "--json"))
        assert told["run_credit"] == (await read(cluster, f"/v1/credits/{told['device']}"))["total"] > 0
    assert re.search("No worker is running.*paused", await tell(tmp_path, "status"))
    stored = {path: path.stat().st_mtime_ns for path in tmp_path.glob("slices/*")}
    async with running(cluster, tmp_path) as output:
        await eventually(lambda: "resting: paused" in output())
        assert "connecting" not in output()
        await tell(tmp_path, "resume")
        await serve_a_chat(cluster, output, 2)
    assert stored == {path: path.stat().st_mtime_ns for path in tmp_path.glob("slices/*")}


@pytest.mark.parametrize("memory_only", [False, True])
async def test_at_rest_it_holds_no_slice_and_claims_what_is_left(up, tmp_path, monkeypatch, memory_only):
    cluster, identity = up("--workers", 0), load_identity(tmp_path)
    monkeypatch.setattr("shoal.worker.lending.DRAIN_S", 0.0)
    monkeypatch.setattr("shoal.worker.lending.FIRST_CLAIM_PAUSE_S", 1.0)
    async with aiohttp.ClientSession() as session:
        lending = Lending(
            Terms([cluster.url], tmp_path, 10**9, memory_only=memory_only), identity, compute, session
        )
        run, receipts = asyncio.create_task(lending.run()), lending.receipts
        with monkeypatch.context() as deaf:
            deaf.setattr(receipts, "settle", lambda *_: None)
            await serve_a_chat(cluster, lambda: "serving", 1)
            slices = weakref.WeakSet(lending._machine.slice_cache.slices.values())
            assert slices and receipts.count
            control.write_pause(tmp_path, math.inf)
            await eventually(lambda: lending._status().resting)
            assert not slices
        await eventually(lambda: not receipts.count)
        assert receipts.credited_pieces == (await read(cluster, f"/v1/credits/{identity.id}"))["total"] > 0
        lending.stop()
        await run


@pytest.mark.parametrize("memory_only", [False, True])
async def test_at_rest_it_claims_receipts_that_have_no_result(up, tmp_path, monkeypatch, memory_only):
    cluster, identity = up("--workers", 0), load_identity(tmp_path)
    monkeypatch.setattr("shoal.worker.lending.DRAIN_S", 0.0)
    monkeypatch.setattr("shoal.worker.lending.FIRST_CLAIM_PAUSE_S", 1.0)
    monkeypatch.setattr("shoal.worker.lending.Receipts", lambda: Receipts(max_result_bytes=0))
    async with aiohttp.ClientSession() as session:
        terms = Terms([cluster.url], tmp_path, 10**9, memory_only=memory_only)
        lending = Lending(terms, identity, compute, session)
        run, receipts = asyncio.create_task(lending.run()), lending.receipts
        with monkeypatch.context() as deaf:
            deaf.setattr(receipts, "settle", lambda *_: None)
            await serve_a_chat(cluster, lambda: "serving", 1)
            slices = weakref.WeakSet(lending._machine.slice_cache.slices.values())
            assert receipts.needed_slices()
            control.write_pause(tmp_path, math.inf)
            await eventually(lambda: lending._status().resting)
        await eventually(lambda: receipts.stranded or not receipts.count)
        assert not receipts.stranded
        await eventually(lambda: not slices)
        assert receipts.credited_pieces == (await read(cluster, f"/v1/credits/{identity.id}"))["total"] > 0
        lending.stop()
        await run


@pytest.mark.parametrize("why", ["pause", "cap", "slices deleted"])
async def test_restarted_at_rest_it_downloads_what_its_receipts_need(up, tmp_path, monkeypatch, why):
    cluster, identity = up("--workers", 0), load_identity(tmp_path)
    monkeypatch.setattr("shoal.worker.lending.DRAIN_S", 0.0)
    monkeypatch.setattr("shoal.worker.lending.FIRST_CLAIM_PAUSE_S", 0.2)
    monkeypatch.setattr("shoal.worker.lending.LONGEST_CLAIM_PAUSE_S", 0.2)
    monkeypatch.setattr("shoal.worker.lending.Receipts", lambda: Receipts(max_result_bytes=0))
    async with aiohttp.ClientSession() as session:
        terms = Terms([cluster.url], tmp_path, 10**9, memory_only=why != "slices deleted")
        first = Lending(terms, identity, compute, session)
        first.receipts.settle = lambda *_: None
        run = asyncio.create_task(first.run())
        await serve_a_chat(cluster, lambda: "serving", 1)
        first.stop()
        await run
        shutil.rmtree(tmp_path / "slices", ignore_errors=True)
        if why == "cap":
            terms = dataclasses.replace(terms, caps=Caps(monthly_bytes=10_000))
        else:
            control.write_pause(tmp_path, math.inf)

        second = Lending(terms, identity, compute, session)
        run, receipts = asyncio.create_task(second.run()), second.receipts
        assert receipts.needed_slices()
        if why == "cap":  # It downloads once the cap allows that, though it still rests.
            await eventually(lambda: receipts.stranded)
            assert not second._may_download_at_rest()
            control.write_pause(tmp_path, math.inf)
            await eventually(lambda: "paused" in second._status().state)
            second._traffic.caps = Caps()
        await eventually(lambda: not receipts.count and not second._status().slices_bytes)
        assert second._status().resting
        assert receipts.credited_pieces == (await read(cluster, f"/v1/credits/{identity.id}"))["total"] > 0
        second.stop()
        await run


async def test_every_thread_has_a_low_priority_but_not_under_shoal_up(up, tmp_path, monkeypatch):
    monkeypatch.delenv("SHOAL_PRIORITY")
    cluster, own = up("--workers", 1), psutil.Process()
    assert psutil.Process(cluster.workers[0]["pgid"]).nice() == own.nice()
    async with running(cluster, tmp_path) as output:
        await eventually(lambda: "checking" in output())
        (worker,) = [
            child
            for child in own.children()
            if child.status() != psutil.STATUS_ZOMBIE and cluster.url in child.cmdline()
        ]
        assert {psutil.Process(each.id).nice() for each in worker.threads()} == {max(NICENESS, own.nice())}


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


async def test_at_rest_it_claims_though_it_last_lent_to_another_cluster(up, tmp_path, monkeypatch):
    cluster, identity = up("--workers", 0), load_identity(tmp_path)
    monkeypatch.setattr("shoal.worker.lending.DRAIN_S", 0.0)
    monkeypatch.setattr("shoal.worker.lending.FIRST_CLAIM_PAUSE_S", 0.2)
    async with aiohttp.ClientSession() as session:
        terms = Terms([cluster.url], tmp_path, 10**9)
        first = Lending(terms, identity, compute, session)
        first.receipts.settle = lambda *_: None
        run = asyncio.create_task(first.run())
        await serve_a_chat(cluster, lambda: "serving", 1)
        first.stop()
        await run
        elsewhere = pages.Folders(tmp_path, identity.id).of("another cluster")
        elsewhere.mkdir()
        os.utime(elsewhere, (0, elsewhere.stat().st_mtime + 1))
        control.write_pause(tmp_path, math.inf)
        second = Lending(terms, identity, compute, session)
        run = asyncio.create_task(second.run())
        await eventually(lambda: second.receipts.credited_pieces and not second.receipts.count)
        assert second.receipts.restored_pieces == sum(each.pieces for each in first.receipts.all)
        second.stop()
        await run
