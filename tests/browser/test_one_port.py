"""Volunteers whose network lets only the front's port out, as a real cluster's only holders."""

import asyncio
import re
from urllib.parse import urlsplit

import aiohttp
import pytest

from shoal.model.experts.expert import compute
from shoal.wire.credentials import Credentials, id_of_secret
from shoal.worker.core import Worker
from shoal.worker.disk_cache import DiskCache
from shoal.worker.machine import Machine, Uplink
from tests.browser.phone import join, open_phone, shows
from tests.clusters import chat, chat_body, status_when

pytestmark = pytest.mark.cluster


async def assert_served(cluster):
    await status_when(cluster.url, lambda status: status["uncovered_slices"] == 0, ready=True)
    assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))


async def test_a_worker_serves_through_the_front(up, tmp_path):
    cluster, blocked = up("--workers", 0), set()

    async def firewall(request, handler):
        if request.url.port != urlsplit(cluster.url).port:
            blocked.add(request.url.port)
            raise aiohttp.ConnectionTimeoutError
        return await handler(request)

    async with aiohttp.ClientSession(middlewares=[firewall]) as session:
        slice_cache = DiskCache(tmp_path / "slices", 1 << 30, session, None)
        machine = Machine([cluster.url], session, slice_cache, compute, Uplink(None))
        worker = Worker(machine, Credentials("1" * 64), 1 << 30, fronts=lambda: machine.fronts)
        serving = asyncio.create_task(worker.run())
        await assert_served(cluster)
        serving.cancel()
        await asyncio.wait([serving])
    assert len(blocked) > 1


async def test_a_tab_with_an_old_identity_serves_through_the_front(up, tmp_path):
    cluster, secret, dialled = up("--workers", 0), "5" * 64, []
    front = urlsplit(cluster.url).netloc
    rules = f"--host-resolver-rules=MAP {front} {front}, MAP * ~NOTFOUND"
    async with open_phone(tmp_path / "profile", rules, "--no-proxy-server") as phone:
        await phone.add_init_script(f"""localStorage["shoal.identity"] ??= '{{"secret": "{secret}"}}'""")
        phone.on("request", lambda request: dialled.append(request.url))
        page = await join(phone, cluster.url)
        await assert_served(cluster)
        await shows(page, "#credit", re.compile("[1-9]"))
    assert any("/slices/" in url for url in dialled)
    async with aiohttp.ClientSession() as session, session.get(f"{cluster.url}/v1/credits") as response:
        assert list((await response.json())["credits"]) == [id_of_secret(secret.encode())]
