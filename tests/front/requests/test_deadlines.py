"""A busy front counts a deadline from the client's side, and sends its error without delay."""

import asyncio
import json
import socket
import struct
import time
from types import SimpleNamespace

import pytest

from shoal.front.engines.chat import RemoteChat
from shoal.front.requests.exchange import MAX_EARLY_S, allowed_s
from shoal.ingress import arrival
from shoal.runtime import chores
from tests.front.scripted import TIMEOUT_S, Rig, chat, events, until

BODY = json.dumps(chat()).encode()
REQUEST = b"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nX-Deadline-Seconds: 2\r\n"
REQUEST += b"Content-Length: %d\r\n\r\n%b" % (len(BODY), BODY)
CONNECTIONS = "unaccepted", "accepted", "used"


async def receive(connection):
    async with asyncio.timeout(TIMEOUT_S):
        return await asyncio.get_running_loop().sock_recv(connection, 4096)


async def connect(rig: Rig, state):
    """The front shares this loop, so it does nothing while the test does not await."""
    connection = socket.create_connection(("127.0.0.1", rig.roles[0].public_port))
    connection.setblocking(False)
    if state == "accepted":
        await asyncio.sleep(0.1)
    elif state == "used":
        connection.sendall(b"OPTIONS / HTTP/1.1\r\nHost: localhost\r\n\r\n")
        await receive(connection)
    return connection


@pytest.mark.parametrize("state", CONNECTIONS)
async def test_the_time_for_which_a_request_lay_unread_counts(rig: Rig, state):
    with await connect(rig, state) as connection:
        connection.sendall(REQUEST)
        time.sleep(2)
        assert (await receive(connection)).startswith(b"HTTP/1.1 504")


@pytest.mark.parametrize("state", CONNECTIONS)
async def test_the_time_for_which_its_connection_was_idle_does_not(rig: Rig, state):
    rig.script(automatic=False)
    with await connect(rig, state) as connection:
        time.sleep(2)
        sent_s = time.monotonic()
        connection.sendall(REQUEST)
        assert (await receive(connection)).startswith(b"HTTP/1.1 504")
    assert time.monotonic() - sent_s > 2 - MAX_EARLY_S


@pytest.mark.parametrize("state", CONNECTIONS)
async def test_the_time_in_which_its_head_trickled_in_counts(rig: Rig, state):
    with await connect(rig, state) as connection:
        connection.sendall(REQUEST[:10])
        await asyncio.sleep(2)
        connection.sendall(REQUEST[10:])
        assert (await receive(connection)).startswith(b"HTTP/1.1 504")


@pytest.mark.parametrize(("length", "rest"), [(4, b"late"), (0, b"\r\n")])
async def test_what_trails_an_answered_request_does_not_begin_the_next(rig: Rig, length, rest):
    rig.script(automatic=False)
    with await connect(rig, "unaccepted") as connection:
        connection.sendall(b"OPTIONS / HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % length)
        await receive(connection)
        connection.sendall(rest)
        await asyncio.sleep(2)
        sent_s = time.monotonic()
        connection.sendall(REQUEST)
        assert (await receive(connection)).startswith(b"HTTP/1.1 504")
    assert time.monotonic() - sent_s > 2 - MAX_EARLY_S


@pytest.mark.parametrize(("least_us", "round_trip_s"), [(600_000, 0.6), (2**32 - 1, 0)])
def test_the_way_there_and_back_counts_and_so_does_the_opening(monkeypatch, least_us, round_trip_s):
    monkeypatch.setattr(arrival, "time", SimpleNamespace(monotonic=lambda: 100.0))
    connection = SimpleNamespace(getsockopt=lambda *_: struct.pack("148xI", least_us))
    assert arrival.sent_s(connection) == pytest.approx(100 - round_trip_s)
    assert arrival.dialled_s(connection) == pytest.approx(100 - 2 * round_trip_s)


async def test_a_streams_error_does_not_wait_for_its_chats_to_stop_and_nothing_follows_it(
    rig: Rig, monkeypatch
):
    run, has_error = RemoteChat.answer, asyncio.Event()

    async def stop_slowly(chat):
        try:
            return await run(chat)
        finally:
            await has_error.wait()
            chat.on_piece("late", None)

    monkeypatch.setattr(RemoteChat, "answer", stop_slowly)
    rig.script(automatic=False)
    chunks = []
    async with (
        asyncio.timeout(TIMEOUT_S),
        await rig.post(chat(stream=True), X_Deadline_Seconds="4") as response,
    ):
        async for chunk in events(response):
            chunks.append(chunk)
            if "error" in chunk:
                has_error.set()
    assert [chunk["error"]["code"] for chunk in chunks if "error" in chunk] == ["deadline"]
    assert "error" in chunks[-1]
    await until(lambda: rig.roles[0].read_metrics()["open_requests"] == 0)


async def test_a_burst_of_scored_tokens_is_read_over_many_turns(rig: Rig, monkeypatch):
    monkeypatch.setattr(chores, "TURN_S", 0)
    rig.script(automatic=False)
    reply = asyncio.create_task(rig.ask(chat(max_tokens=300, logprobs=True)))
    (await rig.next_stream()).send()
    counts = set()
    while not reply.done():
        counts.add(rig.roles[0].read_metrics()["streamed_tokens_total"])
        await asyncio.sleep(0)
    assert counts == set(range(301)) and (await reply)[1]["usage"]["completion_tokens"] == 300


async def test_a_scored_reply_does_not_wait_for_anothers_burst(rig: Rig, monkeypatch):
    read_by_each_end, finish = [], RemoteChat.close

    def note_end(ending):
        read_by_each_end.append(rig.roles[0].read_metrics()["streamed_tokens_total"])
        finish(ending)

    monkeypatch.setattr(RemoteChat, "close", note_end)
    monkeypatch.setattr(chores, "TURN_S", 0)
    rig.script(automatic=False)
    long = asyncio.create_task(rig.ask(chat(max_tokens=3000, logprobs=True)))
    burst = await rig.next_stream()
    short = asyncio.create_task(rig.ask(chat(logprobs=True)))
    other = await rig.next_stream()
    burst.send()
    await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"])
    other.send()
    assert (await short)[0] == 200 and read_by_each_end[0] < 3000
    assert (await long)[0] == 200


async def test_scored_tokens_that_were_unread_when_their_engine_died_come_once(rig: Rig, monkeypatch):
    monkeypatch.setattr(chores, "TURN_S", 0)
    body = chat(max_tokens=1000, logprobs=True, seed=1)
    _, undisturbed = await rig.ask(body)
    await rig.next_stream()
    rig.script(automatic=False)
    reply = asyncio.create_task(rig.ask(body))
    stream = await rig.next_stream()
    stream.send(900)
    await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] > 1000)
    stream.engine.die()
    (await rig.next_stream()).send()
    assert (await reply)[1]["choices"] == undisturbed["choices"]


@pytest.mark.parametrize(
    ("deadline_s", "early_s"), [(0.2, 0.1), (1, 0.25), (5, 0.5), (100, 1), (360, 3.6), (1800, 5)]
)
def test_a_long_deadline_allows_for_a_request_that_was_slow_to_arrive(deadline_s, early_s):
    assert allowed_s(deadline_s) == pytest.approx(deadline_s - early_s)
