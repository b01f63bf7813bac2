"""Promise 2: a request ends before its deadline, and its id never has a second answer."""

import asyncio
import threading
import time

import msgspec
import pytest

from shoal.front import errors
from shoal.front.ids import records, unwanted
from shoal.front.ids.answers import ANSWER_KEPT_S, CLOCK_LAG_S, Answers
from shoal.front.ids.unwanted import Unwanted
from shoal.front.requests.prompts import Prompts
from shoal.front.server import Front
from shoal.model.format import Model
from shoal.wire.chat_messages import Waiting
from tests.front.scripted import PATIENCE_S, Rig, chat, events, text_of, until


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
    assert rig.store.calls == ["put_if_absent", "put_if_absent"]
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


async def test_a_binding_whose_acknowledgement_was_lost_is_still_the_one_used(rig: Rig):
    rig.store.loses_replies = 2
    status, first = await rig.ask(chat(), "id")
    assert (status, essence(first)) == (200, essence((await rig.ask(chat(), "id", front=1))[1]))


async def test_while_the_store_is_away_running_chats_finish_and_new_ones_wait(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True)) as response:
        running = await rig.next_stream()
        rig.store.away = True
        waiting = asyncio.create_task(rig.ask(chat("new")))
        running.send()
        assert [chunk async for chunk in events(response)][-1]["choices"][0]["finish_reason"] == "length"
    assert rig.started.empty() and not waiting.done()
    rig.store.away = False
    (await rig.next_stream()).send()
    assert (await waiting)[0] == 200
    await rig.until_answers_kept(2)


async def test_nothing_runs_unbound_when_the_store_stays_away(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.3)
    rig.store.away = True
    async with await rig.post(chat(), "id") as response:
        assert (response.status, (await response.json())["error"]["code"]) == (503, "store_away")
        assert "Retry-After" in response.headers
    assert rig.started.empty()


async def test_the_deadline_holds_while_the_store_hangs(rig: Rig):
    rig.store.away = True
    assert (await rig.ask(chat(), X_Deadline_Seconds="0.3"))[0] == 504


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


async def until_fronts_have_met(rig: Rig) -> None:
    await until(lambda: "c1" in rig.fronts[0]._bulletins.revisions)


async def test_an_id_that_was_refused_at_the_door_outlives_its_version(rig: Rig):
    await until_fronts_have_met(rig)
    rig.script(busy_for_s=1000)
    assert (await rig.ask(chat(), "id"))[0] == 429
    rig.script(busy_for_s=None)
    rig.serve(rig.models[1])
    status, answer = await rig.ask(chat(), "id", front=1)
    assert (status, answer["system_fingerprint"]) == (200, rig.models[1].version)
    assert await rig.ask(chat(), "id") == (200, answer)


async def test_an_id_that_a_retry_runs_stays_bound_when_its_first_attempt_is_refused(rig: Rig, monkeypatch):
    await until_fronts_have_met(rig)
    is_refused, has_retried, void = asyncio.Event(), asyncio.Event(), records.Records.void

    async def void_late(*arguments):
        is_refused.set()
        await has_retried.wait()
        await void(*arguments)

    monkeypatch.setattr(records.Records, "void", void_late)
    rig.script(busy_for_s=1000)
    first = asyncio.create_task(rig.ask(chat(), "id"))
    async with asyncio.timeout(PATIENCE_S):
        await is_refused.wait()
    rig.script(busy_for_s=None)
    answer = await rig.ask(chat(), "id", front=1)
    has_retried.set()
    assert (await first)[0] == 429
    await rig.until_answers_kept(1)
    rig.serve(rig.models[1])
    assert await rig.ask(chat(), "id") == answer


async def until_void(rig: Rig) -> None:
    async with asyncio.timeout(PATIENCE_S):
        while msgspec.msgpack.decode((await rig.store.real.scan("request/"))[0][1].value)["version"]:
            await asyncio.sleep(0.01)


async def refuse_as_the_store_goes(rig: Rig, monkeypatch) -> None:
    """The first front never reaches the store again to free the id."""

    async def stay_away(key, binding):
        raise errors.store_away()

    monkeypatch.setattr(unwanted, "WRITE_WAIT_S", PATIENCE_S)
    monkeypatch.setattr(rig.fronts[0]._records, "_void", stay_away)
    rig.script(busy_for_s=1000)
    assert (await rig.ask(chat(), "id"))[0] == 429
    rig.script(busy_for_s=None)


async def test_an_id_that_waits_to_be_freed_outlasts_its_fronts_process(rig: Rig, monkeypatch):
    await refuse_as_the_store_goes(rig, monkeypatch)
    path = rig.roles[0].settings.dir / "unsaved" / "unwanted"
    next_process = asyncio.create_task(Front(rig.roles[0])._records.write_forever())
    try:
        await until_void(rig)
        await until(lambda: not path.exists())
    finally:
        next_process.cancel()
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id", front=1))[0] == 200


async def test_ids_that_wait_to_be_freed_outlast_a_torn_write_and_a_disk_that_fails(tmp_path, monkeypatch):
    monkeypatch.setattr(unwanted, "WRITE_WAIT_S", PATIENCE_S)
    binding = b"binding"
    await Unwanted(tmp_path / "ids").add("first", binding)
    with (tmp_path / "ids").open("ab") as file:
        file.write(b"\ntorn 92a")
    await Unwanted(tmp_path / "ids").add("second", binding)
    assert Unwanted(tmp_path / "ids").oldest(9) == [("first", binding), ("second", binding)]
    diskless = Unwanted(tmp_path / "ids" / "no folder")
    await diskless.add("third", binding)
    await diskless.settle()
    assert diskless.oldest(9) == [("third", binding)]


async def test_a_slow_disk_holds_up_no_deadline_that_comes_while_an_id_is_bound(rig: Rig, monkeypatch):
    await until_fronts_have_met(rig)
    may_go, was_quick, make_folder = threading.Event(), [], unwanted.make_folder

    def make_slowly(folder):
        was_quick.append(may_go.wait(PATIENCE_S))
        make_folder(folder)

    async def never(key, value):
        await asyncio.Event().wait()

    monkeypatch.setattr(unwanted, "make_folder", make_slowly)
    monkeypatch.setattr(rig.store, "put_if_absent", never)
    status, _ = await rig.ask(chat(), "id", X_Deadline_Seconds="3")
    may_go.set()
    await until(lambda: was_quick)
    assert status == 504 and was_quick == [True]


@pytest.mark.parametrize("how", ["bind", "hang up", "void"])
async def test_an_id_that_no_engine_got_is_freed_once_the_store_is_back(rig: Rig, monkeypatch, how):
    """The store has the binding. Then the write's reply fails or never comes, or the next call fails."""
    put, has_written = rig.store.real.put_if_absent, asyncio.Event()

    async def put_and_go_away(key, value):
        record = await put(key, value)
        if key.startswith("request/"):
            rig.store.away = True
            has_written.set()
            if how == "hang up":
                await asyncio.Event().wait()
            if how == "bind":
                raise records.StoreAway
        return record

    rig.script(busy_for_s=1000)
    with monkeypatch.context() as outage:
        outage.setattr(rig.store.real, "put_if_absent", put_and_go_away)
        first = asyncio.create_task(rig.ask(chat(), "id"))
        await asyncio.wait_for(has_written.wait(), PATIENCE_S)
        if how == "hang up":
            first.cancel()
        else:
            assert (await first)[0] == (503 if how == "bind" else 429)
        await rig.until_metric("open_requests", 0)
    rig.store.away = False
    await until_void(rig)
    rig.script(busy_for_s=None)
    assert (await rig.ask(chat("other words"), "id", front=1))[0] == 200


@pytest.mark.parametrize("was_freed_before", [False, True])
async def test_a_bindings_write_that_arrives_after_its_id_was_freed_binds_nothing(
    rig: Rig, monkeypatch, was_freed_before
):
    """The kernel goes on sending what a closed connection had been given."""
    if was_freed_before:
        rig.script(busy_for_s=1000)
        assert (await rig.ask(chat(), "id"))[0] == 429
        rig.script(busy_for_s=None)
    name, under_way = "cas" if was_freed_before else "put_if_absent", []
    write = getattr(rig.store.real, name)

    async def delay(key, *more):
        if not key.startswith("request/"):
            return await write(key, *more)
        under_way.append((key, *more))
        raise records.StoreAway

    with monkeypatch.context() as cut:
        cut.setattr(rig.store.real, name, delay)
        assert (await rig.ask(chat(), "id"))[1]["error"]["code"] == "store_away"
    await until(lambda: not (rig.roles[0].settings.dir / "unsaved" / "unwanted").exists())
    await write(*under_way[0])
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id"))[0] == 200


async def test_a_retry_whose_id_is_freed_under_it_binds_it_anew(rig: Rig, monkeypatch):
    confirm = records.Records.confirm

    async def confirm_too_late(self, key, binding):
        await self.void(key, binding)
        return await confirm(self, key, binding)

    rig.script(busy_for_s=1000)
    with monkeypatch.context() as slow:
        slow.setattr(records.Records, "void", lambda *arguments: asyncio.sleep(0))
        assert (await rig.ask(chat(), "id"))[0] == 429
    rig.script(busy_for_s=None)
    monkeypatch.setattr(records.Records, "confirm", confirm_too_late)
    assert (await rig.ask(chat(), "id", front=1))[0] == 200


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
