"""Open bugs: what a retry is charged and shown after a fault."""

import asyncio
from functools import partial

import pytest

from shoal.front.ids import answers
from shoal.wire.chat_messages import Started
from tests.front.conftest import *  # noqa: F403
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import chat, until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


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


@is_open(reason="other fronts learn that a prompt is paid for only from a checkpoint")
async def test_a_quick_retry_at_another_front_and_engine_pays_nothing_again(rig, charges, monkeypatch):  # noqa: F811
    monkeypatch.setattr(rig.fronts[0]._checkpoints, "write", lambda: asyncio.sleep(0, 0))  # None is due yet.
    body = {"prompt": [5] * 100, "max_tokens": 6}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        stream = await rig.next_stream()
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id", front=1)
    assert sum(charges) == 50 + 6


@is_open(reason="no checkpoint says how many of a scored reply's tokens are paid for")
async def test_a_scored_retry_pays_for_no_token_again(rig, charges):  # noqa: F811
    body = {"prompt": [5] * 100, "max_tokens": 6, "logprobs": 0}
    rig.script(automatic=False)
    async with await rig.post(body | {"stream": True}, "id"):
        stream = await rig.next_stream()
        stream.send(3)
        await until(lambda: rig.fronts[0]._traffic.tokens == 3)
    await rig.until_metric("open_requests", 0)
    stream.engine.die()
    rig.script(automatic=True)
    await rig.ask(body, "id")
    assert sum(charges) == 50 + 6
