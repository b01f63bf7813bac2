"""A known bug of a worker's kept keys. The test asks for the right behaviour."""

import asyncio
import contextlib

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.model.experts.expert import compute
from shoal.worker.identity import kept_cluster_keys, load_identity
from shoal.worker.lending import Lending, Terms
from tests.clusters import TIMEOUT_S


@pytest.mark.cluster
@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-kept-key-opened-another-cluster.md"
)
async def test_a_cluster_on_loopback_cannot_enter_another_with_a_workers_kept_key(up, tmp_path):
    private, folder, verdicts = up("--workers", 0, private=True), tmp_path / "worker", asyncio.Queue()
    identity = load_identity(folder)
    kept_cluster_keys(folder, private.key)

    async def directory(request):
        async with session.get(f"{private.url}/v1/directory") as response:
            own = {"coordinators": [f"http://{request.host}"], "cluster": "another"}
            return web.json_response(own | {"dispatchers": (await response.json())["dispatchers"]})

    async def relay(request):
        await (worker := web.WebSocketResponse()).prepare(request)
        async with session.ws_connect(private.url + request.path) as line:
            for _ in "hello", "signature":
                await line.send_bytes(await worker.receive_bytes())
                await worker.send_bytes(answer := await line.receive_bytes())
        verdicts.put_nowait(b"welcome" in answer)
        return worker

    class OnlyTheOther(aiohttp.TCPConnector):
        async def connect(self, request, *more, **named):
            if request.url.port != other.port:
                raise aiohttp.ClientOSError("on this machine, nothing listens there")
            return await super().connect(request, *more, **named)

    app = web.Application()
    app.add_routes([web.get("/v1/directory", directory), web.get("/relay/{rest:.*}", relay)])
    async with (
        aiohttp.ClientSession() as session,
        Server(app) as other,
        aiohttp.ClientSession(connector=OnlyTheOther()) as far,
        asyncio.timeout(TIMEOUT_S),
    ):
        keys = kept_cluster_keys(folder, "the other's key")
        terms = Terms([f"http://127.0.0.1:{other.port}"], folder, 10**8, on_battery=True, cluster_keys=keys)
        run = asyncio.create_task((lending := Lending(terms, identity, compute, far)).run())
        try:
            for _ in range(2):  # Once for each of its keys.
                assert not await verdicts.get()
        finally:
            lending.stop()
            with contextlib.suppress(asyncio.CancelledError):
                await run
