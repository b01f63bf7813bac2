"""Promise 2: a request ends before its deadline, and its id never has a second answer."""

import asyncio
import time

import msgspec
import pytest

from shoal.front.ids import records
from shoal.front.ids.answers import ANSWER_KEPT_S, CLOCK_LAG_S, Answers
from shoal.front.requests.prompts import Prompts
from shoal.model.format import Model
from shoal.wire.chat_messages import Waiting
from tests.front.scripted import Rig, chat, events, text_of, until


def essence(completion):
    return completion["choices"], completion["system_fingerprint"], completion["shoal"]


async def sweep_after(rig: Rig, seconds: float) -> None:
    await Answers(rig.store, rig.folder).sweep(time.time() + seconds, seconds + CLOCK_LAG_S)


async def test_first_attempts_that_race_on_two_fronts_get_one_seed(rig: Rig):
    for round in range(10):
        answers = await asyncio.gather(*(rig.ask(chat(), f"race-{round}", front=i % 2) for i in range(6)))
        assert all(status == 200 and essence(body) == essence(answers[0][1]) for status, body in answers)


async def test_requests_without_an_id_are_each_their_own(rig: Rig):
    (_, first), (_, second) = await rig.ask(chat()), await rig.ask(chat())
    assert first["shoal"]["request_id"] != second["shoal"]["request_id"]
    assert first["shoal"]["seed"] != second["shoal"]["seed"]
    assert essence((await rig.ask(chat(), first["shoal"]["request_id"]))[1]) == essence(first)


async def test_a_retry_during_the_first_attempt_joins_it_on_the_same_engine(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"), await rig.post(chat(stream=True), "id", front=1):
        first, second = await rig.next_stream(), await rig.next_stream()
    assert first.engine is second.engine
    assert (first.start.key, first.start.mirror) == (second.start.key, second.start.mirror)


async def test_a_retry_goes_to_the_mirror_when_the_bound_engine_is_gone(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        first = await rig.next_stream()
    await until(lambda: first.stopped)
    first.engine.die()
    await rig.until_metric("engines_reached", 2)
    async with await rig.post(chat(stream=True), "id", front=1):
        second = await rig.next_stream()
    assert (second.engine.name, second.start.key) == (first.start.mirror, first.start.key)


async def test_a_finished_answer_costs_two_writes_and_is_replayed_without_an_engine(rig: Rig):
    await rig.ask(chat(), "reads the store's clock, which then serves for a minute")
    await rig.until_answers_kept(1)
    rig.store.calls.clear()
    _, first = await rig.ask(chat("a secret prompt"), "id")
    await rig.until_answers_kept(2)
    assert rig.store.calls == ["peek", "put_if_absent", "put_if_absent"]
    assert not any(b"secret" in record.value for _, record in await rig.store.real.scan(""))
    for engine in rig.engines:
        engine.die()
    await rig.until_metric("engines_reached", 0)
    assert await rig.ask(chat("a secret prompt"), "id", front=1) == (200, first)
    async with await rig.post(chat("a secret prompt", stream=True), "id") as response:
        chunks = [chunk async for chunk in events(response)]
    assert text_of(chunks) == first["choices"][0]["message"]["content"]
    assert chunks[-1]["shoal"] == first["shoal"]


@pytest.mark.parametrize(
    "other",
    [
        chat("other"),
        chat(temperature=0.5),
        chat(top_p=0.5),
        chat(max_tokens=7),
        chat(stop="x"),
        chat(seed=1),
        *(chat(**{name: 1}) for name in ("top_k", "min_p", "frequency_penalty", "presence_penalty")),
        *(chat(**{name: True}) for name in ("ignore_eos", "logprobs")),
        chat(repetition_penalty=2),
        chat(logit_bias={"1": 1}),
        chat(n=2),
        chat(chat_template_kwargs={"a": 1}),
        chat(response_format={"type": "json_object"}),
        chat(tools=[{"type": "function", "function": {"name": "f"}}]),
        chat(model="0" * 64),
        {"prompt": "hello", "max_tokens": 6},
    ],
)
async def test_an_id_used_for_other_content_is_a_conflict(rig: Rig, other):
    await rig.ask(chat(), "id")
    status, body = await rig.ask(other, "id", front=1)
    assert (status, body["error"]["code"]) == (409, "id_reused")


async def test_the_same_content_spelled_differently_is_no_conflict(rig: Rig):
    _, first = await rig.ask(chat(), "id")
    parts = [{"role": "user", "content": [{"type": "text", "text": "hello"}]}]
    same = {"messages": parts, "max_completion_tokens": 6, "temperature": 1, "seed": None, "user": "x"}
    same |= {"top_k": -1, "min_p": 0, "logit_bias": {"1": 0}, "chat_template_kwargs": {}, "n": 1}
    status, second = await rig.ask(same, "id", X_Deadline_Seconds="60")
    assert (status, essence(second)) == (200, essence(first))


async def test_a_retry_after_a_publish_runs_on_the_bound_version_until_that_is_gone(rig: Rig):
    old, new = rig.models
    _, first = await rig.ask(chat(), "id")
    await rig.until_answers_kept(1)
    rig.serve(new)
    assert await rig.ask(chat(), "id") == (200, first)

    await sweep_after(rig, ANSWER_KEPT_S + 2)
    status, body = await rig.ask(chat(), "id")
    assert (status, body["error"]["code"]) == (410, "version_gone")

    rig.status["versions"] = [new.version, old.version]  # Rolled back, but not yet copied here.
    assert (await rig.ask(chat(), "id"))[0] == 503

    rig.serve(new, old)
    assert essence((await rig.ask(chat(), "id"))[1]) == essence(first)
    assert (await rig.ask(chat(), "new id"))[1]["system_fingerprint"] == new.version


async def test_a_retry_that_cannot_run_here_is_told_the_true_cause(rig: Rig, monkeypatch):
    old, new = rig.models
    await rig.ask(chat(), "id")
    await rig.until_answers_kept(1)
    await sweep_after(rig, ANSWER_KEPT_S + 2)
    rig.serve(new)
    rig.status["versions"] = [new.version, old.version]
    assert "copying or checking" in (await rig.ask(chat(), "id"))[1]["error"]["message"]

    async def no_leader():
        raise records.StoreAway

    async def map_comes_meanwhile():
        rig.serve(new, old)
        raise records.StoreAway

    monkeypatch.setattr(rig.roles[0], "status", no_leader)
    assert "no leader" in (await rig.ask(chat(), "id"))[1]["error"]["message"]
    rig.roles[0].map = None
    assert "it is starting" in (await rig.ask(chat(), "id"))[1]["error"]["message"]
    monkeypatch.setattr(rig.roles[0], "status", map_comes_meanwhile)
    assert (await rig.ask(chat(), "id"))[0] == 200


async def test_a_retry_is_tokenized_by_the_bound_version_even_if_the_new_one_refuses_it(rig: Rig):
    old, new = rig.models
    long = chat(max_tokens=new.manifest.architecture.context)
    rig.script(automatic=False)
    async with await rig.post(long | {"stream": True}, "id"):
        first = await rig.next_stream()
    rig.serve(new, old)
    assert (await rig.ask(long, "new id"))[0] == 400
    async with await rig.post(long | {"stream": True}, "id"):
        assert (await rig.next_stream()).start.key == first.start.key


async def test_a_version_in_place_of_the_model_is_served_or_refused(rig: Rig):
    old, new = rig.models
    _, first = await rig.ask(chat(model=old.version), "id")
    rig.serve(new, old)
    status, body = await rig.ask(chat(model=old.version))
    assert (status, body["error"]["code"]) == (404, "model_not_found")
    assert (await rig.ask(chat(model=new.version[:12])))[1]["system_fingerprint"] == new.version
    assert essence((await rig.ask(chat(model=old.version), "id"))[1]) == essence(first)


async def test_an_id_is_bound_to_what_its_versions_defaults_made_of_it(rig: Rig):
    plain = rig.models[0]
    manifest = msgspec.structs.replace(plain.manifest, sampling_defaults={"temperature": 0.5})
    cool = Model(msgspec.json.encode(manifest), plain.files)
    rig.library[cool.version] = cool
    rig.serve(cool)
    _, first = await rig.ask(chat(), "id")
    assert (await rig.next_stream()).start.temperature == 0.5
    rig.serve(plain, cool)
    assert (await rig.ask(chat(temperature=1), "id"))[0] == 409
    assert essence((await rig.ask(chat(temperature=0.5), "id"))[1]) == essence(first)


async def test_a_scored_reply_that_moves_repeats_no_token(rig: Rig):
    _, expected = await rig.ask(chat(seed=1, logprobs=True))
    await rig.next_stream()
    rig.script(automatic=False)
    answer = asyncio.create_task(rig.ask(chat(seed=1, logprobs=True)))
    stream = await rig.next_stream()
    stream.send(3)
    await until(lambda: rig.roles[0].read_metrics()["streamed_tokens_total"] == 9)
    rig.script(automatic=True)
    stream.engine.die()
    assert (await answer)[1]["choices"] == expected["choices"]


async def test_answers_are_kept_for_a_day_and_ids_for_good(rig: Rig):
    await rig.ask(chat(), "id")
    await rig.until_answers_kept(1)
    await sweep_after(rig, ANSWER_KEPT_S - 600)
    assert len(await rig.store.real.scan("answer/")) == 1
    await sweep_after(rig, ANSWER_KEPT_S + 2)
    assert await rig.store.real.scan("answer/") == []
    assert (await rig.ask(chat("other"), "id"))[0] == 409


async def test_an_id_record_whose_acknowledgement_was_lost_is_still_the_one_used(rig: Rig):
    rig.store.loses_replies = 2
    status, first = await rig.ask(chat(), "id")
    assert (status, essence(first)) == (200, essence((await rig.ask(chat(), "id", front=1))[1]))


async def test_while_the_store_is_away_running_chats_finish_and_new_ones_wait(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        running = await rig.next_stream()
        rig.store.away = True
        waiting = asyncio.create_task(rig.ask(chat("new"), "id"))
        running.send()
        assert [chunk async for chunk in events(response)][-1]["choices"][0]["finish_reason"] == "length"
    assert rig.started.empty() and not waiting.done()
    rig.store.away = False
    (await rig.next_stream()).send()
    assert (await waiting)[0] == 200
    await rig.until_answers_kept(2)


async def test_nothing_runs_unbound_when_the_store_stays_away(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.3)
    rig.store.away = True
    async with await rig.post(chat(), "id") as response:
        assert (response.status, (await response.json())["error"]["code"]) == (503, "store_away")
        assert "Retry-After" in response.headers
    assert rig.started.empty()


async def test_the_deadline_holds_while_the_store_hangs(rig: Rig):
    rig.store.away = True
    assert (await rig.ask(chat(), "id", X_Deadline_Seconds="0.3"))[0] == 504


async def test_the_deadline_ends_a_stream_whose_engine_hangs(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), X_Deadline_Seconds="2") as response:
        stream = await rig.next_stream()
        stream.send(2)
        chunks = [chunk async for chunk in events(response)]
    assert len(chunks) == 4
    assert chunks[-1]["error"]["status"] == 504
    await until(lambda: stream.stopped)


async def test_a_request_that_waits_for_a_slice_says_so_and_fails_with_its_name(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), X_Deadline_Seconds="4") as response:
        stream = await rig.next_stream()
        stream.link.send(Waiting(stream.start.stream, "layer 1, experts 0-3"))
        *lines, last = (await response.text()).strip().split("\n\n")
    assert ": waiting for a device to hold layer 1, experts 0-3" in lines
    assert '"status":503' in last and "layer 1, experts 0-3" in last


async def test_with_a_slice_uncovered_only_a_request_that_cannot_wait_is_refused(rig: Rig):
    rig.roles[0].uncovered = ["layer 0, experts 4-7"]
    status, body = await rig.ask(chat(), X_Deadline_Seconds="2")
    assert status == 503 and "layer 0, experts 4-7" in body["error"]["message"]
    assert (await rig.ask(chat()))[0] == 200


async def test_an_id_that_was_refused_admission_outlives_its_version(rig: Rig):
    rig.script(busy_for_s=1000)
    assert (await rig.ask(chat(), "id"))[0] == 429
    rig.script(busy_for_s=None)
    rig.serve(rig.models[1])
    status, answer = await rig.ask(chat(), "id", front=1)
    assert (status, answer["system_fingerprint"]) == (200, rig.models[1].version)
    assert await rig.ask(chat(), "id") == (200, answer)


async def test_an_id_is_not_bound_to_a_version_that_went_while_it_was_prepared(rig: Rig, monkeypatch):
    prepare = Prompts.prepare

    async def prepare_during_a_publish(*arguments):
        rig.serve(rig.models[1])
        return await prepare(*arguments)

    monkeypatch.setattr(Prompts, "prepare", prepare_during_a_publish)
    assert (await rig.ask(chat(), "id"))[1]["system_fingerprint"] == rig.models[1].version


async def test_the_retry_of_a_reply_that_outgrew_memory_fails_alike(rig: Rig):
    rig.script(load={"context": {rig.models[0].version: 20}, "room": 100})
    await rig.until_metric("room", 300)
    first = await rig.ask({"prompt": [5] * 10}, "id")
    assert first[1]["error"]["code"] == "context_length_exceeded"
    assert await rig.ask({"prompt": [5] * 10}, "id", X_Deadline_Seconds="10") == first


@pytest.mark.parametrize("closes_while_prepared", [False, True])
async def test_a_retry_does_not_begin_on_a_version_that_is_closing(
    rig: Rig, monkeypatch, closes_while_prepared
):
    (old, new), prepare = rig.models, Prompts.prepare
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await rig.next_stream()
    rig.script(automatic=True)

    async def prepare_and_close(prompts, request, account, size_bytes, version):
        if version == old.version:
            rig.serve(new, old, closing=(old.version,))
        return await prepare(prompts, request, account, size_bytes, version)

    rig.serve(new, old, closing=() if closes_while_prepared else (old.version,))
    with monkeypatch.context() as patch:
        patch.setattr(Prompts, "prepare", prepare_and_close)
        assert (await rig.ask(chat(), "id"))[0] == 503
    rig.serve(new, old)
    assert (await rig.ask(chat(), "id"))[1]["system_fingerprint"] == old.version
