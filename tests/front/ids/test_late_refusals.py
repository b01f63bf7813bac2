"""An id that no engine took is free again, however late its attempt ends, unless text may have been shown."""

import asyncio

import msgspec
import pytest

from shoal.front.engines.links import RemoteEngine
from shoal.front.ids.records import Binding, Records
from shoal.front.requests import exchange
from shoal.front.requests.choice_chats import ChoiceChats
from shoal.wire.chat_messages import Failed, Start
from tests.front.ids.test_request_ids import until_fronts_have_met, until_void
from tests.front.scripted import Rig, chat, events, until

RELEASE_0_2_0 = 1  # Its revision, which is the latest that it runs.


class Doors:
    """No engine hears of a chat until they open."""

    def __init__(self, rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
        self._rig, self._send = rig, RemoteEngine.send
        self._held: list[tuple[RemoteEngine, Start]] = []
        self._is_open = False
        self.withdrawn: list[str] = []

        def send(engine: RemoteEngine, message) -> None:
            if isinstance(message, Start) and not self._is_open:
                self._held.append((engine, message))
            else:
                self._send(engine, message)

        async def void_later(records: Records, key: str, claim, void_later=Records.void_later) -> None:
            self.withdrawn.append(key)
            await void_later(records, key, claim)

        monkeypatch.setattr(RemoteEngine, "send", send)
        monkeypatch.setattr(Records, "void_later", void_later)
        monkeypatch.setattr(exchange, "ENGINE_ANSWER_S", 0.0)

    async def until_reply_waits(self) -> None:
        await until(lambda: any(each.running for each in self._rig.fronts[0]._completions.open))

    async def until_reply_ends(self) -> None:
        await until(lambda: not self._rig.fronts[0]._completions.open)

    def open(self) -> None:
        self._is_open = True
        for engine, start in self._held:
            self._send(engine, start)

    def refuse(self) -> None:
        self._rig.script(busy_for_s=1e6)
        self.open()


@pytest.fixture
async def doors(rig: Rig, monkeypatch) -> Doors:
    await until_fronts_have_met(rig)
    return Doors(rig, monkeypatch)


async def last_status(rig: Rig, body: dict, **headers: str) -> int:
    async with await rig.post(body, "id", **headers) as response:
        if response.status != 200:
            return response.status
        return [event async for event in events(response)][-1]["error"]["status"]


async def assert_free(rig: Rig, doors: Doors) -> None:
    await until_void(rig)
    doors.open()
    rig.script(busy_for_s=None, automatic=True)
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id", front=1))[0] == 200


async def assert_bound(rig: Rig, doors: Doors) -> None:
    await doors.until_reply_ends()
    assert not doors.withdrawn
    assert (await rig.ask(chat("other words"), "id"))[0] == 409


@pytest.mark.parametrize("stream", [False, True])
@pytest.mark.parametrize(("ending", "status"), [("refusal", 429), ("stop", 503), ("deadline", 504)])
async def test_an_id_that_no_engine_took_is_free_after_a_late_error(rig: Rig, doors, stream, ending, status):
    asking = asyncio.create_task(last_status(rig, chat(stream=stream)))
    await doors.until_reply_waits()
    [waiting] = rig.fronts[0]._completions.open
    endings = {
        "refusal": doors.refuse,
        "stop": rig.fronts[0]._completions.end_all,
        "deadline": lambda: waiting.end(waiting._overdue()),
    }
    endings[ending]()
    assert await asking == status
    await assert_free(rig, doors)


async def test_so_is_one_whose_client_left_before_it_heard_anything(rig: Rig, doors):
    asking = asyncio.create_task(rig.ask(chat(), "id"))
    await doors.until_reply_waits()
    asking.cancel()
    await assert_free(rig, doors)


async def test_a_client_that_left_an_open_stream_keeps_its_id(rig: Rig, doors):
    async with await rig.post(chat(stream=True), "id"):
        await doors.until_reply_waits()
    await assert_bound(rig, doors)


async def test_an_id_whose_echo_was_shown_stays_bound(rig: Rig, doors):
    asking = asyncio.create_task(last_status(rig, {"prompt": "hello", "echo": True, "stream": True}))
    await doors.until_reply_waits()
    doors.refuse()
    assert await asking == 429
    await assert_bound(rig, doors)


@pytest.mark.parametrize("tokens", [0, 1, None])
async def test_an_id_stays_bound_if_an_engine_took_only_its_second_choice(rig: Rig, doors, tokens):
    asking = asyncio.create_task(last_status(rig, chat(stream=True, n=2)))
    await until(lambda: len(doors._held) == 2)
    rig.script(automatic=False)
    doors._send(*doors._held.pop())
    (await rig.next_stream()).send(tokens)
    [waiting] = rig.fronts[0]._completions.open
    await until(lambda: len(waiting.running) == 1 or waiting.running[1].answered.is_set())
    engine, start = doors._held.pop()
    engine._listeners[start.stream].on_failed(Failed(start.stream, "grammar"))
    assert await asking == 400
    await assert_bound(rig, doors)


@pytest.mark.parametrize("older", ["away", "serving"])
async def test_an_id_that_an_older_front_could_run_is_never_freed(rig: Rig, doors, monkeypatch, older):
    """It would leave no trace, and may be upgraded or away again by the time that the id is freed."""
    front = rig.fronts[0]
    with monkeypatch.context() as then:
        then.setattr(front._completions._admission, "_fronts_are_alike", lambda: older == "away")
        asking = asyncio.create_task(last_status(rig, chat()))
        await doors.until_reply_waits()
    [(key, record)] = await rig.store.real.scan("request/")
    binding = msgspec.msgpack.decode(record.value, type=Binding)
    doors.refuse()
    assert await asking == 429
    assert bool(doors.withdrawn) == (older == "away") == (binding.defaults.revision > RELEASE_0_2_0)
    await front._records.void(
        key.removeprefix("request/"), binding
    )  # As from the list of an earlier process.
    assert (await front._records.binding(key.removeprefix("request/")) is None) == (older == "away")


def test_no_choice_begins_once_its_attempt_has_ended():
    chats = ChoiceChats(2, lambda index: pytest.fail("it was made"))
    chats.close_all()
    with pytest.raises(asyncio.CancelledError):
        chats.open(1)
