"""An open bug: the usage that attempts show after a fault."""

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
