"""Prompts of real length: what fits, the waiting queue, where they go, and what the status says."""

import asyncio
import math
import threading
import time
from collections import Counter

import pytest

from shoal.deploy.local import SHOAL
from shoal.front.engines.choice import POPULAR_CHATS, EngineLoad, Wish, choose, mirror_of, rank
from shoal.front.requests import prompts
from shoal.model.toy import toy_words
from shoal.wire.chat_messages import Failed, Load, Started, Waiting
from tests.front.scripted import TIMEOUT_S, Rig, chat, events, until


def document(seed, words=2000):
    return " ".join(toy_words()[(seed + at * (seed + 1)) % 200] for at in range(words))


async def report(rig: Rig, engines=None, **load):
    """Returns once both fronts have heard it."""
    room = rig.roles[0].read_metrics()["room"]
    for engine in engines or rig.engines:
        engine.load, engine.room, room = load, engine.room + 1, room + 1
        engine.report()
    await rig.until_metric("room", sum(engine.room for engine in rig.engines))


def code(answer):
    return answer[0], answer[1].get("error", {}).get("code")


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(
    "body",
    [
        {"prompt": [1] * 100},
        {"prompt": [1] * 90, "max_tokens": 11},
        {"prompt": [[1], [1] * 100]},
        {"prompt": [1] * 101, "echo": True, "logprobs": 0, "max_tokens": 0},
        {"prompt": [1] * 40_000},
        {"prompt": "x" * 900_000},
        chat("sea " * 100),
        chat("sea " * 100_000),
        chat(max_tokens=2**31),
    ],
    ids=lambda body: str(body)[:20] + str(len(str(body))),
)
async def test_what_can_never_fit_is_refused_at_once(rig: Rig, body, stream):
    await report(rig, context={rig.models[0].version: 100})
    assert code(await rig.ask(body | {"stream": stream})) == (400, "context_length_exceeded")
    assert rig.started.empty() and not await rig.store.real.scan("request/")


async def test_the_listed_context_fits_and_goes_to_an_engine_that_has_it(rig: Rig):
    version = rig.models[0].version
    await report(rig, context={version: 50})
    await report(rig, rig.engines[1:2], context={version: 100})
    assert (await rig.get("/v1/models"))[1]["data"][0]["context_length"] == 100
    for token in range(8):
        assert (await rig.ask({"prompt": [token] * 90, "max_tokens": 10}))[0] == 200
        stream = await rig.next_stream()
        assert (stream.engine, stream.start.mirror) == (rig.engines[1], None)


async def test_a_chat_that_no_longer_fits_anywhere_ends_at_once(rig: Rig):
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask({"prompt": [1] * 90, "max_tokens": 20}))
    stream = await rig.next_stream()
    await report(rig, context={rig.models[0].version: 100})
    stream.engine.die()
    assert code(await answer) == (400, "context_length_exceeded")


async def test_a_reply_of_the_default_length_is_never_cut_short_by_memory(rig: Rig):
    await report(rig, context={rig.models[0].version: 100})
    assert code(await rig.ask({"prompt": [1] * 90})) == (400, "context_length_exceeded")
    assert (await rig.ask({"prompt": [1] * 90, "stop": " "}))[0] == 200


async def test_a_reply_of_the_default_length_runs_on_any_engine_and_moves_when_it_outgrows_it(rig: Rig):
    version, (large, *small) = rig.models[0].version, rig.engines
    body = {"prompt": [1] * 90, "seed": 1}
    whole = (await rig.ask(body))[1]["choices"]
    await rig.next_stream()
    await report(rig, small, context={version: 100})
    large.room, large.load = 0, {"context": {version: 20_000}}
    large.report()
    await rig.until_metric("room", sum(engine.room for engine in small))
    assert (await rig.ask(body))[1]["choices"] == whole
    first, second = await rig.next_stream(), await rig.next_stream()
    assert first.engine in small and first.start.mirror and first.start.max_tokens == 10
    assert second.engine is large and len(second.start.reply) == 10


@pytest.mark.parametrize("largest", [100, 20_000])
async def test_a_reply_whose_last_tokens_are_in_doubt_where_its_engine_is_full_needs_a_larger_one(
    rig: Rig, largest
):
    version, (large, *small) = rig.models[0].version, rig.engines
    await report(rig, small, context={version: 100})
    large.room, large.load = 0, {"context": {version: largest}}
    large.report()
    await rig.until_metric("room", sum(engine.room for engine in small))
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask({"prompt": [1] * 90}))
    first = await rig.next_stream()
    assert first.start.may_go_on and first.start.max_tokens == 10
    rig.script(automatic=True)
    first.send(7)
    first.link.send(Failed(first.start.stream, "outgrown"))
    if largest == 100:
        assert code(await answer) == (400, "context_length_exceeded")
    else:
        second = await rig.next_stream()
        assert (second.engine, len(second.start.reply), second.start.may_go_on) == (large, 7, False)
        assert (await answer)[0] == 200


async def test_a_reply_of_the_default_length_goes_on_where_less_fits_than_was_thought(rig: Rig):
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask({"prompt": [1] * 90, "stop": " "}))
    stream = await rig.next_stream()
    await report(rig, context={rig.models[0].version: 100})
    rig.script(automatic=True)
    stream.engine.die()
    assert (await answer)[0] == 200


@pytest.mark.parametrize("has_said", [False, True])
async def test_an_engine_that_is_loading_gets_no_request_refused_for_its_length(rig: Rig, has_said):
    version, (large, *small) = rig.models[0].version, rig.engines
    await report(rig, small, context={version: 50})
    if has_said:
        await report(rig, [large], context={version: 100})
    await report(rig, [large], context={})
    assert (await rig.ask({"prompt": [1] * 90, "max_tokens": 10}))[0] == 200


async def test_a_prompt_that_was_being_read_keeps_its_place_when_its_engine_is_lost(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)):
        stream = await rig.next_stream()
        await asyncio.sleep(0.2)
        stream.engine.die()
        assert (await rig.next_stream()).start.waited_s > 0.15


async def test_a_slice_is_named_only_while_the_chat_waits_for_it(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response, asyncio.timeout(TIMEOUT_S):
        stream = await rig.next_stream()
        stream.link.send(Waiting(stream.start.stream, "a slice"))
        await response.content.readuntil(b"to hold a slice\n")
        stream.engine.die()
        await response.content.readuntil(b": keep-alive\n")


def test_an_engine_that_is_loading_is_the_last_choice_for_a_mirror():
    engines = [EngineLoad(name, name) for name in "abc"]
    engines[2].report(Load(0, 1, [], {"v": 100}))
    assert (mirror_of(engines[0], engines), mirror_of(engines[0], engines[:2])) == ("c", "b")


async def test_a_prompt_in_line_is_told_its_wait_and_keeps_its_place(rig: Rig):
    rig.script(automatic=False, busy_for_s=41.5)
    async with await rig.post(chat(stream=True), "id") as response:
        stream = await rig.next_stream()
        await response.content.readuntil(b": waiting in line, about 42 s\n")
        async with await rig.post(chat(stream=True), "id", front=1):
            retry = await rig.next_stream()
        assert (retry.engine, retry.start.key) == (stream.engine, stream.start.key)
        stream.link.send(Started(stream.start.stream, 0))
        await response.content.readuntil(b": keep-alive\n")
        stream.send()
        assert "shoal" in [chunk async for chunk in events(response)][-1]


async def test_the_terminal_chat_says_that_it_waits(rig: Rig):
    rig.script(automatic=False, busy_for_s=90)
    command = *SHOAL, "chat", "hello", "--url", rig.urls[0]
    process = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
    assert await process.stderr.readline() == b"[waiting in line, about 90 s]\n"
    (await rig.next_stream()).send()
    assert await process.wait() == 0


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("headers", "retry_after"), [({}, 100), ({"X_Deadline_Seconds": "60"}, 641)])
async def test_only_what_could_not_start_in_time_is_refused(rig: Rig, stream, headers, retry_after):
    rig.script(busy_for_s=900)
    rig.engines[1].busy_for_s = 700
    asked_s = time.monotonic()
    async with await rig.post(chat(stream=stream), "id", **headers) as response:
        spent_s = math.ceil(time.monotonic() - asked_s) if headers else 0  # Of its deadline.
        assert response.status == 429
        assert retry_after <= int(response.headers["Retry-After"]) <= retry_after + spent_s
    rig.engines[2].busy_for_s = 50
    async with await rig.post(chat(stream=stream), "id", **headers) as response:
        assert response.status == 200


async def test_an_accepted_chat_waits_in_any_line_when_its_engine_dies(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        stream = await rig.next_stream()
        rig.script(automatic=True, busy_for_s=900)
        stream.engine.die()
        assert "shoal" in [chunk async for chunk in events(response)][-1]


async def test_a_full_fleet_says_when_it_should_have_room(rig: Rig):
    rig.script(room=0, load={"retry_after_s": 17.2})
    await rig.until_metric("room", 0)
    async with await rig.post(chat()) as response:
        assert (response.status, response.headers["Retry-After"]) == (429, "18")


async def test_documents_spread_evenly_and_their_next_turns_follow_through_any_front(rig: Rig):
    rig.script(automatic=False)
    responses = await asyncio.gather(*(rig.post(chat(document(seed), stream=True)) for seed in range(6)))
    responses += [await rig.post(chat(document(seed), stream=True)) for seed in range(6, 12)]
    streams = [await rig.next_stream() for _ in responses]
    assert list(Counter(stream.engine.name for stream in streams).values()) == [4, 4, 4]
    rig.script(automatic=True)
    for seed in range(12):
        more = [{"role": "assistant", "content": "yes"}, {"role": "user", "content": "why"}]
        await rig.ask(chat(messages=chat(document(seed))["messages"] + more), front=1)
        later = await rig.next_stream()
        (first,) = [each for each in streams if each.start.prompt[:500] == later.start.prompt[:500]]
        assert later.engine is first.engine


@pytest.mark.parametrize("as_system", [True, False])
async def test_questions_about_one_document_go_where_it_is(rig: Rig, as_system):
    def question(number):
        if not as_system:
            return chat(f"{document(1)} question {number}")
        return chat(messages=[{"role": "system", "content": document(1)}, *chat(str(number))["messages"]])

    await asyncio.gather(*(rig.ask(question(number)) for number in range(8)))
    assert len({(await rig.next_stream()).engine.name for _ in range(8)}) == 1


def test_a_system_prompt_that_everyone_has_spreads_over_all_engines():
    engines, held = [EngineLoad(f"e{i}", f"c{i}") for i in range(20)], {}
    for engine in engines:
        engine.report(Load(0, 10_000, []))
    for number in range(2000):
        popular = {engine.name for engine in engines if engine.chats >= POPULAR_CHATS}
        engine = choose(rank(engines, b"%d" % number), Wish(4200, held, popular))
        engine.reserve(4200 - held.get(engine.name, 0))
        held[engine.name] = 4096
    chats = [engine.chats for engine in engines]
    assert min(chats) > 70 and max(chats) < 130


async def test_a_chat_whose_mirror_is_lost_gets_a_new_one_and_moves_there(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)):
        stream = await rig.next_stream()
        (lost,) = [engine for engine in rig.engines if engine.name == stream.start.mirror]
        (spare,) = [engine for engine in rig.engines if engine not in (lost, stream.engine)]
        lost.die()
        await until(lambda: stream.start.mirror == spare.name)
        stream.engine.die()
        assert (await rig.next_stream()).engine is spare


async def test_a_waiting_chat_whose_engine_is_lost_says_how_long_it_has_waited(rig: Rig):
    rig.script(automatic=False, busy_for_s=1.0)
    async with await rig.post(chat(stream=True)):
        stream = await rig.next_stream()
        await asyncio.sleep(0.2)
        stream.engine.die()
        assert stream.start.waited_s == 0 < 0.2 <= (await rig.next_stream()).start.waited_s


async def test_prompts_that_are_slow_to_tokenize_hold_up_no_other(rig: Rig, monkeypatch):
    prepare, may_go_on = prompts._prepare, threading.Event()

    def slowly(request, *rest):
        if len(request.messages[0]["content"]) > 50_000:
            assert may_go_on.wait(30)
        return prepare(request, *rest)

    monkeypatch.setattr(prompts, "_prepare", slowly)
    slow = asyncio.gather(*(rig.ask(chat(document(seed, 20_000))) for seed in range(4)))
    await until(lambda: rig.roles[0].read_metrics()["open_requests"] == 4)
    assert [(await rig.ask(chat(text)))[0] for text in ("hello", document(5))] == [200, 200]
    assert not slow.done()
    may_go_on.set()
    assert [status for status, _ in await slow] == [200] * 4


@pytest.mark.parametrize(
    ("load", "cause"),
    [
        ({"layer_s": [0.02, 0.3, 0.02]}, "The devices of layer 1 are too slow"),
        ({"layer_s": [0.02, 0.3, 0.02], "busy": 0.95}, "Engine c"),
        (
            {"layer_s": [0.02], "idle_layer_s": 0.001, "dispatchers_busy": {"d": 0.6}},
            "Dispatcher d is the limit",
        ),
        (
            {"layer_s": [0.02], "idle_layer_s": 0.015, "dispatchers_busy": {"d": 0.6}},
            "6 prompts wait in line",
        ),
        (
            {"fullness": [0.2, 0.97], "busy": 0.85},
            "The devices' uplinks are the limit: 97% is in use at layer 1",
        ),
        ({"lacks_memory": True, "busy": 0.85}, "The KV cache of c"),
    ],
)
async def test_the_status_leads_with_all_fronts_chats_and_why_they_are_slow(rig: Rig, load, cause):
    await rig.ask(chat(), front=1)
    await report(rig, chats=10, waiting=2, wait_s=40.0, capacity_tokens_per_s=5000.0, **load)
    while not (status := (await rig.get("/v1/status"))[1])["chats"]["gap_p99_s"]:
        await asyncio.sleep(0.1)
    chats = status["chats"]
    assert next(iter(status)) == "chats" and chats["first_token_p50_s"]
    assert (
        chats["summary"][0].startswith(cause) and chats["summary"][1] == "Chats: 30 open, 6 waiting in line."
    )
    metrics = (await rig.get("/metrics"))[1]
    assert metrics.startswith("# HELP shoal_chats_open") and "shoal_chats_waiting 6.0" in metrics
