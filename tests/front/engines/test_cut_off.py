"""A chat leaves an engine or a front that is cut off, and waits where only holders are missing."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator

import msgspec
import pytest

from shoal.cluster.state import MEMBERS_PREFIX, CoordinatorRecord, overwrite
from shoal.config.settings import Address
from shoal.wire.chat_messages import Queued, Waiting
from shoal.wire.cluster_map import Coordinator, Process
from tests.front.scripted import Rig, Stream, chat, until

LACKING = {"lacking_layers": 1}
LONG_S = 9.0  # Longer than it takes to end a chat, or to move it.


@contextlib.asynccontextmanager
async def without_peers(rig: Rig, others: str) -> AsyncIterator[None]:
    """The first front reaches only its own engine. Another coordinator's heartbeat is in the store."""
    engine = Process("c1/engine-0", "c1", "host", 1)
    member = CoordinatorRecord(
        Coordinator("c1", "", ""),
        Address("host", 1),
        "",
        [engine],
        [],
        1.0,
        [],
        [],
        unfit=[engine.name] * (others == "unfit"),
    )

    async def beat() -> None:
        await overwrite(rig.store.real, MEMBERS_PREFIX + "c1", msgspec.msgpack.encode(member))

    async def go_on() -> None:
        while others != "dead":
            await asyncio.sleep(0.1)
            await beat()

    await beat()
    rig.roles[0].confirmed_at = -math.inf if others == "with the store" else math.inf
    rig.script(automatic=False)
    for each in rig.engines[1:]:
        each.die()
    await rig.until_metric("engines_reached", 1)
    beating = asyncio.create_task(go_on())
    try:
        yield
    finally:
        beating.cancel()


def unreached(rig: Rig, model: int = 0) -> dict:
    return LACKING | {"unreached": [rig.models[model].version]}


def lack_a_layer(stream: Stream) -> None:
    stream.engine.load = LACKING | {"unreached": [stream.start.version]}
    stream.engine.report()


@pytest.mark.parametrize("tokens", [0, 2])
async def test_a_chat_is_taken_from_an_engine_that_reaches_less_than_another(rig: Rig, tokens):
    expected = await rig.ask(chat(seed=1))
    await rig.next_stream()
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat(seed=1)))
    first = await rig.next_stream()
    first.send(tokens)
    lack_a_layer(first)
    second = await rig.next_stream()
    second.send()
    assert second.engine is not first.engine and (await asked)[1]["choices"] == expected[1]["choices"]
    await until(lambda: first.stopped)


async def test_it_stays_while_all_lack_as_much(rig: Rig):
    rig.script(automatic=False, load=unreached(rig))
    asked = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    await asyncio.sleep(LONG_S)
    assert not stream.stopped and (await rig.get("/readyz"))[0] == 200
    stream.send()
    assert (await asked)[0] == 200


@pytest.mark.parametrize("others", ["alive", "with the store"])
async def test_a_front_that_reaches_only_such_engines_ends_its_chats_and_is_not_ready(rig: Rig, others):
    async with without_peers(rig, others):
        asked = asyncio.create_task(rig.ask(chat(), X_Deadline_Seconds="30"))
        stream = await rig.next_stream()
        stream.link.send(Queued(stream.start.stream, 1.0))
        lack_a_layer(stream)
        for status, body in await asked, await rig.get("/readyz"), await rig.ask(chat()):
            assert status == 503 and "cut off" in body["error"]["message"]
        assert rig.started.empty()
        rig.script(load={}, automatic=True)
        await until(lambda: rig.roles[0].read_metrics()["ready"])
        assert (await rig.ask(chat()))[0] == 200


@pytest.mark.parametrize(
    ("others", "lack"),
    [("dead", "own"), ("unfit", "own"), ("alive", "none"), ("alive", "everyone's"), ("alive", "a rollout's")],
)
async def test_it_keeps_them_if_the_others_are_gone_or_could_do_no_better(rig: Rig, others, lack):
    loads = {"own": unreached(rig), "none": {}, "everyone's": LACKING, "a rollout's": unreached(rig, 1)}
    async with without_peers(rig, others):
        rig.script(load=loads[lack])
        asked = asyncio.create_task(rig.ask(chat()))
        stream = await rig.next_stream()
        await asyncio.sleep(LONG_S)
        assert (await rig.get("/readyz"))[0] == 200
        stream.send()
        assert (await asked)[0] == 200


@pytest.mark.parametrize("others", ["alive", "dead", "unfit"])
async def test_a_front_without_peers_blames_a_slice_only_once_they_are_gone(rig: Rig, monkeypatch, others):
    async with without_peers(rig, others):
        asked = asyncio.create_task(rig.ask(chat()))
        stream = await rig.next_stream()
        stream.link.send(Waiting(stream.start.stream, "a slice"))
        rig.roles[0].uncovered = ["a slice"]
        await asyncio.sleep(LONG_S)
        hurried = await rig.ask(chat(), X_Deadline_Seconds="4")
        monkeypatch.setattr("shoal.front.requests.exchange.DEFAULT_DEADLINE_S", 0.0)
        codes = {body["error"]["code"] for _, body in (hurried, await asked)}
    assert codes == {"unavailable" if others == "alive" else "slice_uncovered"}


@pytest.mark.parametrize(("uncovered", "code"), [([], "deadline"), (["a slice"], "slice_uncovered")])
async def test_an_engine_that_reaches_less_blames_a_slice_only_with_the_leader(
    rig: Rig, monkeypatch, uncovered, code
):
    rig.script(automatic=False)
    asked = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    lack_a_layer(stream)
    stream.link.send(Waiting(stream.start.stream, "a slice"))
    rig.roles[0].uncovered = uncovered
    (exchange,) = rig.fronts[0]._completions.open
    await until(lambda: any(each.waiting_for for each in exchange.attempt.running))
    monkeypatch.setattr("shoal.front.requests.exchange.DEFAULT_DEADLINE_S", 0.0)
    assert (await asked)[1]["error"]["code"] == code
