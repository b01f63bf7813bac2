"""Attempts under one id have one usage, and pay for each token once."""

import asyncio

import pytest

from shoal.wire.chat_messages import Started
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import Rig, chat, until


@pytest.mark.parametrize("front", [0, 1])
async def test_attempts_that_overlap_show_the_usage_that_was_stored(rig: Rig, front):
    rig.script(automatic=False, busy_for_s=1)
    attempts = []
    for at in 0, front:
        asking = asyncio.create_task(rig.ask(chat(), "id", front=at))
        attempts.append((asking, await rig.next_stream()))
        await until(lambda: all(each.heading for one in rig.fronts for each in one._replies.open))
    for cached_tokens, (asking, stream) in enumerate(attempts):
        stream.link.send(Started(stream.start.stream, cached_tokens))
        stream.send()
        assert await asking == await rig.ask(chat(), "id")


async def test_a_retry_from_a_checkpoint_does_not_pay_for_its_prompt_again(rig: Rig, charges):  # noqa: F811
    """Its engine may be a new one, which knows nothing of the first attempt."""
    body = {"prompt": [5] * 100, "max_tokens": 6}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 2)
    await rig.until_metric("open_requests", 0)
    rig.script(automatic=True)
    assert (await rig.ask(body, "id"))[0] == 200
    assert sum(charges) == 50 + 6


async def test_an_attempt_that_was_told_to_pay_still_does_after_a_lost_link(rig: Rig, charges):  # noqa: F811
    rig.script(automatic=False)
    async with await rig.post({"prompt": [5] * 100, "max_tokens": 6, "stream": True}) as response:
        first = await rig.next_stream()
        rig.script(busy_for_s=1)
        first.engine.restart()
        again = await rig.next_stream()
        again.link.send(Started(again.start.stream, 50, is_shared=True))
        again.send()
        await response.read()
    assert sum(charges) == 50 + 6
