"""Jobs wait in two fleets without devices, which have different weights. One takes the other's name."""

import asyncio
import json
import tomllib

import pytest
import tomli_w
from openai import AsyncOpenAI

from shoal.model.toy import make_toy
from tests.clusters import TIMEOUT_S, chat_body, reference_reply, status_when

pytestmark = pytest.mark.cluster


async def new_batch(client, body):
    line = json.dumps({"custom_id": "1", "body": body}).encode()
    file = await client.files.create(file=("lines", line), purpose="batch")
    order = {"endpoint": "/v1/chat/completions", "completion_window": "24h"}
    return (await client.batches.create(input_file_id=file.id, **order)).id


async def answer_of(client, id):
    async with asyncio.timeout(TIMEOUT_S):
        while (batch := await client.batches.retrieve(id)).status != "completed":
            await asyncio.sleep(0.2)
    assert not batch.error_file_id
    answer = (await client.files.content(batch.output_file_id)).json()["response"]["body"]
    return answer["model"], answer["choices"][0]["message"]["content"]


async def test_batches_outlast_a_new_name_and_leave_a_fleet_without_devices(up, tmp_path):
    toys = [make_toy(tmp_path / name, seed=seed, layers=2).files.parent for seed, name in enumerate("ab")]
    cluster, body = up("--workers", 1, "--model", toys[0], "--model", toys[1]), chat_body(1)
    for worker in cluster.workers:
        await cluster.kill(worker)
    async with AsyncOpenAI(base_url=f"{cluster.url}/v1", api_key="-", max_retries=20) as client:
        batches = {
            name: await new_batch(client, body | {"model": name}) for name in ("shoal-toy", "shoal-toy-2")
        }

        await cluster.kill(second := cluster.coordinators[1])
        config = cluster.folder / "c1" / "shoal.toml"
        config.write_text(
            tomli_w.dumps(tomllib.loads(config.read_text()) | {"served_model_name": "shoal-toy"})
        )
        cluster.restart(second)
        for url in cluster.urls[:2]:
            await status_when(url, lambda status: status["fleets"][1]["model"] == "shoal-toy")
        # The second fleet accepts it, since the first has lacked its device for longer.
        there = client.with_options(base_url=f"{cluster.urls[1]}/v1")
        later = await new_batch(there, body | {"model": "shoal-toy"})

        first_text, second_text = (reference_reply(toy, body).text for toy in toys)
        assert first_text != second_text
        cluster.restart(cluster.workers[0])
        for id in batches["shoal-toy"], later:
            assert await answer_of(client, id) == ("shoal-toy", first_text)
        cluster.restart(cluster.workers[1])
        assert await answer_of(client, batches["shoal-toy-2"]) == ("shoal-toy-2", second_text)
