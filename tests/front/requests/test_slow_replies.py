"""A reply that is not streamed outlasts its client's timeouts, and its failure still raises."""

import asyncio
import json
from pathlib import Path

import aiohttp
import openai
import pytest

from shoal.front.requests import senders
from shoal.wire.chat_messages import Failed
from tests.front.scripted import Rig, chat, until

TIMEOUT_S = 6
WHOLE_JS = Path(__file__).parents[2] / "js" / "whole.js"


@pytest.fixture(autouse=True)
def speaks_soon(monkeypatch, rig: Rig):
    monkeypatch.setattr(senders, "SILENT_S", 0.1)
    rig.script(automatic=False)


async def in_python(url):
    async with openai.AsyncOpenAI(
        base_url=f"{url}/v1", api_key="x", timeout=TIMEOUT_S, max_retries=0
    ) as client:
        try:
            return (await client.chat.completions.create(**chat())).model_dump()
        except openai.APIError as error:
            return {"raised": str(error)}


async def in_node(url, retries=0):
    command = "node", WHOLE_JS, url, json.dumps(chat()), str(1000 * TIMEOUT_S), str(retries)
    node = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    return json.loads((await node.communicate())[0])


async def as_a_proxy(url):
    """In HTTP/1.0, as nginx asks, a body that breaks off looks complete."""
    reader, writer = await asyncio.open_connection(*url.removeprefix("http://").split(":"))
    body = json.dumps(chat()).encode()
    writer.write(b"POST /v1/chat/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
    received = b""
    while data := await asyncio.wait_for(reader.read(4096), TIMEOUT_S):
        received += data
    writer.close()
    try:
        return json.loads(received.partition(b"\r\n\r\n")[2])
    except json.JSONDecodeError as error:
        return {"raised": str(error)}


CLIENTS = in_python, in_node, as_a_proxy


async def test_a_slow_reply_arrives_and_is_computed_once(rig: Rig):
    replies = asyncio.gather(*(ask(rig.urls[0]) for ask in CLIENTS))
    streams = [await rig.next_stream() for _ in CLIENTS]
    await asyncio.sleep(TIMEOUT_S + 0.5)
    for stream in streams:
        stream.send()
    assert [reply.get("raised") or reply["usage"]["completion_tokens"] for reply in await replies] == [6] * 3
    assert rig.started.empty()


async def test_when_nodes_client_gives_up_its_retry_goes_on_from_there(rig: Rig):
    reply = asyncio.create_task(in_node(rig.urls[0], retries=1))
    first = await rig.next_stream()
    first.send(4)
    retry = await rig.next_stream()
    assert (retry.start.key, len(retry.start.reply)) == (first.start.key, 4)
    retry.send()
    assert (await reply)["usage"]["completion_tokens"] == 6


async def test_a_reply_that_nobody_saw_is_adopted_once_at_any_front(rig: Rig):
    async with await rig.post(chat()):
        first = await rig.next_stream()
    await until(lambda: first.stopped)
    await asyncio.sleep(0.2)
    async with await rig.post(chat("other")), await rig.post(chat(), front=1), await rig.post(chat()):
        keys = [(await rig.next_stream()).start.key for _ in range(3)]
    assert [key == first.start.key for key in keys] == [False, True, False]


@pytest.mark.parametrize("settings", [{"drain_s": 4}])
async def test_a_failure_after_the_headers_raises(rig: Rig):
    replies = asyncio.gather(*(ask(rig.urls[0]) for ask in CLIENTS))
    for _ in CLIENTS:
        (await rig.next_stream()).send(2)
    rig.tasks[0].cancel()
    assert all("raised" in reply for reply in await replies)


async def test_after_a_late_refusal_the_same_body_goes_on_from_there_and_gets_its_status(
    rig: Rig, monkeypatch
):
    async with await rig.post(chat()) as late:
        first = await rig.next_stream()
        first.send(4)
        first.link.send(Failed(first.start.stream, "grammar", refusal="too large"))
        with pytest.raises(aiohttp.ClientPayloadError):
            await late.read()
    monkeypatch.setattr(senders, "SILENT_S", 45.0)
    again = asyncio.create_task(rig.ask(chat()))
    retry = await rig.next_stream()
    assert (retry.start.key, len(retry.start.reply)) == (first.start.key, 4)
    retry.link.send(Failed(retry.start.stream, "grammar", refusal="too large"))
    status, body = await again
    assert (status, body["error"]["message"]) == (422, "too large")
