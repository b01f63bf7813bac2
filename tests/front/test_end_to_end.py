"""The official clients and our commands, against `shoal up`."""

import asyncio
import json
import os
import signal
import subprocess
from pathlib import Path

import openai
import pytest

from shoal.deploy.local import SHOAL
from shoal.model.format import Model
from tests.clusters import Cluster, Reply, chat_body, eventually, members_of, roles_of, status_when

pytestmark = pytest.mark.cluster

JS = Path(__file__).parent.parent / "js"


@pytest.fixture(scope="module")
def calm(tmp_path_factory):
    """For the tests that break nothing."""
    with Cluster(tmp_path_factory.mktemp("calm"), "--workers", 3, cores=2) as cluster:
        yield cluster


def run(*command, input=""):
    done = subprocess.run(list(map(str, command)), input=input, capture_output=True, text=True, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout


def reply_of(completion):
    text = completion["choices"][0]["message"]["content"]
    return Reply(completion["system_fingerprint"], text, completion["shoal"]["logits_digest"])


def reference(cluster, bodies):
    lines = run(*SHOAL, "reference", cluster.model_dir, input="\n".join(map(json.dumps, bodies)))
    return [reply_of(json.loads(line)) for line in lines.splitlines()]


async def stream(cluster, body, pieces=None, headers=None):
    pieces = [] if pieces is None else pieces
    options = {"max_retries": 0, "_strict_response_validation": True, "default_headers": headers}
    async with openai.AsyncOpenAI(base_url=f"{cluster.url}/v1", api_key="unused", **options) as client:
        async for chunk in await client.chat.completions.create(model="toy", stream=True, **body):
            pieces.append(chunk.choices[0].delta.content or "")
    return Reply(chunk.system_fingerprint, "".join(pieces), chunk.shoal["logits_digest"])


async def test_streams_equal_the_reference_while_workers_and_the_engine_fail(up):
    cluster = up(cores=2)
    bodies = [chat_body(seed, max_tokens=500, prompt=f"story {seed}") for seed in range(4)]
    pieces = []
    replies = asyncio.gather(stream(cluster, bodies[0], pieces), *(stream(cluster, b) for b in bodies[1:]))
    processes = members_of(cluster.coordinators[0]["pgid"])
    engine = next(process for process in processes if "shoal.engine" in process.cmdline())
    faults = [
        (cluster.workers[0]["pgid"], os.killpg, signal.SIGKILL),
        (cluster.workers[1]["pgid"], os.killpg, signal.SIGSTOP),
        (engine.pid, os.kill, signal.SIGKILL),
        (cluster.workers[1]["pgid"], os.killpg, signal.SIGCONT),
    ]
    for step, (target, send, number) in enumerate(faults):
        await eventually(lambda step=step: len(pieces) > 5 + 60 * step or replies.done())
        assert not replies.done(), replies.result()
        send(target, number)
    assert await replies == reference(cluster, bodies)


async def test_with_a_slice_uncovered_a_request_waits_and_finishes_or_fails_by_name(up):
    cluster = up("--workers", 1, cores=2)
    cluster.signal(cluster.workers[0], signal.SIGSTOP)
    await status_when(cluster.url, lambda status: status["uncovered_slices"] > 0)
    pieces = []
    patient = asyncio.create_task(stream(cluster, chat_body(1), pieces))
    for deadline_s in ("2", "6"):  # Refused on arrival, and after waiting.
        with pytest.raises(openai.APIError, match=r"slice 'layer \d+, experts"):
            await stream(cluster, chat_body(2), headers={"X-Deadline-Seconds": deadline_s})
    assert not any(pieces)
    cluster.signal(cluster.workers[0], signal.SIGCONT)
    assert [await patient] == reference(cluster, [chat_body(1)])


def test_the_javascript_client_gets_the_reference_streamed_and_whole(calm):
    assert (JS / "node_modules").exists(), "run `npm install --prefix tests/js --no-package-lock`"
    body = chat_body(3)
    body["messages"].insert(0, {"role": "developer", "content": [{"type": "text", "text": "be brief"}]})
    got = json.loads(run("node", JS / "stream.js", calm.url, json.dumps(body)))
    assert [reply_of(got["streamed"])] == [reply_of(got["whole"])] == reference(calm, [body])
    assert got["streamed"]["usage"]["completion_tokens"] == 8
    assert got["conflict"] == [True, "id_reused"]


def test_the_chat_command_holds_a_conversation(calm):
    options = ["--url", calm.url, "--seed", 4, "--max-tokens", 8]
    first, second = run(*SHOAL, "chat", *options, input="the deep blue sea\nand then\n").splitlines()
    later = chat_body(4)
    later["messages"] += [{"role": "assistant", "content": first}, {"role": "user", "content": "and then"}]
    assert [first, second] == [calm.expected(chat_body(4)).text, calm.expected(later).text]


async def test_the_status_and_credits_commands_show_the_fleet(calm):
    await stream(calm, chat_body(5))
    assert json.loads(run(*SHOAL, "status", "--url", calm.url, "--json"))["uncovered_slices"] == 0
    assert "Every slice has a holder" in run(*SHOAL, "status", "--url", calm.url)
    totals = await eventually(
        lambda: json.loads(run(*SHOAL, "credits", "--url", calm.url, "--json"))["credits"]
    )
    device = max(totals, key=totals.get)
    assert device in [worker["id"] for worker in calm.workers]
    assert device in run(*SHOAL, "credits", "--url", calm.url)
    assert "refused" in run(*SHOAL, "credits", device, "--url", calm.url)


async def test_the_listed_context_really_fits_and_one_token_more_is_refused(up):
    cluster = up("--workers", 2, cores=2, kv_cache_gb=0.0005)
    async with openai.AsyncOpenAI(base_url=f"{cluster.url}/v1", api_key="unused", max_retries=0) as client:
        (model,) = (await client.models.list()).data
        assert model.context_length < Model.open(cluster.model_dir).manifest.architecture.context

        def body(tokens):
            return chat_body(1, max_tokens=8, prompt=" ".join(["sea"] * (tokens - 8 - 2)))

        with pytest.raises(openai.BadRequestError) as refusal:
            await client.chat.completions.create(model="toy", **body(model.context_length + 1))
        assert refusal.value.code == "context_length_exceeded"
        longest = body(model.context_length)
        assert await stream(cluster, longest) == cluster.expected(longest)


async def test_steered_and_scored_replies_survive_their_engine(up):
    cluster = up("--workers", 2, cores=2)
    words = {"type": "array", "items": {"type": "string", "maxLength": 9}, "minItems": 80, "maxItems": 80}
    options = [
        {"response_format": {"type": "json_schema", "json_schema": {"name": "words", "schema": words}}},
        {"frequency_penalty": 1.5, "max_tokens": 300},
        {"logprobs": True, "max_tokens": 300},
    ]
    bodies, pieces = [chat_body(1, max_tokens=1000) | each for each in options], [[] for _ in options]
    replies = asyncio.gather(*map(stream, [cluster] * len(bodies), bodies, pieces))
    await eventually(lambda: min(map(len, pieces)) > 20 or replies.done())
    assert not replies.done(), replies.result()
    roles_of(cluster.coordinators[0], "engine")[0].kill()
    assert await replies == reference(cluster, bodies)
