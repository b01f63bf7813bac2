"""Through a tunnel, a cluster's loopback is another machine's. Ours may have another cluster at its ports."""

import asyncio
import contextlib
import subprocess
import sys
from unittest.mock import AsyncMock, Mock

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server
from click.testing import CliRunner
from yarl import URL

from shoal.cli import chat
from shoal.model.experts.expert import compute
from shoal.model.toy import make_toy
from shoal.wire import messages
from shoal.wire.messages import Directory
from shoal.worker import machine
from shoal.worker.identity import load_identity
from shoal.worker.lending import Lending, Terms
from shoal.worker.machine import Machine, Uplink
from shoal.worker.memory import load_memory
from tests.clusters import TIMEOUT_S, status_when, working_dispatcher

TUNNEL, LISTED = "http://127.0.0.1:9000", "http://127.0.0.1:8000"


async def test_a_worker_follows_a_listed_coordinator_only_while_that_is_its_clusters(monkeypatch):
    ours, enrol = Directory(["ws://ours"], [TUNNEL, LISTED], cluster="ours"), AsyncMock()
    other = Directory(["ws://other"], [LISTED], cluster="other")
    monkeypatch.setattr(machine, "get_json", AsyncMock(side_effect=[ours, other, other, ours, other]))
    monkeypatch.setattr(machine, "random", Mock(choice=Mock(side_effect=[TUNNEL, *[LISTED] * 3, TUNNEL])))
    host = Machine([TUNNEL], Mock(), Mock(), compute, Uplink(None), enrol=enrol)
    await host.find_dispatchers()
    for ask in host.find_dispatchers, lambda: host.read_credit("device"):
        with pytest.raises(OSError, match="another cluster"):
            await ask()
    enrol.assert_awaited_once_with(TUNNEL)
    assert await host.find_dispatchers() == ["ws://ours"]
    assert await host.find_dispatchers() == ["ws://other"]  # Whatever answers at the given URL is meant.


async def test_a_worker_leaves_another_clusters_dispatcher_and_remembers_its_own_cluster(tmp_path):
    names, stayed = ["other", "", "ours"], asyncio.Queue()

    async def directory(request):
        urls = {"dispatchers": [f"ws://{request.host}/"], "coordinators": [f"http://{request.host}"]}
        return web.json_response(urls | {"cluster": "ours"})

    async def dispatcher(request):
        await (socket := web.WebSocketResponse()).prepare(request)
        await socket.receive()
        await socket.send_bytes(messages.encode(messages.Welcome(0.1, 30.0, names.pop(0) if names else "")))
        stayed.put_nowait((await socket.receive()).type == aiohttp.WSMsgType.BINARY)
        return socket

    app, identity = web.Application(), load_identity(tmp_path)
    app.add_routes([web.get("/v1/directory", directory), web.get("/", dispatcher)])
    async with Server(app) as server, aiohttp.ClientSession() as session, asyncio.timeout(TIMEOUT_S):
        terms = Terms([f"http://127.0.0.1:{server.port}"], tmp_path, 10**6)
        lending = Lending(terms, identity, compute, session)
        run = asyncio.create_task(lending.run())
        stays = [await stayed.get() for _ in range(3)]
        lending.stop()
        await run
    assert stays == [False, False, True]
    assert load_memory(tmp_path, identity.id).cluster == "ours"


@pytest.mark.parametrize(
    ("ours", "its", "is_asked"),
    [
        ({"cluster": "ours"}, {"cluster": "other"}, False),
        ({"cluster": "ours"}, {"cluster": "ours"}, True),
        ({"cluster": "ours"}, {"coordinators": []}, False),
        ({"cluster": "ours"}, {}, False),  # It lists the given URL, but so may another cluster.
        ({"cluster": "ours"}, {"cluster": "ours", "trial_dispatchers": []}, False),
        ({}, {}, False),
        ({}, {"cluster": "other"}, False),
    ],
)
async def test_a_chat_fails_over_only_within_its_cluster(ours, its, is_asked):
    asked = []

    async def directory(request):
        about = ours if request.url.port == tunnel.port else its
        return web.json_response({"dispatchers": [], "coordinators": urls} | about)

    async def refuse(request):
        asked.append(request.url.port)
        status = 503 if len(asked) == 1 else 400
        return web.json_response({"error": {"status": status, "code": "no", "message": "No."}}, status=status)

    def server():
        app = web.Application()
        app.add_routes([web.get("/v1/directory", directory), web.post("/v1/chat/completions", refuse)])
        return Server(app)

    async with server() as tunnel, server() as listed:
        urls = [f"http://127.0.0.1:{each.port}" for each in (tunnel, listed)]
        await asyncio.to_thread(CliRunner().invoke, chat.command, ["--url", urls[0], "hello"])
        assert asked == [tunnel.port, listed.port if is_asked else tunnel.port]


async def test_a_worker_learns_a_rotations_name_from_a_listed_coordinator(monkeypatch):
    directories = [Directory([], [LISTED], cluster="ours", renamed=name) for name in ("", "new")]
    monkeypatch.setattr(machine, "get_json", AsyncMock(side_effect=directories))
    monkeypatch.setattr(machine, "random", Mock(choice=Mock(side_effect=[TUNNEL, LISTED])))
    host = Machine([TUNNEL], Mock(), Mock(), compute, Uplink(None))
    for name in "ours", "new":
        await host.find_dispatchers()
        assert (host.cluster, host.name_in_welcomes) == ("ours", name)


@pytest.mark.cluster
async def test_a_rotation_leaves_the_directorys_name_alone(up):
    async def directory():
        cluster = up("--workers", 1)  # It waits until its worker has been welcomed.
        await working_dispatcher(cluster.url)
        async with aiohttp.ClientSession() as session:
            return cluster, await machine.get_json(session, f"{cluster.url}/v1/directory", Directory)

    cluster, before = await directory()
    cluster.stop()
    rotate = [sys.executable, "-m", "shoal", "rotate", "secret", cluster.folder]
    await asyncio.to_thread(subprocess.run, rotate, check=True)
    _, after = await directory()
    assert after.cluster == before.cluster
    assert after.renamed == before.renamed == ""


async def test_an_earlier_release_on_loopback_is_not_taken_for_our_cluster(monkeypatch):
    tunnel, listed = "http://127.0.0.1:9000", "http://127.0.0.1:8000"
    answers = [Directory(["ws://ours"], [listed], cluster="ours"), Directory(["ws://other"], [listed])]
    monkeypatch.setattr("shoal.worker.machine.get_json", AsyncMock(side_effect=answers))
    monkeypatch.setattr("shoal.worker.machine.random", Mock(choice=Mock(side_effect=[tunnel, listed])))
    host, found = Machine([tunnel], Mock(), Mock(), compute, Mock()), []
    for _ in answers:
        with contextlib.suppress(OSError):
            found += await host.find_dispatchers()
    assert found == ["ws://ours"]


@pytest.mark.parametrize(
    "nameless", [Directory(["ws://ours"], [TUNNEL, LISTED]), Directory(["ws://127.0.0.1:8001"], [])]
)
async def test_a_worker_leaves_its_own_machines_ports_alone_for_a_cluster_without_a_name(
    monkeypatch, nameless
):
    monkeypatch.setattr(machine, "get_json", get_json := AsyncMock(return_value=nameless))
    host = Machine([TUNNEL], Mock(), Mock(), compute, Uplink(None))
    for choice in max, min, max:
        monkeypatch.setattr(machine, "random", Mock(choice=choice))
        with pytest.raises(OSError, match="names no cluster"):
            await host.find_dispatchers()
    assert {call.args[1] for call in get_json.await_args_list} == {f"{TUNNEL}/v1/directory"}


@pytest.mark.parametrize("its", ["", "other"])
async def test_a_worker_that_remembers_no_name_trusts_no_remembered_port(monkeypatch, its):
    answers = [OSError("the tunnel is down"), Directory(["ws://other"], [], cluster=its)]
    monkeypatch.setattr(machine, "get_json", AsyncMock(side_effect=answers))
    monkeypatch.setattr(machine, "random", Mock(choice=Mock(side_effect=[TUNNEL, LISTED])))
    host = Machine([TUNNEL], Mock(), Mock(), compute, Uplink(None))
    host.earlier_fronts = [LISTED]
    for cause in "tunnel", "another cluster":
        with pytest.raises(OSError, match=cause):
            await host.find_dispatchers()


@pytest.mark.cluster
@pytest.mark.parametrize(
    ("given", "models"),
    [("http://shoal.example.test:9000", 1), ("http://localhost:9", 1), ("http://localhost:9", 2)],
)
async def test_a_worker_that_reaches_only_a_tunnel_serves_through_it(up, tmp_path, given, models):
    toys = [make_toy(tmp_path / str(seed), seed=seed, layers=1).files.parent for seed in range(models)]
    words = [word for toy in toys for word in ("--model", toy)]
    cluster = up("--workers", 0, *words, allowed_origins=["http://Shoal.example.test:9000/"])

    class Tunnel(aiohttp.TCPConnector):
        async def _resolve_host(self, host, port, traces=None):
            if (host, port) != (URL(given).host, URL(given).port):
                raise OSError("on this machine, nothing listens there")
            return await super()._resolve_host("127.0.0.1", URL(cluster.url).port)

    async with aiohttp.ClientSession(connector=Tunnel()) as session:
        terms = Terms([given], tmp_path / "far", 10**8, on_battery=True)
        lending = Lending(terms, load_identity(terms.folder), compute, session)
        run = asyncio.create_task(lending.run())
        try:
            await status_when(cluster.url, lambda now: now["uncovered_slices"] == 0, ready=True)
        finally:
            lending.stop()
            await run
