"""An id is bound after an engine has taken its chat, and before anything is shown."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from shoal.front.engines.links import RemoteEngine
from shoal.front.ids import records
from shoal.front.ids.records import IdempotencyRecord, Records
from shoal.front.requests import replies
from shoal.store.base import StoreAway, update
from shoal.text.body import Defaults
from shoal.wire.chat_messages import Start
from tests.front.ids.test_request_ids import essence
from tests.front.scripted import Rig, chat, events, until

ECHO = {"prompt": "hello", "echo": True, "stream": True}


class HeldStarts:
    """No engine hears of a chat until they are let go."""

    def __init__(self, rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
        self._rig, self._send = rig, RemoteEngine.send
        self._held: list[tuple[RemoteEngine, Start]] | None = []

        def send(engine: RemoteEngine, message) -> None:
            if isinstance(message, Start) and self._held is not None:
                self._held.append((engine, message))
            else:
                self._send(engine, message)

        monkeypatch.setattr(RemoteEngine, "send", send)
        monkeypatch.setattr(replies, "ENGINE_ANSWER_S", 0.0)

    async def until_reply_waits(self) -> None:
        await until(lambda: any(each.has_begun for each in self._rig.fronts[0]._completions.open))

    def let_go(self) -> None:
        held, self._held = self._held, None
        for engine, start in held or ():
            self._send(engine, start)

    def refuse(self) -> None:
        self._rig.script(busy_for_s=1e6)
        self.let_go()


@pytest.fixture
def starts(rig: Rig, monkeypatch) -> HeldStarts:
    return HeldStarts(rig, monkeypatch)


async def only_error(rig: Rig, body: dict) -> dict:
    async with await rig.post(body, "id") as response:
        if response.status != 200:
            return (await response.json())["error"]
        [event] = [event async for event in events(response)]
        return event["error"]


async def assert_free(rig: Rig, starts: HeldStarts) -> None:
    await rig.until_metric("open_requests", 0)
    assert not await rig.store.real.scan(records.PREFIX)
    starts.let_go()
    rig.script(busy_for_s=None)
    rig.serve(rig.models[1])
    assert (await rig.ask(chat("other words"), "id", front=1))[0] == 200


@pytest.mark.parametrize("body", [chat(), chat(stream=True), chat(stream=True, n=2), ECHO])
@pytest.mark.parametrize(("ending", "status"), [("refusal", 429), ("stop", 503), ("deadline", 504)])
async def test_an_attempt_that_no_engine_took_shows_and_binds_nothing(rig: Rig, starts, body, ending, status):
    asking = asyncio.create_task(only_error(rig, body))
    await starts.until_reply_waits()
    [waiting] = rig.fronts[0]._completions.open
    endings = {
        "refusal": starts.refuse,
        "stop": rig.fronts[0]._completions.end_all,
        "deadline": lambda: waiting.end(waiting._overdue()),
    }
    rig.store.away = True  # A refusal needs no store.
    endings[ending]()
    assert (await asking)["status"] == status
    rig.store.away = False
    await assert_free(rig, starts)


@pytest.mark.parametrize("stream", [False, True])
async def test_nor_does_one_whose_client_left(rig: Rig, starts, stream):
    asking = asyncio.create_task(only_error(rig, chat(stream=stream)))
    await starts.until_reply_waits()
    asking.cancel()
    await assert_free(rig, starts)


async def test_a_stream_that_opened_before_an_engine_took_it_is_bound_all_the_same(rig: Rig, starts):
    async with await rig.post(chat(stream=True), "id") as response:
        starts.let_go()
        await anext(events(response))
        assert await rig.store.real.scan(records.PREFIX)
    assert (await rig.ask(chat("other words"), "id"))[0] == 409


async def test_attempts_that_overlap_and_are_all_refused_leave_the_id_free(rig: Rig, starts):
    asking = asyncio.gather(*(rig.ask(chat(), "id", front=index % 2) for index in range(40)))
    await rig.until_metric("open_requests", 20)
    starts.refuse()
    assert {status for status, _ in await asking} == {429}
    await assert_free(rig, starts)


async def test_a_refused_retry_leaves_the_id_of_a_reply_that_has_begun_bound(rig: Rig, monkeypatch):
    monkeypatch.setattr(rig.fronts[0]._checkpoints, "write", lambda: asyncio.sleep(0, 0))  # Or it would wait.
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await rig.next_stream()
        rig.script(busy_for_s=1e6)
        assert (await rig.ask(chat(), "id", front=1))[0] == 429
    assert (await rig.ask(chat("other words"), "id"))[0] == 409


@pytest.mark.parametrize("body", [chat(), chat(stream=True), ECHO])
async def test_tokens_that_came_are_not_shown_if_the_store_takes_no_id_record(rig: Rig, monkeypatch, body):
    async def refuse(key, value):
        raise StoreAway

    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 1.0)
    monkeypatch.setattr(rig.store.real, "put_if_absent", refuse)
    rig.script(automatic=False)
    asking = asyncio.create_task(only_error(rig, body))
    (stream := await rig.next_stream()).send(3)
    assert (await asking)["code"] == "store_away"
    await until(lambda: stream.stopped)


def hold(monkeypatch, ids: Records, call: str) -> tuple[asyncio.Event, asyncio.Event]:
    has_come, may_go, real = asyncio.Event(), asyncio.Event(), getattr(ids, call)

    async def held(*arguments):
        has_come.set()
        await may_go.wait()
        return await real(*arguments)

    monkeypatch.setattr(ids, call, held)
    return has_come, may_go


@pytest.mark.parametrize("is_stored", [False, True])
async def test_of_two_fronts_that_race_across_a_publish_the_loser_shows_the_winners_answer(
    rig: Rig, monkeypatch, is_stored
):
    old, new = rig.models
    has_come, may_go = hold(monkeypatch, rig.fronts[0]._records, "bind")
    losing = asyncio.create_task(rig.ask(chat(), "id"))
    await until(lambda: has_come.is_set() and rig.roles[0].read_metrics()["streamed_tokens_total"] == 6)
    rig.serve(new, old)
    _, won = await rig.ask(chat(), "id", front=1)
    if not is_stored:
        await rig.store.real.delete((await rig.store.real.scan("answer/"))[0][0])
    may_go.set()
    assert essence((await losing)[1]) == essence(won) and won["system_fingerprint"] == new.version


async def test_a_loser_with_other_content_gets_409_and_its_chat_stops(rig: Rig, monkeypatch):
    has_come, may_go = hold(monkeypatch, rig.fronts[0]._records, "bind")
    rig.script(automatic=False)
    losing = asyncio.create_task(only_error(rig, chat("other words", stream=True)))
    stream = await rig.next_stream()
    await until(has_come.is_set)
    rig.script(automatic=True)
    assert (await rig.ask(chat(), "id", front=1))[0] == 200
    may_go.set()
    assert (await losing)["status"] == 409
    await until(lambda: stream.stopped)


async def change_id_record(rig: Rig, **changes) -> IdempotencyRecord:
    [(key, record)] = await rig.store.real.scan(records.PREFIX)
    changed = replace(msgspec.msgpack.decode(record.value, type=IdempotencyRecord), **changes)
    await update(rig.store.real, key, lambda _: msgspec.msgpack.encode(changed))
    return changed


async def test_an_id_that_0_2_1_freed_is_bound_anew(rig: Rig):
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await change_id_record(rig, version="")
    rig.script(automatic=True)
    rig.serve(*reversed(rig.models))
    assert (await rig.ask(chat("other words"), "id"))[1]["system_fingerprint"] == rig.models[1].version
    assert (await change_id_record(rig)).version == rig.models[1].version


async def test_an_id_record_that_0_3_1_masked_keeps_its_answer(rig: Rig):
    first = await rig.ask(chat(), "id")
    real = msgspec.msgpack.encode(await change_id_record(rig))
    await change_id_record(rig, content=b"decoy", defaults=Defaults(revision=-1), read_as=3, masked=real)
    assert (await rig.ask(chat("other words"), "id"))[0] == 409
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    assert first[0] == 200 and await rig.ask(chat(), "id", front=1) == first
