"""Two models in real processes, through either one's address."""

import asyncio
import json

import aiohttp
import pytest
from openai import AsyncOpenAI

from shoal.config.settings import load_settings
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.model.toy import make_toy
from shoal.wire import messages
from shoal.wire.credentials import Credentials, site_of
from tests.cluster.sites import shoal
from tests.clusters import TIMEOUT_S, Cluster, chat, chat_body, eventually, reference_reply, status_when

pytestmark = pytest.mark.cluster
NAMES = "shoal-toy", "shoal-toy-2"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fleets")
    toys = [make_toy(folder / name, seed=seed, layers=2).files.parent for seed, name in enumerate("ab")]
    with Cluster(folder / "up", "--workers", 2, "--model", toys[0], "--model", toys[1]) as cluster:
        yield cluster


async def post(url, body, headers=None):
    async with aiohttp.request("POST", f"{url}/v1/chat/completions", json=body, headers=headers) as response:
        return response.status, await response.json()


async def test_either_front_lists_both_models_and_gives_each_ones_exact_reply(cluster):
    for url in cluster.urls:
        async with AsyncOpenAI(base_url=f"{url}/v1", api_key="-") as client:
            assert [model.id async for model in client.models.list()] == list(NAMES)
        for name, index in (NAMES[0], 0), (NAMES[1], 1), ("no model's name", 0):
            body = chat_body(1) | {"model": name}
            expected = reference_reply(cluster.model_dirs[index], body)
            assert await chat(url, body) == expected
            _, whole = await post(url, body)
            assert (whole["model"], whole["choices"][0]["message"]["content"]) == (
                NAMES[index],
                expected.text,
            )


async def test_an_id_has_one_answer_at_every_fleet_and_never_another_models(cluster):
    body, id = chat_body(None) | {"model": NAMES[1]}, {"Idempotency-Key": "once"}
    assert len({await chat(url, body, id) for url in cluster.urls * 2}) == 1
    for url in cluster.urls:
        assert (await post(url, body | {"model": NAMES[0]}, id))[0] == 409


async def test_a_job_and_a_batch_run_where_their_model_is_and_are_seen_from_anywhere(cluster):
    body = chat_body(2) | {"model": NAMES[1]}
    expected = reference_reply(cluster.model_dirs[1], body)
    async with asyncio.timeout(TIMEOUT_S), AsyncOpenAI(base_url=f"{cluster.url}/v1", api_key="-") as client:
        job = await client.responses.create(model=NAMES[1], input="hello", background=True)
        *_, last = [event async for event in await client.responses.retrieve(job.id, stream=True)]
        assert last.response.system_fingerprint == expected.version

        bodies = {"own": body, "other": body | {"model": NAMES[0]}}
        lines = "\n".join(json.dumps({"custom_id": id, "body": each}) for id, each in bodies.items())
        file = await client.files.create(file=("lines", lines.encode()), purpose="batch")
        batch = await client.batches.create(
            input_file_id=file.id, endpoint="/v1/chat/completions", completion_window="24h"
        )
        while (batch := await client.batches.retrieve(batch.id)).status != "completed":
            await asyncio.sleep(0.1)
        output, error = [
            (await client.files.content(id)).json()["response"]["body"]
            for id in (batch.output_file_id, batch.error_file_id)
        ]
    assert output["choices"][0]["message"]["content"] == expected.text
    assert error["error"]["code"] == "model_not_found"


async def test_the_status_shows_each_fleet_and_a_publish_must_say_which_it_is_for(cluster):
    await status_when(cluster.url, lambda status: [each["devices"] for each in status["fleets"]] == [2, 2, 0])
    shown = await asyncio.to_thread(shoal, "status", "--url", cluster.url, "--fleet", "model-2")
    assert "of the fleet model-2" in shown and all(name in shown for name in NAMES)
    publish = "model", "publish", cluster.model_dirs[1], "--url", cluster.url
    assert "--fleet" in await asyncio.to_thread(shoal, *publish, check=False)
    assert "is serving" in await asyncio.to_thread(shoal, *publish, "--fleet", "model-2")
    fleets = (await status_when(cluster.url))["fleets"]
    assert len({each["serving"] for each in fleets[:2]}) == 2


async def test_a_device_that_dials_one_fleets_dispatcher_for_another_is_refused(cluster):
    async with aiohttp.ClientSession() as session:
        [url, *_] = (await (await session.get(f"{cluster.urls[1]}/v1/directory")).json())["dispatchers"]
        # The first fleet's map names it so, if that coordinator has come from there.
        for dialled, expected in (site_of(url), messages.Refusal), (url, messages.Welcome):
            device = Credentials("1" * 64)
            async with session.ws_connect(dialled) as socket:
                await socket.send_bytes(messages.encode(device.hello(0, messages.Holdings([]))))
                challenge = messages.decode_to_device(await socket.receive_bytes())
                await socket.send_bytes(messages.encode(device.sign(dialled, challenge)))
                assert isinstance(messages.decode_to_device(await socket.receive_bytes()), expected)


def test_several_models_cannot_share_one_front_url(cluster, tmp_path):
    models = [word for folder in cluster.model_dirs for word in ("--model", folder)]
    said = shoal("up", "--dir", tmp_path, *models, "--set", "front_url=http://127.0.0.1:1", check=False)
    assert "can't share one `front_url`" in said


async def test_one_fleet_serves_while_the_other_is_stopped(cluster):
    members = load_settings(cluster.folder / "c0" / "shoal.toml").store_members
    assert len({load_settings(cluster.folder / name / "shoal.toml").fleet for name in members}) == 3
    await cluster.kill(cluster.coordinators[1])
    try:
        async with asyncio.timeout(TIMEOUT_S):  # Its id needs the store, which may first elect a primary.
            while (await post(cluster.url, chat_body(3), {"Idempotency-Key": "alone"}))[0] != 200:
                await asyncio.sleep(0.2)
    finally:
        cluster.restart(cluster.coordinators[1])
    await status_when(cluster.urls[1], lambda status: status["devices"] == 2, ready=True)


async def test_a_closed_fleet_takes_only_invited_devices_and_its_invitation_is_no_key_for_chats(up, tmp_path):
    cluster = up("--workers", 1, private=True, closed=True)
    body = chat_body(1) | {"model": "shoal-toy:closed"}
    assert await chat(cluster.url, body, {"Authorization": f"Bearer {cluster.key}"}) == cluster.expected(body)
    config = cluster.folder / "c0" / "shoal.toml"
    invitation = (await asyncio.to_thread(shoal, "fleet", "invite", "main", "--config", config)).split("=")[1]
    assert (await post(cluster.url, body, {"Authorization": f"Bearer {invitation}"}))[0] == 401
    alias = cluster.url.replace("127.0.0.1", "LOCALHOST")  # No key is found under that name.
    uninvited, invited = (
        ProcessGroup(
            [*SHOAL, "worker", f"{alias}#key={key}", "--budget=1GB", f"--dir={tmp_path / key}"],
            tmp_path / f"{key}.log",
        )
        for key in (cluster.key, invitation)
    )
    try:
        uninvited.start()
        invited.start()
        await eventually(lambda: "its fleet closed" in uninvited.log.read_text())
        await status_when(cluster.url, lambda status: status["devices"] == 2)
    finally:
        uninvited.kill()
        invited.kill()
