"""Without a deadline of the client's, a reply may go on while it makes progress. The clock jumps here."""

import asyncio
import time

import aiohttp
import pytest

from shoal.client import DEFAULT_DEADLINE_S, Client, RequestFailed
from shoal.wire.chat_messages import Started, Waiting
from tests.front.scripted import Rig, chat, until

GAP_S = DEFAULT_DEADLINE_S / 2


@pytest.fixture
async def wait(rig: Rig, monkeypatch):
    real, skipped_s = time.monotonic, []
    monkeypatch.setattr(time, "monotonic", lambda: real() + sum(skipped_s))
    await rig.session.close()
    rig.session = aiohttp.ClientSession(timeout=aiohttp.ClientTimeout())
    rig.script(automatic=False)

    async def wait(seconds):
        await asyncio.sleep(0.1)
        skipped_s.append(seconds)
        rig.fronts[0]._completions.tick(time.monotonic())
        await asyncio.sleep(0.1)

    return wait


@pytest.mark.parametrize("ours", [False, True], ids=["a plain client", "shoal.client"])
async def test_a_slow_prompt_and_a_slow_reply_finish(rig: Rig, wait, ours):
    client = Client(rig.session, rig.urls[:1], timeout_s=10**6)
    asked = asyncio.create_task(client.complete(chat()) if ours else rig.ask(chat()))
    stream = await rig.next_stream()
    for read_tokens in (1, 2, 3):
        stream.link.send(Started(stream.start.stream, 0, read_tokens=read_tokens))
        await wait(GAP_S)
    for _ in range(5):
        stream.send(1)
        await wait(GAP_S)
    stream.send()
    answer = await asked
    assert (answer.finish_reason if ours else answer[1]["choices"][0]["finish_reason"]) == "length"


@pytest.mark.parametrize("deadline_s", [None, DEFAULT_DEADLINE_S], ids=["stuck", "given"])
async def test_a_stuck_reply_is_ended_and_a_given_deadline_is_kept(rig: Rig, wait, deadline_s):
    client = Client(rig.session, rig.urls[:1], timeout_s=10**6)
    asked = asyncio.create_task(client.complete(chat(), deadline_s=deadline_s))
    stream = await rig.next_stream()
    await wait(GAP_S)
    stream.send(1)
    await wait(GAP_S if deadline_s else DEFAULT_DEADLINE_S)
    await until(asked.done)
    with pytest.raises(RequestFailed, match="deadline of" if deadline_s else "no progress") as failed:
        await asked
    assert failed.value.status == 504


async def test_our_client_gives_up_on_a_cluster_that_only_refuses(rig: Rig, wait):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    attempts = []
    client = Client(rig.session, rig.urls[:1], timeout_s=10**6)
    asked = asyncio.create_task(client.complete(chat(), on_attempt=attempts.append))
    await until(lambda: attempts and attempts[-1].error)
    await wait(DEFAULT_DEADLINE_S)
    with pytest.raises(RequestFailed) as failed:
        await asked
    assert failed.value.status == 504


async def test_our_client_does_not_wait_out_a_second_default_deadline_for_a_holder(rig: Rig, wait):
    client, attempts = Client(rig.session, rig.urls[:1], timeout_s=10**6), []
    asked = asyncio.create_task(client.complete(chat(), on_attempt=attempts.append))
    stream = await rig.next_stream()
    stream.link.send(Waiting(stream.start.stream, "a slice"))
    (exchange,) = rig.fronts[0]._completions.open
    await until(lambda: exchange.attempt.waiting_for and attempts[0].events)
    await wait(DEFAULT_DEADLINE_S - 4)
    await until(lambda: asked.done() or len(attempts) > 1)
    assert len(attempts) == 1
    with pytest.raises(RequestFailed, match="a slice"):
        await asked
