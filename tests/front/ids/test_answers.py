"""A client that saw a reply end gets that answer again: at any size, after a kill, under a wrong clock."""

import asyncio
import itertools
import threading
import time

import msgspec
import pytest

from shoal.front.engines import gossip
from shoal.front.ids import answers
from shoal.front.ids.answers import ANSWER_KEPT_S, Answers
from shoal.front.ids.records import IdempotencyRecord
from shoal.front.ids.sealing import Seal
from shoal.front.traffic import Traffic
from shoal.store.base import MAX_VALUE_BYTES
from shoal.text.transcript import ChoiceAnswer
from tests.front.scripted import TIMEOUT_S, Rig, chat, events, until

ID_RECORD, SEAL = IdempotencyRecord(b"content", "version", "toy", 1, 0.0, "engine", None), Seal(bytes(64))
HELLO = [ChoiceAnswer(["hello"], "stop", b"digest", 1, 0)]


@pytest.fixture
def kept(rig: Rig, tmp_path, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", TIMEOUT_S)
    return Answers(rig.store, tmp_path / "unsaved")


def once_stored(reply):
    """A reply that ended before the store had its answer said nothing of cached tokens."""
    usage = reply["usage"]
    assert usage["prompt_tokens_details"] == {}
    details = {"cached_tokens": usage["prompt_tokens"] // 2}
    return 200, reply | {"usage": usage | {"prompt_tokens_details": details}}


async def stored_bytes(rig: Rig) -> int:
    return sum(len(record.value) for _, record in await rig.store.real.scan("answer/"))


@pytest.mark.parametrize("stream", [False, True])
async def test_an_answer_is_in_the_store_before_its_reply_ends(rig: Rig, monkeypatch, stream):
    put, has_written = rig.store.real.put_if_absent, asyncio.Event()

    async def put_late(key, value):
        if not key.startswith("answer/"):
            return await put(key, value)
        await asyncio.sleep(0.2)
        record = await put(key, value)
        has_written.set()
        return record

    monkeypatch.setattr(answers, "WAIT_S", TIMEOUT_S)
    monkeypatch.setattr(rig.store.real, "put_if_absent", put_late)
    async with await rig.post(chat(stream=stream), "id") as response:
        async for event in events(response):
            assert has_written.is_set() or not event["choices"][0]["finish_reason"]
    assert has_written.is_set()


async def test_a_chat_ends_while_the_store_is_away_and_the_next_process_saves_it(rig: Rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    rig.script(automatic=False)
    asking = asyncio.create_task(rig.ask(chat(), "id"))
    stream = await rig.next_stream()
    with monkeypatch.context() as first_process:
        first_process.setattr(Answers, "_write", lambda self, unsaved: asyncio.Event().wait())
        stream.send()
        status, first = await asking
    unsaved_dir = rig.roles[0].settings.dir / "unsaved"
    assert status == 200 and first["choices"][0]["message"]["content"].encode() not in b"".join(
        path.read_bytes() for path in unsaved_dir.iterdir()
    )
    successor = Answers(rig.store, unsaved_dir)
    successor.resume()
    await successor.finish_saving(TIMEOUT_S)
    rig.serve(rig.models[1])
    assert await rig.ask(chat(), "id", front=1) == once_stored(first)
    assert not list(unsaved_dir.iterdir())


async def test_a_reply_ends_once_the_store_has_its_answer_though_this_disk_hangs(rig: Rig, kept, monkeypatch):
    hangs, is_mended, write = threading.Event(), threading.Event(), Answers._write

    def hang(path, data):
        hangs.set()
        is_mended.wait()

    async def write_late(self, unsaved):
        await until(hangs.is_set)
        await write(self, unsaved)

    monkeypatch.setattr(answers, "write_private", hang)
    monkeypatch.setattr(Answers, "_write", write_late)
    try:
        async with asyncio.timeout(TIMEOUT_S):
            await asyncio.gather(*(kept.keep(f"id-{each}", ID_RECORD, SEAL, HELLO, 0) for each in range(40)))
            assert await kept.find("id-0", ID_RECORD, SEAL) == HELLO
            await asyncio.to_thread(time.time)  # Name servers and models' files need those threads.
    finally:
        is_mended.set()
    await kept.finish_saving(TIMEOUT_S)


async def answer_as_its_front_is_lost(rig: Rig, monkeypatch):
    """The first front never reaches the store again, and the second only once the reply has ended."""
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    monkeypatch.setattr(answers, "WAIT_S_PER_BYTE", 0.0)
    monkeypatch.setattr(answers, "SUCCESSOR_WAIT_S", TIMEOUT_S)
    monkeypatch.setattr(gossip, "WINDOW_KEPT_S", 600.0)
    is_back, write = asyncio.Event(), Answers._write

    async def write_later(self, unsaved):
        await (asyncio.Event() if self is rig.fronts[0]._answers else is_back).wait()
        await write(self, unsaved)

    monkeypatch.setattr(Answers, "_write", write_later)
    rig.fronts[1]._gossip.on_handoff = rig.successors[1]
    windows = rig.fronts[0]._gossip._windows
    windows.clear()
    await until(lambda: windows)
    first = await rig.ask(chat(), "id")
    on_second_disk = list((rig.roles[1].settings.dir / "unsaved").glob("*.answer"))
    is_back.set()
    await rig.fronts[1]._answers.finish_saving(TIMEOUT_S)
    rig.serve(rig.models[1])
    return first, on_second_disk


async def test_an_answer_outlives_a_front_that_dies_before_the_store_is_back(rig: Rig, monkeypatch):
    first, on_second_disk = await answer_as_its_front_is_lost(rig, monkeypatch)
    assert await rig.ask(chat(), "id", front=1) == once_stored(first[1])
    assert first[0] == 200 and len(on_second_disk) == 1 and not on_second_disk[0].exists()


async def test_so_does_an_answer_in_parts_which_go_one_at_a_time(rig: Rig, monkeypatch):
    monkeypatch.setattr(answers, "WHOLE_BYTES", 0)
    monkeypatch.setattr(answers, "PART_BYTES", 32)
    handoffs, tell, at_once = rig.fronts[0]._gossip._handoffs, rig.fronts[0]._gossip._tell, set()
    monkeypatch.setattr(rig.fronts[0]._gossip, "_tell", lambda news: (at_once.add(len(handoffs)), tell(news)))
    first, on_second_disk = await answer_as_its_front_is_lost(rig, monkeypatch)
    assert await rig.ask(chat(), "id", front=1) == once_stored(first[1])
    assert len(on_second_disk) > 2 and max(at_once) == 1


async def test_no_successor_gets_the_head_of_an_answer_unless_all_its_parts_are_safe(
    rig: Rig, tmp_path, monkeypatch
):
    """A head without its parts would keep any later attempt's answer out."""
    monkeypatch.setattr(answers, "WHOLE_BYTES", 0)
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    monkeypatch.setattr(Answers, "_write", lambda self, unsaved: asyncio.Event().wait())
    offered = []

    async def hand_off(unsaved, timeout_s):
        offered.append(unsaved)
        return False

    kept = Answers(rig.store, tmp_path / "unsaved", lambda: [hand_off])
    await kept.keep("key", ID_RECORD, SEAL, HELLO, 3600)
    assert len(offered) == 1


async def test_a_successor_stores_no_head_before_its_parts(rig: Rig, tmp_path, monkeypatch):
    monkeypatch.setattr(answers, "WHOLE_BYTES", 0)
    monkeypatch.setattr(answers, "STORE_RETRY_S", 0)
    failures, put, stored = iter(range(100)), rig.store.real.put_if_absent, []

    async def fail_the_part_at_first(key, value):
        if not key.startswith(f"{head}/"):
            return await put(key, value)
        if next(failures, None) is not None:
            raise answers.StoreAway
        stored.append(await rig.store.real.get(head))
        return await put(key, value)

    records = answers._close(head := answers._answer_key("key", ID_RECORD.created_s), SEAL, HELLO, None)
    monkeypatch.setattr(rig.store.real, "put_if_absent", fail_the_part_at_first)
    successor = Answers(rig.store, tmp_path / "unsaved")
    for record in records:
        successor.inherit(msgspec.msgpack.encode([record]), lambda: None)
    await successor.finish_saving(TIMEOUT_S)
    assert stored == [None] and await successor.find("key", ID_RECORD, SEAL) == HELLO


async def test_if_a_successor_falls_silent_the_next_gets_the_whole_answer(rig: Rig, tmp_path, monkeypatch):
    monkeypatch.setattr(answers, "WHOLE_BYTES", 0)
    monkeypatch.setattr(answers, "PART_BYTES", 8)
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    healthy, offers = Answers(rig.store, tmp_path / "healthy"), itertools.count()

    async def to_frozen(unsaved, timeout_s):
        return next(offers) == 0

    async def to_healthy(unsaved, timeout_s):
        healthy.inherit(unsaved, lambda: None)
        return True

    kept = Answers(rig.store, tmp_path / "unsaved", lambda: [to_frozen, to_healthy])
    monkeypatch.setattr(kept, "_write", lambda unsaved: asyncio.Event().wait())
    await kept.keep("key", ID_RECORD, SEAL, HELLO, 3600)
    await healthy.finish_saving(TIMEOUT_S)
    assert await healthy.find("key", ID_RECORD, SEAL) == HELLO


async def test_each_front_is_asked_in_turn_through_its_own_engine(rig: Rig, monkeypatch):
    monkeypatch.setattr(gossip, "WINDOW_KEPT_S", 600.0)
    news, sent = gossip.Gossip("own", rig.fronts[0]._engines), []
    for engine in rig.fronts[0]._engines.reached:
        monkeypatch.setattr(engine, "send", lambda message, engine=engine: sent.append(engine.coordinator))
    monkeypatch.setattr(rig.fronts[0]._gossip, "tick", lambda window, now_s: None)
    for name in "c0", "c1", "c2":
        heard = gossip._News(name, window=Traffic().window())
        news._hear(msgspec.msgpack.encode(heard))
    assert [await successor(b"", 0.0) for successor in news.successors()] == [False] * 3
    assert sent == ["c2", "c1", "c0"]


async def test_a_reply_ends_though_the_other_front_never_confirms(rig: Rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    monkeypatch.setattr(Answers, "_write", lambda self, unsaved: asyncio.Event().wait())
    rig.fronts[1]._gossip.on_handoff = lambda unsaved, confirm: None
    await until(lambda: rig.fronts[0]._gossip.others_windows)
    assert (await rig.ask(chat(), "id"))[0] == 200


async def test_an_answer_is_kept_through_a_long_outage_of_the_store(rig: Rig, kept, monkeypatch):
    failures, put = iter(range(1000)), rig.store.real.put_if_absent

    async def after_an_outage(key, value):
        if next(failures, None) is not None:
            raise answers.StoreAway
        return await put(key, value)

    monkeypatch.setattr(answers, "STORE_RETRY_S", 0)
    monkeypatch.setattr(rig.store.real, "put_if_absent", after_an_outage)
    await kept.keep("key", ID_RECORD, SEAL, HELLO, 0)
    await kept.finish_saving(TIMEOUT_S)
    assert await kept.find("key", ID_RECORD, SEAL) == HELLO


async def test_answers_that_pile_up_refuse_new_requests_and_are_all_kept(rig: Rig, monkeypatch):
    monkeypatch.setattr(answers, "WAIT_S", 0.0)
    monkeypatch.setattr(answers, "MAX_UNSAVED", 1)
    may_write, write = asyncio.Event(), Answers._write

    async def write_later(self, unsaved):
        await may_write.wait()
        await write(self, unsaved)

    monkeypatch.setattr(Answers, "_write", write_later)
    rig.script(automatic=False)
    asking = [asyncio.create_task(rig.ask(chat(), name)) for name in "abc"]
    for stream in [await rig.next_stream() for _ in asking]:
        stream.send()
    assert [status for status, _ in await asyncio.gather(*asking)] == [200] * 3
    assert (await rig.ask(chat()))[1]["error"]["code"] == "store_away"
    may_write.set()
    await rig.until_answers_kept(3)


async def test_an_answer_that_no_record_holds_is_kept_in_parts(rig: Rig, kept):
    large = [ChoiceAnswer([letter * (MAX_VALUE_BYTES // 2)], "stop", b"digest", 1, 0) for letter in "abc"]
    await kept.keep("key", ID_RECORD, SEAL, large, TIMEOUT_S)
    is_same = await kept.find("key", ID_RECORD, SEAL) == large
    assert is_same
    await rig.store.real.delete((await rig.store.real.scan("answer/"))[-1][0])
    assert await kept.find("key", ID_RECORD, SEAL) == []
    await kept.sweep(time.time() + 2 * ANSWER_KEPT_S, 2 * ANSWER_KEPT_S)
    assert not await stored_bytes(rig)


async def test_a_large_answer_has_each_echo_once(rig: Rig, kept):
    echoes = [letter * (1 << 20) for letter in "ab"]
    large = [
        ChoiceAnswer([echo, str(n)], "stop", b"digest", 1, 0, echoed=1) for echo in echoes for n in range(20)
    ]
    await kept.keep("key", ID_RECORD, SEAL, large, TIMEOUT_S)
    is_same = await kept.find("key", ID_RECORD, SEAL) == large
    assert is_same and await stored_bytes(rig) < 3 << 20


@pytest.mark.parametrize("swept_for_days", [0, 5])
async def test_a_wall_clock_alone_deletes_nothing(rig: Rig, kept, swept_for_days):
    """The sweeper's may be ahead, or the writer's behind."""
    await kept.sweep(time.time(), swept_for_days * ANSWER_KEPT_S)
    await kept.keep("key", ID_RECORD, SEAL, HELLO, TIMEOUT_S)
    await kept.sweep(time.time() + 2 * ANSWER_KEPT_S, 60)
    assert await kept.find("key", ID_RECORD, SEAL) == HELLO
    await kept.sweep(time.time() + 2 * ANSWER_KEPT_S, ANSWER_KEPT_S + answers.CLOCK_LAG_S)
    assert await kept.find("key", ID_RECORD, SEAL) == []


async def test_a_response_that_ends_while_the_store_is_away_has_no_half_of_its_tokens_details(rig: Rig):
    """Codex takes a usage without them, but fails on details that lack `cached_tokens`."""
    body = {"input": "hello", "max_output_tokens": 4}
    rig.store.away = True
    async with rig.session.post(f"{rig.urls[0]}/v1/responses", json=body) as response:
        usage = (await response.json())["usage"]
    assert usage["output_tokens"] == 4 and "input_tokens_details" not in usage
