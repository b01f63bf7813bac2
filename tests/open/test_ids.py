"""Open bugs: what a retry is charged and shown after a fault."""

import asyncio
from functools import partial

import pytest

from shoal.front.ids import answers
from shoal.wire.chat_messages import Started
from tests.front.accounts.test_keys import bearer
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_one_bill import used_tokens
from tests.front.ids.test_two_engines import run, two_attempts
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import chat, until

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


def cut_apart(rig):
    for front in rig.fronts:
        front._gossip._tell_payments = lambda: None


@is_open(reason="an attempt learns only from the other's front what that has paid for meanwhile")
async def test_attempts_at_fronts_that_stay_cut_apart_pay_once(rig, charges):  # noqa: F811
    cut_apart(rig)
    for front, (asking, stream) in enumerate(await two_attempts(rig)):
        await run(rig, front, stream, 50, 6)
        await asking
    assert sum(charges) == 50 + 6


@is_open(reason="while the store is away, fronts that are cut apart can't learn whose answer it will keep")
async def test_attempts_that_end_while_the_store_is_away_show_one_usage(rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    cut_apart(rig)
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


@is_open(reason="a token counts only once a checkpoint has it, or a retry might pay for it too")
async def test_a_front_that_is_killed_now_has_counted_every_token(rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[0]._checkpoints, "write", lambda: asyncio.sleep(0, 0))  # None is due yet.
    ada = await bearer(rig, "create", "ada")
    rig.script(automatic=False)
    async with await rig.post({"prompt": [5] * 100, "max_tokens": 6, "stream": True}, **ada):
        (await rig.next_stream()).send(2)
        await until(lambda: rig.fronts[0]._traffic.tokens == 2)
        assert await used_tokens(rig) == 50 + 2
