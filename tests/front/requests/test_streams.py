"""Admission, the choice of an engine, and streams that outlive engines and fronts."""

import asyncio
import contextlib
import json
import math
import socket
import subprocess
import time
from functools import partial
from typing import Any

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from shoal.client import Client, RequestFailed, SecondAnswer
from shoal.deploy.local import SHOAL
from shoal.front import errors, server
from shoal.front.engines.chat import RemoteChat
from shoal.front.engines.choice import EngineLoad, Wish, choose, mirror_of, rank
from shoal.front.requests import events as event_stream
from shoal.front.requests import replies
from shoal.wire.chat_messages import Failed, Load, Queued, Started, Waiting
from shoal.wire.cluster_map import Process
from tests.front.scripted import TIMEOUT_S, Rig, ScriptedEngine, Stream, chat, events, text_of, until


def loads(count: int, per_coordinator: int = 2) -> list[EngineLoad]:
    engines = [EngineLoad(f"e{i}", f"c{i // per_coordinator}") for i in range(count)]
    for engine in engines:
        engine.report(Load(10, 100, []))
    return engines


def test_losing_an_engine_moves_only_its_own_conversations():
    engines, openings = loads(6), [bytes([i]) for i in range(200)]
    before = [choose(rank(engines, opening), Wish()) for opening in openings]
    engines[0].up = False
    after = [choose(rank(engines, opening), Wish()) for opening in openings]
    assert set(before) == set(engines)
    assert all((old is new) == old.up for old, new in zip(before, after, strict=True))


def test_full_and_crowded_engines_are_passed_over():
    ranked = rank(loads(6), b"x")
    ranked[0].report(Load(10, 0, []))
    ranked[1].report(Load(60, 100, []))
    assert choose(ranked, Wish()) is ranked[2]


def test_a_slow_engine_gets_one_chat_and_the_conversations_that_no_quicker_one_has():
    ranked = slow, second, third, last = loads(4, per_coordinator=1)
    slow.report(Load(10, 100, [], is_slow=True))
    assert choose(ranked, Wish()) is second
    assert choose(ranked, Wish(4000, {"e0": 3968, "e2": 3968}, is_later_turn=True)) is third
    assert choose(ranked, Wish(4000, {"e0": 3968}, is_later_turn=True)) is slow
    assert choose(ranked, Wish(4000, {"e0": 3968, "e1": 3840}, is_later_turn=True)) is slow
    assert choose(ranked, Wish(4200, {"e0": 4096})) is slow
    assert choose(ranked, Wish(4200, {"e0": 4096}, {"e0"})) is slow
    assert choose(ranked, Wish(300, {"e0": 256})) is second
    assert mirror_of(last, ranked) == "e1"
    slow.report(Load(0, 100, [], is_slow=True))
    assert choose(ranked, Wish()) is slow
    slow.reserve(0)
    assert choose(ranked, Wish()) is second


@pytest.mark.parametrize("full", [Load(10, 0, []), Load(10, 100, [], lacks_memory=True)])
def test_a_slow_engine_is_better_than_a_full_one(full):
    ranked = slow, other = loads(2)
    slow.report(Load(10, 100, [], is_slow=True))
    other.report(full)
    assert choose(ranked, Wish()) is slow


async def test_a_reply_follows_its_mirrors_however_often_engines_are_slow(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        for moves in range(1, 6):
            stream.send(1)
            stream.link.send(Failed(stream.start.stream, "busy"))
            mirror, stream = stream.start.mirror, await rig.next_stream()
            assert (stream.engine.name, len(stream.start.reply)) == (mirror, moves)
        stream.send()
        assert not any("error" in chunk for chunk in [chunk async for chunk in events(response)])


@pytest.mark.parametrize(("is_engines_fault", "status"), [(False, 400), (True, 503)])
async def test_only_a_grammars_own_failure_is_blamed_on_the_request(rig: Rig, is_engines_fault, status):
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    stream.link.send(Failed(stream.start.stream, "grammar", is_engines_fault=is_engines_fault))
    assert (await answer)[0] == status


def test_room_counts_what_the_engine_has_not_reported_yet():
    (engine,) = loads(1)
    engine.reserve(0)
    engine.report(Load(10, 1, []))
    assert choose([engine], Wish()) is None
    engine.release(0)
    assert choose([engine], Wish()) is engine


def test_a_mirror_is_on_another_coordinator_or_nowhere():
    engines = loads(4)
    assert [mirror_of(engine, engines) for engine in engines] == ["e2", "e2", "e0", "e0"]
    assert mirror_of(engines[0], engines[:2]) is None


async def test_turns_of_a_conversation_stay_together_but_a_shared_system_prompt_does_not(rig: Rig):
    used = set()
    for user in range(16):
        messages = [{"role": "system", "content": "be kind"}, {"role": "user", "content": f"I am {user}"}]
        await rig.ask(chat(messages=messages))
        more = [{"role": "assistant", "content": "hi"}, {"role": "user", "content": "and?"}]
        await rig.ask(chat(messages=messages + more), front=1)
        first, second = await rig.next_stream(), await rig.next_stream()
        assert first.engine is second.engine
        used.add(first.engine.name)
    assert len(used) == 3


async def test_overload_is_refused_before_its_id_is_bound_but_a_retry_is_let_in(rig: Rig):
    rig.script(automatic=False, room=1)
    await rig.until_metric("room", 3)
    responses = await asyncio.gather(*(rig.post(chat(stream=True), f"id-{i}") for i in range(10)))
    statuses = [response.status for response in responses]
    assert sorted(statuses) == [200] * 3 + [429] * 7
    assert "Retry-After" in responses[statuses.index(429)].headers
    assert len(await rig.store.real.scan("request/")) == 3
    async with await rig.post(chat(stream=True), f"id-{statuses.index(200)}") as retry:
        assert retry.status == 200


async def test_a_full_fleet_lets_a_retry_in_however_many_it_has_refused(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await rig.next_stream()
        rig.script(room=0)
        await rig.until_metric("room", 0)
        for number in range(400):
            assert (await rig.ask(chat(), f"new-{number}", front=1))[0] == 429
        async with await rig.post(chat(stream=True), "id", front=1) as retry:
            assert retry.status == 200
        assert (await rig.ask(chat(), "new", front=1))[0] == 429


async def test_each_token_is_an_event_of_its_own_and_is_not_held_back(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True, stream_options={"include_usage": True})) as response:
        stream, chunks = await rig.next_stream(), events(response)
        assert (await anext(chunks))["system_fingerprint"] == rig.models[0].version
        for _ in range(6):
            stream.send(1)
            assert len(text_of([await anext(chunks)]).split()) == 1
        assert (await anext(chunks))["shoal"]["logits_digest"] == stream.digest.hex()
        usage = (await anext(chunks))["usage"]
        assert (await response.text()).strip() == "data: [DONE]"
    assert usage["completion_tokens"] == 6
    assert usage["prompt_tokens_details"]["cached_tokens"] == usage["prompt_tokens"] // 2


async def test_a_stop_string_ends_the_reply_with_the_digest_of_its_last_token(rig: Rig):
    _, whole = await rig.ask(chat(seed=1))
    words = whole["choices"][0]["message"]["content"].split()
    _, three = await rig.ask(chat(seed=1, max_tokens=3))
    _, stopped = await rig.ask(chat(seed=1, stop=f"{words[1]} {words[2]}"))
    assert stopped["choices"][0]["message"]["content"].split() == words[:1]
    assert stopped["choices"][0]["finish_reason"] == "stop"
    assert stopped["shoal"]["logits_digest"] == three["shoal"]["logits_digest"]


async def test_a_stream_moves_to_the_mirror_and_then_to_any_engine(rig: Rig):
    _, expected = await rig.ask(chat(seed=1))
    await rig.next_stream()
    rig.script(automatic=False)
    async with await rig.post(chat(seed=1, stream=True)) as response:
        chunks, stream = events(response), await rig.next_stream()
        seen = [await anext(chunks)]
        for _ in range(2):
            stream.send(2)
            seen += [await anext(chunks), await anext(chunks)]
            stream.engine.die()
            previous, stream = stream, await rig.next_stream()
            assert stream.engine.name == previous.start.mirror
            assert (len(stream.start.reply), stream.start.digest) == (previous.sent, previous.digest)
        stream.send()
        seen += [chunk async for chunk in chunks]
    assert text_of(seen) == expected["choices"][0]["message"]["content"]
    assert seen[-1]["shoal"]["logits_digest"] == expected["shoal"]["logits_digest"]


async def test_an_accepted_request_that_every_engine_refuses_waits_for_one(rig: Rig):
    rig.script(refuses=True)
    answer = asyncio.create_task(rig.ask(chat()))
    await until(lambda: rig.roles[0].read_metrics()["moved_streams_total"] >= 3)
    rig.engines[2].refuses = False
    assert (await answer)[0] == 200


@pytest.mark.parametrize("stream", [True, False])
async def test_a_client_that_hangs_up_stops_its_chat(rig: Rig, stream):
    rig.script(automatic=False)

    async def read():
        async with await rig.post(chat(stream=stream)) as response:
            await response.read()

    reading = asyncio.create_task(read())
    running = await rig.next_stream()
    reading.cancel()
    await until(lambda: running.stopped)
    await rig.until_metric("open_requests", 0)


async def test_a_reader_that_never_reads_is_dropped_and_holds_up_nobody(rig: Rig, monkeypatch):
    monkeypatch.setattr(event_stream, "MAX_UNREAD_BYTES", 1000)
    monkeypatch.setattr(event_stream, "FULL_TICKS", 1)
    rig.script(automatic=False)
    body = b'{"prompt": "a", "stream": true, "max_tokens": 30000}'
    with socket.socket() as deaf:
        deaf.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        deaf.connect(("127.0.0.1", rig.roles[0].public_port))
        deaf.sendall(b"POST /v1/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
        stream = await rig.next_stream()
        stream.send(29_999)
        rig.script(automatic=True)
        assert (await rig.ask(chat()))[0] == 200
        await until(lambda: stream.stopped)


async def test_a_front_that_is_cut_off_sends_a_stalled_client_elsewhere(rig: Rig, monkeypatch):
    monkeypatch.setattr(replies, "CUT_OFF_STALL_S", 0.1)
    rig.script(automatic=False)
    rig.engines[1].die()
    rig.engines[2].die()
    await rig.until_metric("engines_reached", 1)
    async with await rig.post(chat(stream=True)) as response:
        (await rig.next_stream()).send(1)
        error = [chunk async for chunk in events(response)][-1]["error"]
    assert error["status"] == 503 and "cut off" in error["message"]


async def stall_without_peers(rig: Rig, news) -> tuple[asyncio.Task[Any], Stream]:
    """The first front reaches only its own engine, which has made a token and then sent this news."""
    rig.script(automatic=False)
    rig.engines[1].die()
    rig.engines[2].die()
    await rig.until_metric("engines_reached", 1)
    asked = asyncio.create_task(rig.ask(chat()))
    stream = await rig.next_stream()
    stream.send(1)
    stream.link.send(news(stream.start.stream))
    (exchange,) = rig.fronts[0]._completions.open
    await until(lambda: exchange._note() != "keep-alive" or exchange.attempt.waiting_for)
    return asked, stream


@pytest.mark.parametrize("is_in_line", [False, True])
async def test_a_reply_that_has_a_cause_to_wait_outlasts_the_other_coordinators(rig: Rig, is_in_line):
    news = partial(Queued, wait_s=1.0) if is_in_line else partial(Waiting, slice_name="a slice")
    rig.roles[0].confirmed_at = -math.inf if is_in_line else math.inf
    asked, stream = await stall_without_peers(rig, news)
    for later_s in (0, 2 * replies.CUT_OFF_STALL_S):
        rig.fronts[0]._completions.tick(time.monotonic() + later_s)
    stream.send()
    assert (await asked)[0] == 200


async def test_a_front_that_reaches_only_the_store_gives_a_stalled_chat_up_in_the_end(rig: Rig):
    rig.roles[0].confirmed_at = math.inf
    asked, _ = await stall_without_peers(rig, partial(Waiting, slice_name="a slice"))
    for later_s in (0, 2 * rig.roles[0].settings.away_s):
        rig.fronts[0]._completions.tick(time.monotonic() + later_s)
    assert "cut off" in (await asked)[1]["error"]["message"]


@pytest.mark.parametrize(("store_answers", "code"), [(False, "unavailable"), (True, "slice_uncovered")])
async def test_a_front_that_is_cut_off_blames_no_slice(rig: Rig, monkeypatch, store_answers, code):
    monkeypatch.setattr(replies, "CUT_OFF_STALL_S", 600.0)
    rig.roles[0].confirmed_at = math.inf if store_answers else -math.inf
    asked, _ = await stall_without_peers(rig, partial(Waiting, slice_name="a slice"))
    monkeypatch.setattr("shoal.front.requests.exchange.DEFAULT_DEADLINE_S", 0.0)
    assert (await asked)[1]["error"]["code"] == code


async def test_a_tick_may_come_just_after_a_chats_engine_and_its_mirror_have_left_the_map(rig: Rig):
    rig.engines.append(ScriptedEngine("c3", rig.engines[0].words, rig.started))
    rig.map(await rig.engines[-1].listen())
    await rig.until_metric("engines_reached", 4)
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        stream.send(1)
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"])
        rig.unmap(stream.engine)
        rig.unmap(next(engine for engine in rig.engines if engine.name == stream.start.mirror))
        rig.fronts[0]._completions.tick(time.monotonic())
        (await rig.next_stream()).send()
        assert "shoal" in [chunk async for chunk in events(response)][-1]


async def test_a_stopping_front_refuses_new_requests_and_finishes_running_ones(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        rig.tasks[0].cancel()
        async with rig.session.get(f"{rig.urls[0]}/readyz") as probe:
            assert probe.status == 503
        assert (await rig.ask(chat()))[0] == 503
        stream.send()
        assert "shoal" in [chunk async for chunk in events(response)][-1]
    await until(rig.tasks[0].done)
    await rig.until_answers_kept(1)


@pytest.mark.parametrize("settings", [{"drain_s": 0}])
async def test_our_client_finishes_a_reply_elsewhere_when_its_front_stops(rig: Rig):
    rig.script(automatic=False)
    pieces, attempts = [], []
    reply = asyncio.create_task(
        Client(rig.session, rig.urls).complete(chat(), pieces.append, on_attempt=attempts.append)
    )
    (await rig.next_stream()).send(3)
    await until(lambda: len(pieces) == 3)
    rig.script(automatic=True)
    rig.tasks[0].cancel()
    done = await reply
    assert [attempt.url for attempt in attempts] == rig.urls
    assert attempts[0].error.status == 503
    assert pieces == done.pieces and len(pieces) == 6


async def test_our_client_leaves_a_frozen_front_and_raises_at_the_deadline(rig: Rig):
    with socket.create_server(("127.0.0.1", 0)) as frozen:
        url = f"http://127.0.0.1:{frozen.getsockname()[1]}"
        done = await Client(rig.session, [url, rig.urls[0]], timeout_s=1).complete(chat())
        assert (done.url, done.finish_reason) == (rig.urls[0], "length")
        with pytest.raises(RequestFailed, match="deadline") as failure:
            await Client(rig.session, [url]).complete(chat(), deadline_s=0.3)
    assert failure.value.status == 504


async def test_our_client_does_not_retry_bad_input(rig: Rig):
    attempts = []
    with pytest.raises(RequestFailed, match="temperature"):
        await Client(rig.session, rig.urls).complete(chat(temperature=9), on_attempt=attempts.append)
    assert len(attempts) == 1


@pytest.mark.parametrize("settings", [{"drain_s": 0}])
async def test_our_client_notices_a_second_answer_when_the_id_record_is_lost_after_a_publish(rig: Rig):
    rig.script(automatic=False)
    pieces = []
    reply = asyncio.create_task(Client(rig.session, rig.urls).complete(chat(), pieces.append))
    (await rig.next_stream()).send(5)
    await until(lambda: len(pieces) == 5)
    ((key, _),) = await rig.store.real.scan("request/")
    await rig.store.real.delete(key)
    rig.serve(rig.models[1], rig.models[0])
    rig.script(automatic=True)
    rig.tasks[0].cancel()
    with pytest.raises(SecondAnswer):
        await reply


async def test_a_reply_that_ends_at_its_deadline_is_finished_or_failed_but_not_both(rig: Rig, monkeypatch):
    run = RemoteChat.answer

    async def run_until_the_deadline(chat):
        answer = await run(chat)
        time.sleep(1)  # The deadline then strikes in the loop's next turn.
        return answer

    monkeypatch.setattr(RemoteChat, "answer", run_until_the_deadline)
    response = await rig.post(chat(stream=True), X_Deadline_Seconds="1")
    chunks = [chunk async for chunk in events(response)]
    finishes = [choice for chunk in chunks for choice in chunk.get("choices", []) if choice["finish_reason"]]
    assert len(finishes) + sum("error" in chunk for chunk in chunks) == 1


@pytest.mark.parametrize("callback", ["on_text", "on_attempt"])
@pytest.mark.parametrize("error", [BrokenPipeError(), TimeoutError(), RequestFailed("the caller's own")])
async def test_our_client_raises_what_its_caller_does(rig: Rig, callback, error):
    errors = [error]

    def fail_once(_):
        if errors:
            raise errors.pop()

    with pytest.raises(type(error)) as raised:
        await Client(rig.session, rig.urls).complete(chat(), **{callback: fail_once})
    assert raised.value is error


async def test_a_long_prompt_outlasts_the_engines_of_other_coordinators(rig: Rig):
    rig.script(automatic=False)
    for engine in rig.engines[1:]:
        engine.die()
    await rig.until_metric("engines_reached", 1)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        for later_s in (0, 2 * replies.CUT_OFF_PROMPT_S):
            rig.fronts[0]._completions.tick(time.monotonic() + later_s)
        stream.send()
        assert "shoal" in [chunk async for chunk in events(response)][-1]


async def until_read(connection: socket.socket) -> bytes:
    connection.settimeout(TIMEOUT_S)
    return await asyncio.to_thread(connection.makefile("rb").read)


def send_unread(rig: Rig, body: bytes) -> socket.socket:
    connection = socket.create_connection(("127.0.0.1", rig.roles[0].public_port))
    connection.sendall(b"POST /v1/completions HTTP/1.0\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))
    return connection


async def test_tokens_that_come_all_at_once_wait_for_their_reader(rig: Rig, monkeypatch):
    monkeypatch.setattr(event_stream, "MAX_UNREAD_BYTES", 100_000)
    monkeypatch.setattr(event_stream, "FULL_TICKS", TIMEOUT_S)
    rig.script(automatic=False)
    with send_unread(rig, b'{"prompt": "a", "stream": true, "max_tokens": 30000, "n": 2}') as connection:
        for stream in [await rig.next_stream(), await rig.next_stream()]:
            stream.send()
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 60_000)
        (exchange,) = rig.fronts[0]._completions.open
        assert exchange.request.transport.get_write_buffer_size() < 200_000
        assert (await until_read(connection)).count(b"data: ") == 2 * 30_002 + 1


@pytest.mark.parametrize("settings", [{"drain_s": 2 * TIMEOUT_S}])
async def test_a_drain_waits_for_a_reply_that_has_ended_to_be_read(rig: Rig, monkeypatch):
    monkeypatch.setattr(event_stream, "MAX_UNREAD_BYTES", 1 << 30)
    monkeypatch.setattr(server, "LAST_WRITES_S", 0.01)
    rig.script(automatic=False)
    with send_unread(rig, b'{"prompt": "a", "stream": true, "max_tokens": 30000, "n": 2}') as connection:
        for stream in [await rig.next_stream(), await rig.next_stream()]:
            stream.send()
        await rig.until_answers_kept(1)
        await rig.until_metric("open_requests", 0)
        rig.tasks[0].cancel()
        await asyncio.wait([rig.tasks[0]], timeout=3)
        assert not rig.tasks[0].done()
        assert (await until_read(connection)).endswith(b"[DONE]\n\n")


@pytest.mark.skipif(not hasattr(socket, "TCP_USER_TIMEOUT"), reason="the kernel has no such limit")
async def test_the_kernel_does_not_end_a_stream_whose_reader_pauses(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)):
        (exchange,) = rig.fronts[0]._completions.open
        connection = exchange.request.transport.get_extra_info("socket")
        assert connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 0


@pytest.mark.parametrize(("tokens", "kind"), [(0, "in_progress"), (1, "output_text.delta")])
async def test_a_response_that_waits_has_events(rig: Rig, monkeypatch, tokens, kind):
    monkeypatch.setattr("shoal.front.requests.exchange.EVENT_TICKS", 1)
    rig.script(automatic=False)
    body = {"input": "hello", "stream": True}
    async with rig.session.post(f"{rig.urls[0]}/v1/responses", json=body) as response:
        (await rig.next_stream()).send(tokens)
        kinds = []
        async with asyncio.timeout(TIMEOUT_S):
            async for event in events(response):
                kinds.append(event["type"])
                if kinds.count(f"response.{kind}") == 2:
                    break
        assert kinds[-1] == f"response.{kind}"


@contextlib.asynccontextmanager
async def stand_in(handler):
    app = web.Application()
    app.router.add_route("*", "/v1/{route:.*}", handler)
    async with TestServer(app) as running:
        yield str(running.make_url(""))


async def test_our_client_goes_on_after_a_proxys_504(rig: Rig):
    async def time_out(request):
        return web.Response(status=504, text="<html>")

    async with stand_in(time_out) as proxy:
        assert (await Client(rig.session, [proxy, rig.urls[0]]).complete(chat())).url == rig.urls[0]


@pytest.mark.parametrize("page", ["<html>", '{"error": {"message": "no route"}}'])
@pytest.mark.parametrize("status", [403, 404, 413])
async def test_our_client_takes_a_proxys_refusal_for_final_only_if_all_fronts_give_one(
    rig: Rig, status, page
):
    async def refuse(request):
        return web.Response(status=status, text=page)

    attempts = []
    async with stand_in(refuse) as proxy, stand_in(refuse) as other:
        assert (await Client(rig.session, [proxy, other, rig.urls[0]]).complete(chat())).url == rig.urls[0]
        with pytest.raises(RequestFailed) as failure:
            await Client(rig.session, [proxy, other]).complete(chat(), on_attempt=attempts.append)
    assert (failure.value.status, len(attempts)) == (status, 2)


async def test_our_client_gives_a_large_body_time_to_arrive(rig: Rig):
    async def read_slowly(request):
        await request.read()
        await asyncio.sleep(0.5)
        return web.Response(status=400, text="it has arrived")

    async with stand_in(read_slowly) as front:
        with pytest.raises(RequestFailed) as failure:
            await Client(rig.session, [front], timeout_s=0.1).complete(chat("a" * 50_000), deadline_s=20)
    assert failure.value.status == 400


async def test_chat_says_why_it_waits_out_a_refusal(rig: Rig):
    rig.script(busy_for_s=5000)
    command = [*SHOAL, "chat", "hello", "--url", rig.urls[0]]
    process = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
    try:
        async with asyncio.timeout(2 * TIMEOUT_S):
            await process.stderr.readuntil(b"s. Trying again")
    finally:
        process.kill()
        await process.wait()


@pytest.mark.parametrize("reason", ["length", "stop"])
async def test_chat_says_whether_a_reply_was_cut_at_its_length(reason):
    async def reply(request):
        event = {"choices": [{"delta": {"content": "Hi"}, "finish_reason": reason}]}
        return web.Response(
            text=f"data: {json.dumps(event)}\n\n" if request.method == "POST" else '{"coordinators": []}'
        )

    async with stand_in(reply) as front:
        ended = await asyncio.to_thread(
            subprocess.run, [*SHOAL, "chat", "hello", "--url", front], capture_output=True
        )
    assert (ended.returncode, ended.stdout, b"length limit" in ended.stderr) == (
        0,
        b"Hi\n",
        reason == "length",
    )


async def test_a_prompt_that_moves_before_its_first_token_does_not_count_as_cached(rig: Rig):
    """Its mirror has what its first engine read."""
    rig.script(automatic=False)
    asking = asyncio.create_task(rig.ask({"prompt": [7] * 100, "max_tokens": 2}))
    first = await rig.next_stream()
    await until(lambda: any(attempt.heading for attempt in rig.fronts[0]._replies.open))
    first.engine.die()
    mirror = await rig.next_stream()
    mirror.link.send(Started(mirror.start.stream, cached_tokens=99))
    mirror.send()
    assert (await asking)[1]["usage"]["prompt_tokens_details"] == {"cached_tokens": 50}


async def test_a_takeover_goes_to_the_mirror_even_if_the_chat_once_left_it(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)):
        first = await rig.next_stream()
        first.link.send(Failed(first.start.stream, "version"))
        second = await rig.next_stream()
        second.send(1)
        await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 1)
        ((running,),) = (attempt.running for attempt in rig.fronts[0]._replies.open)
        running.placement.copies[1] = first.engine.name  # As when its mirror was lost, and replaced.
        second.engine.die()
        assert (await rig.next_stream()).engine is first.engine


async def test_a_draining_front_keeps_no_connection_alive(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)):
        rig.tasks[0].cancel()
        await until(lambda: rig.fronts[0]._completions.draining)
        async with await rig.post(chat()) as refusal:
            assert (refusal.status, refusal.headers.get("Connection")) == (503, "close")


async def test_our_client_does_not_pass_a_reply_without_its_calls_as_whole(rig: Rig):
    async def call(request):
        choice = {"delta": {"tool_calls": [{"function": {"name": "f"}}]}, "finish_reason": "tool_calls"}
        return web.Response(text=f"data: {json.dumps({'choices': [choice]})}\n\n")

    async with stand_in(call) as front:
        with pytest.raises(RequestFailed, match="tools"):
            await Client(rig.session, [front]).complete(chat())


async def test_a_draining_front_still_opens_a_relay(rig: Rig):
    """Its open replies may need a holder that reaches no other port."""

    async def greet(request):
        await (device := web.WebSocketResponse()).prepare(request)
        await device.send_bytes(b"hello")
        await device.receive()
        return device

    app = web.Application()
    app.router.add_get("/", greet)
    async with TestServer(app) as dispatcher:
        address = f"127.0.0.1:{dispatcher.port}"
        rig.roles[0].map.dispatchers.append(Process("c0/d", "c0", "127.0.0.1", 0, f"ws://{address}"))
        rig.fronts[0]._completions.draining = True
        async with rig.session.ws_connect(f"{rig.urls[0]}/relay/{address}") as relayed:
            assert await relayed.receive_bytes() == b"hello"


async def test_our_client_does_not_keep_from_other_fronts_for_as_long_as_a_proxy_asks(rig: Rig):
    async def maintenance(request):
        return web.Response(status=503, headers={"Retry-After": "3600"})

    def on_attempt(attempt):
        client.urls[0] = rig.urls[0]  # It is back for the second round.

    async with stand_in(maintenance) as proxy:
        client = Client(rig.session, [proxy, proxy])
        async with asyncio.timeout(TIMEOUT_S):
            assert (await client.complete(chat(), on_attempt=on_attempt)).url == rig.urls[0]


@pytest.mark.parametrize(("deadline_s", "cause"), [(600, "no coordinator finished"), (60, "the slice 'x'")])
async def test_our_client_names_its_callers_deadline_and_what_used_it_up(
    rig: Rig, monkeypatch, deadline_s, cause
):
    monkeypatch.setattr("shoal.client.LAST_TRY_S", 60)
    refusals = iter([errors.uncovered("x"), errors.ApiError(504, "deadline", "Not within 0.01 s.")])

    async def refuse(request):
        refusal = next(refusals)
        return web.json_response(refusal.body(), status=refusal.status)

    async with stand_in(refuse) as front:
        with pytest.raises(RequestFailed, match=f"deadline of {deadline_s} s has passed: .*{cause}") as end:
            await Client(rig.session, [front]).complete(chat(), deadline_s=deadline_s)
    assert end.value.status == 504
