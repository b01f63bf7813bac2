"""After a pause, two attempts under one id can run at two engines, and neither engine knows of the other."""

import asyncio
import random

import pytest

from shoal.front.engines import gossip
from shoal.front.ids import answers, checkpoints, paid
from shoal.front.ids.paid import Paid, Refunds, without
from shoal.wire.chat_messages import Started
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import Rig, until

BODY = {"prompt": [5] * 100, "max_tokens": 6}


async def two_attempts(rig: Rig):
    """Each waits in an engine's line."""
    rig.script(automatic=False, busy_for_s=1)
    attempts = []
    for front in 0, 1:
        asking = asyncio.create_task(rig.ask(BODY, "id", front=front))
        attempts.append((asking, await rig.next_stream()))
        await until(lambda: all(each.heading for one in rig.fronts for each in one._replies.open))
    return attempts


async def run(rig: Rig, front: int, stream, cached_tokens: int, tokens: int) -> None:
    stream.link.send(Started(stream.start.stream, cached_tokens))
    stream.send(tokens)
    await until(lambda: rig.fronts[front]._traffic.tokens == tokens)


async def until_first_has_heard(rig: Rig) -> None:
    """All that the second front has said so far, since its news arrives in order."""
    last = rig.fronts[0]._checkpoints.paid(b"last")
    rig.fronts[1]._gossip.tell_paid(b"last", Paid(1))
    await until(lambda: last.tokens)


@pytest.mark.parametrize("others_tokens", [1, 4, 6])
async def test_attempts_at_two_engines_pay_for_each_token_once(rig, charges, monkeypatch, others_tokens):  # noqa: F811
    monkeypatch.setattr(checkpoints, "HEARD_KEPT_S", -1.0)  # A reply may outlast that.
    (asking, stream), (other, others_stream) = await two_attempts(rig)
    await run(rig, 1, others_stream, 50, others_tokens)
    other.cancel()
    await until(lambda: not rig.fronts[1]._replies.open)
    await until_first_has_heard(rig)
    await run(rig, 0, stream, 0, 6)
    assert (await asking)[0] == 200
    await rig.until_metric("open_requests", 0)
    assert sum(charges) == 50 + 6


async def test_attempts_at_two_engines_show_the_payers_usage_while_the_store_is_away(rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    (asking, stream), (other, others_stream) = await two_attempts(rig)
    rig.store.away = True
    await run(rig, 1, others_stream, 50, 6)
    await until_first_has_heard(rig)
    await run(rig, 0, stream, 99, 6)
    status, reply = await asking
    assert (status, reply) == await other
    assert reply["usage"]["prompt_tokens_details"]["cached_tokens"] == 50


async def test_a_retry_gets_back_what_a_woken_front_pays_too(rig, charges, monkeypatch):  # noqa: F811
    monkeypatch.setattr(gossip, "RETELL_S", 0.0)
    (asking, stream), (other, others_stream) = await two_attempts(rig)
    await run(rig, 0, stream, 50, 2)
    await until(lambda: rig.fronts[1]._checkpoints._heard)
    woken, lost = rig.fronts[0]._gossip, []
    tell, woken.on_paid = woken._tell, lambda key, news: None
    woken._tell = lambda news: lost.append(news) if news.paid and not lost else tell(news)
    await run(rig, 1, others_stream, 0, 6)
    assert (await other)[0] == 200
    asking.cancel()
    await until(lambda: lost and sum(charges) == 50 + 6)


def test_spans_join_and_part_as_sets_do():
    def tokens(spans):
        return [at for span in spans for at in range(*span)]

    draw = random.Random(0)
    for _ in range(300):
        own, others = Paid(), [tuple(sorted(draw.sample(range(30), 2))) for _ in range(6)]
        own.add(Paid(spans=others[:3]))
        assert tokens(without(own.spans, others[3:])) == sorted({*tokens(others[:3])} - {*tokens(others[3:])})


def test_a_token_is_paid_back_once_and_only_for_the_latest_retries(monkeypatch):
    monkeypatch.setattr(paid, "MAX_REFUNDABLE", 2)
    refunds, amounts = Refunds(), []
    for key in b"a", b"b", b"c":
        refunds.expect(key, [(2, 9)], amounts.append)
    for key in b"a", b"b", b"b":
        refunds.hear(key, [(0, 5)])
    assert amounts == [3]
