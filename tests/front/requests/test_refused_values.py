"""A value that its schema refuses ends the request with the same 422, however the engines' messages fall."""

import asyncio

import pytest

from shoal.wire.chat_messages import Failed
from tests.front.scripted import Rig, chat


def refuse(stream, message):
    stream.link.send(Failed(stream.start.stream, "grammar", refusal=message))


async def test_a_refused_value_gets_422(rig: Rig):
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask(chat()))
    refuse(await rig.next_stream(), "too large")
    status, body = await answer
    assert (status, body["error"]["code"], body["error"]["message"]) == (
        422,
        "value_outside_schema",
        "too large",
    )


@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (2, 0, 1)])
async def test_of_several_choices_the_lowest_that_is_refused_gives_the_error(rig: Rig, order):
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask(chat(n=3, seed=0)))
    streams = {stream.start.seed: stream for stream in [await rig.next_stream() for _ in order]}
    for index in order:
        if index:
            refuse(streams[index], f"choice {index}")
        else:
            streams[index].send()
        await asyncio.sleep(0.02)
    status, body = await answer
    assert (status, body["error"]["message"]) == (422, "choice 1")
