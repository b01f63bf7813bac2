"""After a pause, two attempts under one id can run at two engines, and neither engine knows of the other.

Their fronts say nothing to each other either, so only the store can tell who pays.
"""

import asyncio

import pytest

from shoal.front.engines.gossip import Gossip
from shoal.front.ids import answers
from shoal.front.ids.answers import Answers
from shoal.wire.chat_messages import Started
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_one_bill import used_tokens
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import Rig, until

BODY = {"prompt": [5] * 100, "max_tokens": 6}


@pytest.fixture
async def ada(rig, monkeypatch):
    monkeypatch.setattr(Gossip, "_tell", lambda self, news: None)
    return await bearer(rig, "create", "ada", "--tokens-per-minute", "1000")


async def two_attempts(rig: Rig, key):
    """Each waits in an engine's line."""
    rig.script(automatic=False, busy_for_s=1)
    attempts = []
    for front in 0, 1:
        asking = asyncio.create_task(rig.ask(BODY, "id", front=front, **key))
        attempts.append((asking, await rig.next_stream()))
        await until(lambda: all(each.heading for one in rig.fronts for each in one._replies.open))
    return attempts


async def run(rig: Rig, front: int, stream, cached_tokens: int, tokens: int) -> None:
    await asyncio.sleep(0.002)  # Starts are told apart by the millisecond.
    stream.link.send(Started(stream.start.stream, cached_tokens))
    stream.send(tokens)
    await until(lambda: rig.fronts[front]._traffic.tokens == tokens)


def price_of(usage) -> int:
    return usage["total_tokens"] - usage["prompt_tokens_details"]["cached_tokens"]


async def test_attempts_at_fronts_that_stay_cut_apart_pay_once(rig, ada, charges):  # noqa: F811
    """The limits are put right unasked."""
    for front, (asking, stream) in enumerate(await two_attempts(rig, ada)):
        await run(rig, front, stream, 50, 6)
        await asking
    await rig.until_metric("open_requests", 0)
    await until(lambda: not any(front._usage._meters for front in rig.fronts))
    assert sum(charges) == await used_tokens(rig) == 50 + 6


@pytest.mark.parametrize("others_tokens", [1, 4, 6])
async def test_attempts_at_two_engines_pay_for_each_token_once(rig, ada, charges, others_tokens):  # noqa: F811
    (asking, stream), (other, others_stream) = await two_attempts(rig, ada)
    await run(rig, 1, others_stream, 50, others_tokens)
    other.cancel()
    await until(lambda: not rig.fronts[1]._replies.open)
    await run(rig, 0, stream, 0, 6)
    usage = (await asking)[1]["usage"]
    await rig.until_metric("open_requests", 0)
    assert await used_tokens(rig) == price_of(usage) == (50 if others_tokens == 6 else 100) + 6
    assert sum(charges) == price_of(usage)


async def test_a_woken_front_pays_for_nothing_that_a_retry_has_paid(rig, ada, charges):  # noqa: F811
    (asking, stream), (other, others_stream) = await two_attempts(rig, ada)
    async with rig.fronts[0]._usage._writing:
        await run(rig, 0, stream, 50, 2)
        await run(rig, 1, others_stream, 0, 6)
        usage = (await other)[1]["usage"]
        await rig.fronts[1]._usage.write()
    asking.cancel()
    await rig.until_metric("open_requests", 0)
    await rig.fronts[0]._usage.write()
    assert await used_tokens(rig) == sum(charges) == price_of(usage) == 100 + 6


@pytest.mark.parametrize("winner", [0, 1])
async def test_attempts_that_end_while_the_store_is_away_show_one_usage(rig, ada, monkeypatch, winner):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    (asking, stream), (other, others_stream) = await two_attempts(rig, ada)
    rig.store.away = True
    await run(rig, 1, others_stream, 50, 6)
    await run(rig, 0, stream, 99, 6)
    status, reply = await asking
    assert (status, reply) == await other
    assert reply["usage"]["prompt_tokens_details"] == {}
    loser, put = rig.fronts[1 - winner]._answers, Answers._put

    async def put_second(answers, *arguments):
        return (
            None
            if answers is loser and rig.fronts[winner]._answers._saving
            else await put(answers, *arguments)
        )

    monkeypatch.setattr(Answers, "_put", put_second)
    rig.store.away = False
    await until(lambda: not any(front._answers._saving for front in rig.fronts))
    later = [(await rig.ask(BODY, "id", front=front, **ada))[1]["usage"] for front in (0, 1)]
    assert later[0] == later[1] and later[0]["prompt_tokens_details"]["cached_tokens"] == (99, 50)[winner]
    assert await used_tokens(rig) == price_of(later[0])
