"""Our client leaves a front that is silent, so a front lets it hear that it stands in line."""

import asyncio
import time

import pytest

from shoal.client import EARLY_HEADER, TIMEOUT_S, Attempt, Client
from shoal.front.requests import exchange
from shoal.front.requests.events import KEEP_ALIVE_TICKS
from shoal.front.server import TICK_S
from shoal.ingress.fair_queue import FairQueue
from tests.front.scripted import Rig, chat, until


@pytest.fixture
def line(rig: Rig, monkeypatch):
    stop_line(rig)
    return monkeypatch


def stop_line(rig: Rig) -> None:
    rig.fronts[0]._queue._queue = FairQueue(0)


def move_line(rig: Rig) -> None:
    rig.fronts[0]._queue._queue._slots = 8
    rig.fronts[0]._queue.tick(time.monotonic())


async def heard_in_line(rig: Rig, body) -> tuple[Attempt, asyncio.Task[None]]:
    attempt, client = Attempt(rig.urls[0]), Client(rig.session, rig.urls, timeout_s=600)
    asking = asyncio.create_task(client.attempt(attempt, body, "id", 600))
    await until(lambda: attempt.note or asking.done())
    assert (attempt.note, attempt.accepted_s) == ("waiting in line", None)
    return attempt, asking


def test_a_client_in_line_hears_within_its_timeout():
    assert max(exchange.QUEUE_SILENT_S, (KEEP_ALIVE_TICKS + 1) * TICK_S) <= TIMEOUT_S / 2


async def test_it_goes_on_hearing_for_as_long_as_it_is_in_line(rig: Rig, line):
    attempt, asking = await heard_in_line(rig, chat())
    completions = rig.fronts[0]._completions
    tick = completions.tick
    line.setattr(completions, "tick", lambda now_s: None)
    for _ in range(10):
        attempt.note = None
        for _ in range(KEEP_ALIVE_TICKS + 1):
            tick(time.monotonic())
        await until(lambda: attempt.note or asking.done())
        assert attempt.note == "waiting in line"
    move_line(rig)
    await asking
    assert attempt.error is None


async def test_a_client_hears_that_it_is_in_line_and_then_gets_its_reply(rig: Rig, line):
    attempt, asking = await heard_in_line(rig, chat(seed=-7))
    move_line(rig)
    await asking
    _, whole = await rig.ask(chat(seed=-7), "id")
    assert (attempt.error, attempt.seed, attempt.text) == (
        None,
        -7,
        whole["choices"][0]["message"]["content"],
    )
    assert attempt.accepted_s


@pytest.mark.parametrize(("more", "status", "retry_after_s"), [({}, 429, 2), ({"top_p": 2}, 400, 0)])
async def test_a_refusal_after_the_line_is_still_a_refusal(rig: Rig, line, more, status, retry_after_s):
    rig.script(room=0)
    await rig.until_metric("room", 0)
    attempt, asking = await heard_in_line(rig, chat(**more))
    move_line(rig)
    await asking
    assert (attempt.error.status, attempt.error.retry_after_s) == (status, retry_after_s)
    assert attempt.accepted_s is None


async def test_other_clients_get_a_refusals_own_status(rig: Rig, line):
    line.setattr(exchange, "QUEUE_SILENT_S", 0)
    line.setattr("shoal.front.queue.wait_queue.HERD", 0)
    assert (await rig.ask(chat(stream=True), X_Deadline_Seconds="5"))[0] == 429


async def test_only_a_stream_can_open_early(rig: Rig, monkeypatch):
    monkeypatch.setattr(exchange, "QUEUE_SILENT_S", 600)
    assert (await rig.ask(chat(), **{EARLY_HEADER: "1"}))[0] == 400


@pytest.mark.parametrize("settings", [{"drain_s": 0}])
async def test_a_front_that_stops_tells_those_in_line(rig: Rig, line):
    attempt, streamed = await heard_in_line(rig, chat())
    whole = asyncio.create_task(rig.ask(chat()))
    await until(lambda: len(rig.fronts[0]._completions.open) == 2)
    rig.tasks[0].cancel()
    await streamed
    status, body = await whole
    assert attempt.error.status == status == 503
    assert "it is stopping" in str(attempt.error) and "it is stopping" in body["error"]["message"]
