"""Open bugs: what a retry is charged and shown after a fault, and what a cached echo stores."""

import asyncio
from functools import partial

import pytest

from shoal.front.ids import answers
from shoal.wire.chat_messages import Started
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import chat, until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="before a reply's first token, only its engine knows that its prompt is paid for")
async def test_a_retry_pays_nothing_again_though_its_engine_was_lost_in_the_prompt(rig, charges):  # noqa: F811
    body = {"prompt": [5] * 100, "max_tokens": 6}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        stream = await rig.next_stream()
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id")
    assert sum(charges) == 50 + 6


@is_open(reason="while the store is away, two fronts can't learn whose answer it will keep")
async def test_attempts_that_end_while_the_store_is_away_show_one_usage(rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    rig.script(automatic=False, busy_for_s=1)
    asking, streams = [], []
    for front in 0, 1:
        asking.append(asyncio.create_task(rig.ask(chat(), "id", front=front)))
        streams.append(await rig.next_stream())
        await until(lambda: all(each.heading for one in rig.fronts for each in one._replies.open))
    rig.store.away = True
    for cached_tokens, stream in enumerate(streams):
        stream.link.send(Started(stream.start.stream, cached_tokens))
        stream.send()
    first, second = await asyncio.gather(*asking)
    assert first == second


@is_open(reason="a cached prompt is free, and its echo is stored")
async def test_a_cached_prompts_echo_stores_no_more_than_is_paid_for(rig, charges):  # noqa: F811
    rig.script(automatic=False, busy_for_s=1)
    asking = asyncio.create_task(rig.ask({"prompt": "the sea " * 10_000, "echo": True, "max_tokens": 1}))
    stream = await rig.next_stream()
    stream.link.send(Started(stream.start.stream, len(stream.start.prompt) - 1))
    stream.send()
    await asking
    stored_bytes = sum(len(record.value) for _, record in await rig.store.real.scan("answer/"))
    assert stored_bytes < 1000 * sum(charges)
