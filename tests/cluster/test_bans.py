"""Bans and blanked names, and the counts of releases."""

import asyncio
import json
from ipaddress import ip_address
from pathlib import Path

import aiohttp
import pytest

from shoal.cluster.bans import Bans
from shoal.errors import BadInput
from shoal.version import __version__
from tests.cluster.sites import shoal
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually, status_when


@pytest.mark.parametrize("written", ["::ffff:192.0.2.5", "::ffff:192.0.2.4/127"])
def test_an_ipv4_address_may_be_written_as_dual_stack_tools_do(written):
    bans = Bans().with_ban(written, True)
    assert bans.has_address(ip_address("192.0.2.5"))
    assert not bans.has_address(ip_address("192.0.2.6"))


def test_a_range_covers_its_addresses_and_no_others():
    bans = Bans()
    for subject in " 192.0.2.77/24\n", "2001:DB8::/32", "198.51.100.1":
        bans = bans.with_ban(subject, True)
    inside, outside = (
        ("192.0.2.0", "2001:db8:f::1", "198.51.100.1"),
        ("192.0.3.0", "::c000:201", "198.51.100.2"),
    )
    assert all(bans.has_address(ip_address(each)) for each in inside)
    assert not any(bans.has_address(ip_address(each)) for each in outside)
    assert not bans.with_ban("192.0.2.0/24", False).has_address(ip_address("192.0.2.1"))
    for subject, holds in ("a" * 23, True), ("example.org", True), ("203.0.113.1", False):
        with pytest.raises(BadInput):
            bans.with_ban(subject, holds)


async def ban(cluster, *words):
    key = (cluster.folder / "admin.key").read_text()
    return await asyncio.to_thread(shoal, "ban", *words, "--url", cluster.url, "--admin-key", key)


async def read(url):
    async with aiohttp.ClientSession() as session, session.get(url) as response:
        return await response.json() if response.ok else response.status


async def read_until(url, holds):
    async with asyncio.timeout(TIMEOUT_S):
        while not holds(answer := await read(url)):
            await asyncio.sleep(0.2)
    return answer


async def until_forbidden(url):
    """Each process learns of a ban by itself."""
    async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession() as session:
        while True:
            async with session.get(url) as response:
                if response.status == 403:
                    return
            await asyncio.sleep(0.2)


@pytest.mark.cluster
async def test_they_hold_on_every_coordinator_and_through_a_restart_and_credit_stays(tmp_path):
    with Cluster(tmp_path, "--coordinators", 3, "--workers", 4) as cluster:
        await chat(cluster.url, chat_body(1))
        top = await read_until(f"{cluster.url}/v1/volunteers", lambda top: len(top["devices"]) > 1)
        outlaw, rude = top["devices"][:2]
        await status_when(cluster.url, lambda status: status["releases"] == {__version__: 4})
        await ban(cluster, "add", outlaw["device"].upper())
        await ban(cluster, "blank", f" {rude['name'].upper()}")
        await status_when(cluster.url, lambda now: (now["devices"], now["turned_away"]) == (3, {"banned": 1}))
        for url in cluster.urls:
            await read_until(f"{url}/v1/credits/{rude['device']}", lambda credit: not credit["name"])
        assert "banned (1)" in await asyncio.to_thread(shoal, "status", "--url", cluster.url)

        (log,) = (f"{each['dir']}/log" for each in cluster.workers if each["id"] == outlaw["device"])
        await eventually(lambda: "the operator has banned" in Path(log).read_text())
        for coordinator in cluster.coordinators:
            await cluster.kill(coordinator)
        for coordinator in cluster.coordinators:
            cluster.restart(coordinator)
        await status_when(cluster.url, lambda now: (now["devices"], now["turned_away"]) == (3, {"banned": 1}))
        await status_when(cluster.urls[2])
        kept = await read_until(
            f"{cluster.urls[2]}/v1/credits/{outlaw['device']}", lambda answer: answer != 503
        )
        assert kept["total"] >= outlaw["total"] > 0 and kept["name"] == outlaw["name"]
        assert json.loads(await ban(cluster, "list", "--json"))["devices"] == [outlaw["device"]]

        await ban(cluster, "lift", outlaw["device"])
        status = await status_when(cluster.url, lambda now: (now["devices"], now["turned_away"]) == (4, {}))
        await ban(cluster, "add", "127.0.0.0/8")
        await status_when(cluster.url, lambda now: now["devices"] == 0)
        for each in status["coordinators"]:
            for files in f"{each['url']}/slices", each["origin_url"]:
                await until_forbidden(f"{files}/{status['slices'][0]['hash']}")
        await ban(cluster, "lift", "127.0.0.0/8")
        assert await chat(cluster.url, chat_body(2)) == cluster.expected(chat_body(2))
