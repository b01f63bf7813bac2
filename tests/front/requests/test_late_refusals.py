"""An engine that has put a chat in line judges it again at its turn."""

import asyncio

import pytest

from shoal.wire.chat_messages import Failed, Started
from tests.front.scripted import Rig, Stream, chat, until


async def in_line(rig: Rig, body: dict, *more: str) -> tuple[asyncio.Task, Stream]:
    """Once its id is bound."""
    rig.script(automatic=False, busy_for_s=1.0)
    answer = asyncio.create_task(rig.ask(body, *more))
    stream = await rig.next_stream()
    await until(lambda: any(attempt.heading and attempt.running for attempt in rig.fronts[0]._replies.open))
    return answer, stream


def refuse(rig: Rig, stream: Stream) -> None:
    rig.script(busy_for_s=1e6)
    stream.link.send(Failed(stream.start.stream, "busy", 5.0))


@pytest.mark.parametrize("is_stream", [False, True])
async def test_no_other_choice_is_begun_for_a_request_that_is_refused_at_its_turn(rig: Rig, is_stream):
    rig.script(automatic=False, busy_for_s=1.0)
    answer = asyncio.create_task(rig.post(chat(n=3, stream=is_stream)))
    first = await rig.next_stream()
    (attempt,) = rig.fronts[0]._replies.open
    await until(lambda: attempt.heading and attempt.running)
    assert len(attempt.running) == 1
    refuse(rig, first)
    async with await answer as response:
        assert "overloaded" in await response.text()
    assert rig.started.empty()


async def test_the_other_choices_begin_as_soon_as_the_first_is_let_in(rig: Rig):
    answer, first = await in_line(rig, chat(n=3))
    rig.script(busy_for_s=None)
    first.link.send(Started(first.start.stream, 0))
    for stream in await rig.next_stream(), await rig.next_stream(), first:
        stream.send()
    status, body = await answer
    assert (status, len(body["choices"])) == (200, 3)
