"""An operator finds a worker that flips bits, bans it, and still finds it when it has left."""

import asyncio
import json

import aiohttp
import pytest

from shoal.cluster.stores import EMBEDDED_NAME
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.expert import compute
from shoal.store.sqlite import SqliteStore
from shoal.version import __version__
from shoal.wire.bearer import bearer
from shoal.wire.credentials import Credentials
from shoal.worker.core import Worker
from shoal.worker.disk_cache import DiskCache
from shoal.worker.machine import Machine, Uplink
from tests.cluster.sites import shoal
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually

BUDGET_BYTES = 1 << 30
OWNER = 'Eve"}\n{"message":"forged"}\x1b[2J'


def flipping_a_bit(slices, work):
    return tuple(part and bytes([part[0] ^ 1]) + part[1:] for part in compute(slices, work))


async def lend_badly(url, folder):
    async with aiohttp.ClientSession() as session:
        slice_cache = DiskCache(folder, BUDGET_BYTES, session, None)
        machine = Machine([url], session, slice_cache, flipping_a_bit, Uplink(None))
        await Worker(machine, Credentials("e" * 64), BUDGET_BYTES, "rig", OWNER).run()


def logged(cluster, message):
    lines = [line for path in cluster.folder.glob("c*/log") for line in path.read_text().splitlines()]
    return [
        each
        for line in lines
        if line[:1] + line[-1:] == "{}" and (each := json.loads(line))["message"] == message
    ]


@pytest.mark.cluster
async def test_a_worker_that_flips_bits_is_named(tmp_path):
    async def run(*words):
        return await asyncio.to_thread(shoal, *words, SHOAL_URL=cluster.url, SHOAL_ADMIN_KEY=key)

    async def listed_when(holds, *words):
        async with asyncio.timeout(TIMEOUT_S):
            while not holds(found := json.loads(await run("devices", "--json", *words))["devices"]):
                await asyncio.sleep(0.1)
        return found

    with Cluster(tmp_path / "cluster", "--workers", 3, cores=4) as cluster:
        key = (cluster.folder / "admin.key").read_text().strip()
        good = await listed_when(lambda found: len(found) == 3, "--state", "serving")
        for each in good:
            assert (each["address"], each["network"], each["version"]) == (
                "127.0.0.1",
                "127.0.0.0/16",
                __version__,
            )
            assert each["slices"] and each["pieces_per_s"] > 0 and not each["offences"]
        assert good[0]["device"] in await run("devices", "--slice", good[0]["slices"][0])

        lending = asyncio.create_task(lend_badly(cluster.url, tmp_path / "liar"))
        try:
            (liar,) = await listed_when(len, "--state", "barred")
            assert (liar["owner"], liar["offence"]) == (OWNER, "a wrong result") and liar["barred_s"] > 0
            table = (await run("devices", "--sort", "offences")).splitlines()
            assert len(table) == 6 and table[1].startswith(liar["device"]) and table[1].isprintable()
            assert all("127.0.0.0/16" in row for row in table[1:5])
            filters = "--owner eve --name RIG --address 127.0.0.0/8 --network 127.0.0.0/16 --version"
            assert liar["device"] in await run("devices", *filters.split(), __version__)
            headers = {"Idempotency-Key": "mine"}
            assert await chat(cluster.url, chat_body(1), headers) == cluster.expected(chat_body(1))
            await run("ban", "add", liar["device"])
            bans = await eventually(lambda: logged(cluster, "banned"))
        finally:
            lending.cancel()
            await asyncio.wait([lending])

        (gone,) = await listed_when(lambda found: found[0]["idle_s"] is None, "--owner", "EVE")
        assert (gone["state"], gone["address"]) == ("banned", "127.0.0.1") and gone["offences"]
        assert "state: banned" in await run("devices", liar["device"][:8])
        for line, cause in (
            (logged(cluster, "barred")[0], "a wrong result"),
            (bans[0], "the operator has banned"),
        ):
            assert (line["device"], line["owner"]) == (liar["device"], OWNER) and cause in line["cause"]
        (request,) = await eventually(lambda: logged(cluster, "request"))
        assert (request["request_id"], request["outcome"]) == ("mine", "completed")
        assert (await eventually(lambda: logged(cluster, "ban added")))[0]["subject"] == liar["device"]
        assert not logged(cluster, "forged")

        store = SqliteStore(next(cluster.folder.rglob(EMBEDDED_NAME)), create=False)
        (earlier := CreditWriter(store)).refuse("a" * 24, 4)  # As a dispatcher did before its restart.
        await earlier.commit()
        await store.close()
        assert (await run("offenders")).splitlines()[1].split()[:2] == ["a" * 24, "4"]

        await run("worker", "pause", "2h", "--dir", cluster.folder / "workers" / "0")
        (resting,) = await listed_when(len, "--state", "resting")
        assert resting["device"] in [each["device"] for each in good]

        async with aiohttp.ClientSession(cluster.url) as session:
            for query, shown, status in (
                ("devices", "", 401),
                ("devices", "x" + key, 401),
                ("devices?sort=up", key, 400),
                ("devices?onwer=a", key, 400),
                ("offenders", "", 401),
                ("offenders?days=93", key, 400),
            ):
                async with session.get(f"/v1/{query}", headers=bearer(shown)) as response:
                    assert response.status == status
