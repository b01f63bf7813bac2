"""What an account pays when a real front is killed in the middle of a reply."""

import asyncio
import re
import signal

import aiohttp
import pytest

from shoal.config.secrets import admin_key
from shoal.config.settings import load_settings
from shoal.front.accounts import readings
from shoal.wire.bearer import bearer
from tests.clusters import eventually, readiness_when, roles_of, signal_each
from tests.front.jobs.clients import jsonl, once, results, sdk, submit

pytestmark = pytest.mark.cluster

BODY = {"prompt": list(range(10, 110)), "max_tokens": 1000, "ignore_eos": True}


async def test_a_killed_front_has_counted_what_its_client_saw_and_the_retry_pays_only_the_rest(up):
    cluster = up(fronts=1)
    settings = load_settings(cluster.folder / "c0" / "shoal.toml")
    admin, file = bearer(admin_key(settings)), settings.dir / f"front-0{readings.SUFFIX}"
    connector = aiohttp.TCPConnector(force_close=True)

    def saved_tokens():
        found = readings.read(file).values() if file.exists() else []
        return sum(cost.tokens for each in found for cost in each.costs.values())

    async def used_tokens():
        async with session.get("/v1/accounts", headers=admin) as response:
            return (await response.json())["accounts"][0]["tokens"]

    async with aiohttp.ClientSession(cluster.url, connector=connector, raise_for_status=True) as session:
        async with session.post("/v1/accounts", json={"name": "ada"}, headers=admin) as response:
            headers = bearer((await response.json())["key"]) | {"Idempotency-Key": "one"}
        async with session.post("/v1/completions", json=BODY | {"stream": True}, headers=headers) as response:
            for _ in range(1 + 20):  # The first event only opens the choice, and has no token.
                await response.content.readuntil(b"data: {")
            for worker in cluster.workers:
                cluster.signal(worker, signal.SIGSTOP)
            await eventually(lambda: saved_tokens() >= 20)
            signal_each(roles_of(cluster.coordinators[0], "front"), signal.SIGKILL)
        for worker in cluster.workers:
            cluster.signal(worker, signal.SIGCONT)
        await readiness_when(cluster.url, 200)
        assert 100 + 20 <= await used_tokens() <= 100 + 1000
        async with session.post("/v1/completions", json=BODY, headers=headers) as response:
            assert (await response.json())["usage"]["total_tokens"] == await used_tokens() == 100 + 1000


async def test_a_batchs_line_that_is_run_again_after_a_killed_front_pays_for_its_prompt(up):
    cluster = up(fronts=1)
    admin = bearer(admin_key(load_settings(cluster.folder / "c0" / "shoal.toml")))
    connector = aiohttp.TCPConnector(force_close=True)

    async def until_a_token():
        while True:
            async with session.get("/metrics") as response:
                if re.search(r"^shoal_streamed_tokens_total\S* [1-9]", await response.text(), re.MULTILINE):
                    return
            await asyncio.sleep(0.02)

    async with aiohttp.ClientSession(cluster.url, connector=connector, headers=admin) as session:
        async with session.post("/v1/accounts", json={"name": "ada"}) as response:
            key = (await response.json())["key"]
        async with sdk(cluster.url, key) as ada:
            batch = await submit(ada, jsonl([{"custom_id": "one", "body": BODY}]), "/v1/completions")
        await asyncio.wait_for(until_a_token(), 60)
        for worker in cluster.workers:
            cluster.signal(worker, signal.SIGSTOP)
        signal_each(roles_of(cluster.coordinators[0], "front"), signal.SIGKILL)
        for worker in cluster.workers:
            cluster.signal(worker, signal.SIGCONT)
        await readiness_when(cluster.url, 200)
        async with sdk(cluster.url, key) as ada:
            ended = await once(ada.batches.retrieve, batch.id, "completed", 120)
            (result,) = await results(ada, ended.output_file_id)
        assert result["response"]["body"]["usage"]["prompt_tokens_details"]["cached_tokens"] == 0
        async with session.get("/v1/accounts") as response:
            assert (await response.json())["accounts"][0]["tokens"] == 100 + 1000
