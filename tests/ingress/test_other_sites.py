"""A keyless cluster and a private one turn other sites' pages away at every port."""

import asyncio

import aiohttp
import pytest

from shoal.wire.bearer import bearer
from tests.clusters import TIMEOUT_S, status_when

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("private", [False, True])
async def test_another_sites_page_neither_joins_nor_fetches_slices(up, private):
    cluster = up("--workers", 0, private=private)
    status = await status_when(cluster.url, lambda status: status["slices"])
    slice_url = status["coordinators"][0]["publish_url"].replace("publish", status["slices"][0]["hash"])
    async with aiohttp.ClientSession() as session:
        dispatcher = (await (await session.get(f"{cluster.url}/v1/directory")).json())["dispatchers"][0]

        async def statuses(origin, **headers):
            async with session.get(slice_url, headers=headers or {"Origin": origin}) as fetched:
                try:
                    async with session.ws_connect(dispatcher, origin=origin, headers=headers):
                        return fetched.status, 101
                except aiohttp.WSServerHandshakeError as refusal:
                    return fetched.status, refusal.status

        assert await statuses(cluster.url) == await statuses("http://localhost:3000") == (200, 101)
        assert await statuses("http://other.example") == await statuses("null") == (403, 403)
        assert await statuses("http://rebound.example", Host="rebound.example") == (403, 403)
        async with session.get(slice_url) as fetched:  # As any page may ask, to fill its browser's cache.
            assert (fetched.status, fetched.headers.get("Vary")) == (200, "Origin")


async def test_another_site_reads_of_a_private_cluster_only_with_a_key(up):
    cluster = up("--workers", 0, private=True)
    status = await status_when(cluster.url, lambda status: status["slices"])
    paths = "/v1/status", "/v1/credits", "/v1/models", f"/slices/{status['slices'][0]['hash']}"

    async def ask(method, path, headers):
        async with aiohttp.request(method, cluster.url + path, headers=headers) as response:
            return response.status, "Access-Control-Allow-Origin" in response.headers

    for site in {"Origin": "https://other.example"}, {"Origin": "http://a.example", "Host": "a.example"}:
        for path in paths:
            for key in None, "made-up", "shoal_made_up":
                assert await ask("GET", path, site | bearer(key)) == (403, False)
            assert await ask("OPTIONS", path, site) == (204, True)
            assert await ask("GET", path, site | bearer(cluster.key)) == (200, True)


async def test_a_revoked_key_opens_nothing_to_another_site(up):
    cluster = up("--workers", 0, private=True)
    admin = bearer((cluster.folder / "admin.key").read_text())

    async def status(method, path, headers):
        async with aiohttp.request(method, cluster.url + path, headers=headers) as response:
            return response.status

    async with aiohttp.request(
        "POST", f"{cluster.url}/v1/accounts", json={"name": "bob"}, headers=admin
    ) as made:
        page = {"Origin": "https://other.example"} | bearer((await made.json())["key"])
    assert await status("GET", "/v1/credits", page) == 200
    assert await status("DELETE", "/v1/accounts/bob/key", admin) < 300
    async with asyncio.timeout(TIMEOUT_S):  # Another front may trust it for some seconds.
        while await status("GET", "/v1/credits", page) != 401:
            await asyncio.sleep(0.1)
