"""A front takes a herd a few at a time, refuses what it can't take, and blames nobody else for its queues."""

import asyncio
import contextlib
import itertools
import json
import time
from collections import Counter
from types import SimpleNamespace

import pytest

from shoal import patience
from shoal.cluster import public_port
from shoal.cluster.crowded_time import crowded_time
from shoal.front import http
from shoal.front.accounts.keys import Accounts
from shoal.front.errors import ApiError
from shoal.front.ids import records
from shoal.front.queue import endings, intake, store_queue
from shoal.front.requests import completions
from shoal.store.base import Record, StoreAway
from tests.front.requests.test_deadlines import connect, receive
from tests.front.scripted import PATIENCE_S, Rig, chat, until
from tests.turns import counting_turns

BODY = json.dumps(chat()).encode()
HEAD = b"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(BODY)


class SlowBinds:
    """Ids are bound one at a time, as the test allows. No disk takes part."""

    def __init__(self, rig: Rig, each_s: float = 0.0) -> None:
        self.may_go, self.asked = asyncio.Event(), 0
        self._each_s, self._one = each_s, asyncio.Lock()
        rig.store.put_if_absent = self._put

    async def _put(self, key, value):
        if key.startswith("request/"):
            self.asked += 1
            await self.may_go.wait()
            async with self._one:
                await asyncio.sleep(self._each_s)
        return Record(value, 1)


async def codes(replies):
    return Counter(body.get("error", {}).get("code", "ok") for _, body in await asyncio.gather(*replies))


async def test_a_herd_is_taken_over_many_turns_and_all_of_it_is_served(rig: Rig, monkeypatch):
    SlowBinds(rig).may_go.set()
    with counting_turns() as turns, contextlib.ExitStack() as stack:
        monkeypatch.setattr(completions, "parse_request", turns.noting(completions.parse_request))
        herd = [stack.enter_context(await connect(rig, "unaccepted")) for _ in range(200)]
        for connection in herd:
            connection.sendall(HEAD + BODY)
        assert {(await receive(connection))[:12] for connection in herd} == {b"HTTP/1.1 200"}
    assert turns.most <= 2 * intake.A_TURN


async def test_a_queue_that_moves_is_not_the_stores_absence(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 1.0)
    SlowBinds(rig, 0.03).may_go.set()
    assert await codes(rig.ask(chat()) for _ in range(100)) == {"ok": 100}


async def test_a_store_that_fails_a_call_is_away_though_it_answers_others(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.3)

    async def fail(key, value):
        store_queue.store_queue().served += 1
        raise StoreAway("the disk is full")

    rig.store.put_if_absent = fail
    assert await codes([rig.ask(chat(), X_Deadline_Seconds="30")]) == {"store_away": 1}


async def test_a_fronts_own_pause_is_not_the_stores_absence(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 1.0)
    binds, reply = SlowBinds(rig, 0.01), asyncio.create_task(rig.ask(chat()))
    await until(lambda: binds.asked)
    time.sleep(1.2)
    binds.may_go.set()
    assert await codes([reply]) == {"ok": 1}


@pytest.mark.parametrize("gate", ["_visits", "_handshakes"])
async def test_nor_is_the_time_in_which_its_port_is_behind(rig: Rig, monkeypatch, gate):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.05)
    port, until_s = rig.fronts[-1]._port, time.monotonic() + 0.5

    def come_again():
        if not call.done():
            getattr(port, gate).let(come_again)

    async def time_out_and_then_answer():
        if time.monotonic() < until_s:
            raise StoreAway("no answer in time")
        return "answer"

    call = asyncio.create_task(records.patiently(time_out_and_then_answer))
    for _ in range(public_port.HANDSHAKES_A_TURN + 1):
        come_again()
    assert port.is_crowded and await call == "answer"


@pytest.mark.parametrize("gate", ["_visits", "_handshakes"])
async def test_a_brief_crowd_in_every_step_does_not_hide_that_the_store_is_away(rig: Rig, monkeypatch, gate):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 1.0)
    turnstile = getattr(rig.fronts[-1]._port, gate)
    call = asyncio.create_task(records.patiently(asyncio.Event().wait))
    for _ in range(200):
        await asyncio.gather(*(turnstile.wait() for _ in range(turnstile._a_turn)))
        await asyncio.wait([call], timeout=records.STORE_PATIENCE_S / patience.STEPS / 2)
    assert call.done()
    with pytest.raises(ApiError, match="store"):
        await call


@pytest.mark.parametrize(("crowded_s", "steps"), [(0, 10), (0.25, 14), (0.5, 20), (0.75, 40)])
async def test_a_crowd_excuses_only_its_share_of_each_step(monkeypatch, crowded_s, steps):
    """Each step seems to take a second."""
    clock, looks = itertools.count(), itertools.count()
    monkeypatch.setattr(patience, "time", SimpleNamespace(monotonic=clock.__next__))
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.05)
    monkeypatch.setattr(crowded_time(), "total_s", lambda: crowded_s * next(looks))
    with pytest.raises(ApiError, match="store"):
        await asyncio.wait_for(records.patiently(asyncio.Event().wait), PATIENCE_S)
    assert next(looks) == 1 + steps


async def test_nor_is_the_time_in_which_a_herd_leaves_its_line(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.05)
    line = rig.fronts[-1]._intake

    async def enter():
        await line.enter("herd", 1, 1000)
        time.sleep(0.002)

    herd = [asyncio.create_task(enter()) for _ in range(400)]
    assert await records.patiently(lambda: asyncio.wait(herd))


async def test_a_fronts_own_pause_is_not_a_slow_body(rig: Rig, monkeypatch):
    monkeypatch.setattr(http, "BODY_TIMEOUT_S", 1.0)
    with await connect(rig, "unaccepted") as connection:
        connection.sendall(HEAD)
        await until(lambda: rig.roles[0].read_metrics()["open_requests"])
        connection.sendall(BODY[:1])
        time.sleep(1.2)
        await asyncio.sleep(0.01)
        connection.sendall(BODY[1:])
        assert (await receive(connection)).startswith(b"HTTP/1.1 200")


async def test_what_could_not_be_bound_in_time_is_refused_and_never_reaches_the_store(rig: Rig, monkeypatch):
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    monkeypatch.setattr(intake, "HERD", 1)
    binds = SlowBinds(rig)
    assert await codes([rig.ask(chat(), X_Deadline_Seconds="6")]) == {"overloaded": 1}
    assert not binds.asked


async def test_a_request_whose_deadline_comes_while_it_is_in_line_is_told_to_try_again(rig: Rig, monkeypatch):
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    monkeypatch.setattr(intake, "WAIT_SHARE", 100)
    monkeypatch.setattr(intake, "HERD", 1)
    assert await codes([rig.ask(chat(), X_Deadline_Seconds="1")]) == {"overloaded": 1}


async def test_a_herd_hears_that_a_silent_store_is_away(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_PATIENCE_S", 0.5)
    monkeypatch.setattr(store_queue, "FULL_CALLS", 2)
    SlowBinds(rig)
    assert await codes(rig.ask(chat()) for _ in range(50)) == {"store_away": 50}


async def test_the_stores_queue_is_only_as_long_as_its_pace_has_earned(monkeypatch):
    monkeypatch.setattr(store_queue, "SILENT_S", 1000)
    queue, may_go = store_queue.StoreQueue(), asyncio.Event()
    calls = [asyncio.create_task(queue.join(may_go.wait())) for _ in range(store_queue.FEW_CALLS)]
    await asyncio.sleep(0)
    assert queue.is_full
    await queue.join(asyncio.sleep(0))
    assert not queue.is_full
    may_go.set()
    await asyncio.gather(*calls)


@pytest.mark.parametrize("is_crowded", [False, True])
def test_only_a_port_that_is_behind_repeats_a_refusal_and_only_for_its_like(monkeypatch, is_crowded):
    monkeypatch.setattr(intake, "REFUSAL_KEPT_S", 1000)
    line = intake.Intake(lambda: is_crowded)
    line.note_refusal("herd", 5)
    line.refuse_alike("other", 5)
    line.refuse_alike("herd", 60)
    with pytest.raises(ApiError) if is_crowded else contextlib.nullcontext():
        line.refuse_alike("herd", 5)


async def test_another_account_passes_a_herd_in_line():
    line, entered = intake.Intake(lambda: False), []

    async def enter(party):
        await line.enter(party, 1, 1000)
        entered.append(party)

    await asyncio.gather(*map(enter, ["herd"] * 500 + ["other"]))
    assert entered.index("other") <= 2 * intake.A_TURN and len(entered) == 501


async def test_a_request_whose_turn_would_come_too_late_is_refused_without_waiting():
    line = intake.Intake(lambda: False)
    herd = [asyncio.create_task(line.enter("herd", 1, 1000)) for _ in range(5000)]
    await herd[2 * intake.A_TURN]
    with pytest.raises(ApiError, match="More requests have come at once"):
        line.enter("herd", 1, 2).send(None)
    for task in herd:
        task.cancel()


async def test_neither_a_pause_nor_a_crowded_port_passes_for_the_lines_pace(monkeypatch):
    monkeypatch.setattr(intake, "SECOND_LOOK_S", 0.1)
    line = intake.Intake(lambda: True)
    herd = [asyncio.create_task(line.enter("herd", 1, 1000)) for _ in range(2000)]
    await herd[2 * intake.A_TURN]
    time.sleep(0.5)
    await asyncio.gather(line.enter("herd", 1, 8), *herd)


async def test_a_crowded_ports_short_turns_give_the_line_no_more_places(rig: Rig):
    front, passed, entered = rig.fronts[-1], [], []

    async def enter():
        await front._intake.enter("herd", 1, 1e9)
        entered.append(len(passed))

    for _ in range(12 * public_port.HANDSHAKES_A_TURN):
        front._port._handshakes.let(lambda: passed.append(None))
    await asyncio.gather(*(enter() for _ in range(8)))
    assert entered[-1] >= 6 * public_port.HANDSHAKES_A_TURN


async def test_a_second_look_refuses_by_the_lines_real_pace(monkeypatch):
    monkeypatch.setattr(intake, "SECOND_LOOK_S", 0.5)
    line, loop = intake.Intake(lambda: True), asyncio.get_running_loop()

    async def slow_turns():
        while True:
            time.sleep(0.05)
            await asyncio.sleep(0)

    herd = [loop.create_task(line.enter("herd", 1, 1000)) for _ in range(2000)]
    slowing = loop.create_task(slow_turns())
    await herd[2 * intake.A_TURN]
    with pytest.raises(ApiError) as refused:
        await line.enter("herd", 1, 8)
    assert int(refused.value.headers()["Retry-After"]) > 6
    slowing.cancel()
    await asyncio.gather(*herd, return_exceptions=True)


async def test_those_in_line_take_no_moment_from_those_that_run(rig: Rig, monkeypatch):
    monkeypatch.setattr(endings, "SLOT_S", 1e9)
    monkeypatch.setattr(endings, "A_SLOT", 2)
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    replies = [asyncio.create_task(rig.ask(chat())) for _ in range(10)]
    await until(lambda: rig.roles[0].read_metrics()["open_requests"] == 10 or any(r.done() for r in replies))
    assert not any(reply.done() for reply in replies)
    monkeypatch.setattr(endings, "A_SLOT", 10)
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", False)
    assert await codes(replies) == {"ok": 10}


async def test_the_bodies_in_line_are_bounded_for_each_account(monkeypatch):
    monkeypatch.setattr(intake, "MAX_WAITING_BYTES", 100)
    line = intake.Intake(lambda: False)
    parties = ["herd"] * (intake.A_TURN + 6) + ["other"]
    results = await asyncio.gather(
        *(line.enter(party, 10, 1000) for party in parties), return_exceptions=True
    )
    assert [index for index, result in enumerate(results) if result] == [intake.A_TURN + 5]


async def test_deadlines_that_fall_together_are_spread_and_those_past_all_room_are_refused(monkeypatch):
    monkeypatch.setattr(endings, "A_SLOT", 2)
    book, timers, ends_s = endings.Endings(), [], time.monotonic() + 10.25
    call_later = asyncio.get_running_loop().call_later

    def note(delay_s, callback):
        timers.append(time.monotonic() + delay_s - ends_s)
        return call_later(delay_s, callback)

    with contextlib.ExitStack() as stack, monkeypatch.context() as patch:
        patch.setattr(asyncio.get_running_loop(), "call_later", note)
        with pytest.raises(ApiError, match="deadline at one moment"):
            for _ in range(100):
                stack.enter_context(book.booked("herd", ends_s, 1.0, print))
        stack.enter_context(book.booked("other", ends_s, 1.0, print))
    assert 2 * 9 < len(timers) - 1 <= 2 * (9 + 20)
    assert min(timers[: 2 * 9]) >= 0 and timers[-1] >= 0 and min(timers) > -1.1
    assert not book._slots


async def test_one_keys_herd_leaves_room_for_a_burst_of_another(monkeypatch):
    monkeypatch.setattr(endings, "SLOT_S", 1e9)
    book, ends_s = endings.Endings(), time.monotonic() + 1000
    with contextlib.ExitStack() as stack:
        for party in ["herd"] * endings.A_SLOT + ["other"] * (endings.A_SLOT // 2) + ["third"] * 2:
            stack.enter_context(book.booked(party, ends_s, 1.0, print))
        with pytest.raises(ApiError, match="deadline at one moment"):
            stack.enter_context(book.booked("herd", ends_s, 1.0, print))


@pytest.mark.parametrize("others_finish", [False, True])
async def test_a_request_is_ended_early_only_while_others_hold_its_moment(monkeypatch, others_finish):
    monkeypatch.setattr(endings, "A_SLOT", 1)
    monkeypatch.setattr(endings, "EARLIER_SHARE", 1.0)
    book, ended, ends_s = endings.Endings(), [], time.monotonic() + 2
    with contextlib.ExitStack() as others:
        others.enter_context(book.booked("herd", ends_s, 0.0, lambda is_early: None))
        with book.booked("herd", ends_s, 0.0, ended.append):
            if others_finish:
                others.close()
            await until(lambda: ended)
    assert ended == [not others_finish]


async def test_a_front_refuses_a_deadline_that_it_has_no_moment_for(rig: Rig, monkeypatch):
    monkeypatch.setattr(endings, "A_SLOT", 0)
    assert await codes([rig.ask(chat())]) == {"overloaded": 1}


def crowd_port(rig: Rig, until_done: asyncio.Future) -> None:
    def come_again():
        if not until_done.done():
            rig.fronts[0]._port._handshakes.let(come_again)

    for _ in range(2 * public_port.HANDSHAKES_A_TURN):
        come_again()


@pytest.mark.parametrize("is_crowded", [False, True])
async def test_a_deadline_that_ends_in_a_keys_look_up_names_it(rig: Rig, monkeypatch, is_crowded):
    monkeypatch.setattr(Accounts, "authenticate", lambda accounts, key: asyncio.Event().wait())
    reply = asyncio.create_task(rig.ask(chat(), X_Deadline_Seconds="2"))
    if is_crowded:
        crowd_port(rig, reply)
    status, body = await reply
    assert status == 503 and "API key could not be looked up" in body["error"]["message"]


async def test_a_few_requests_that_wait_for_a_slow_store_are_no_herd(rig: Rig, monkeypatch):
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    replies = await asyncio.gather(*(rig.ask(chat(), X_Deadline_Seconds="2") for _ in range(15)))
    assert {(status, body["error"]["message"]) for status, body in replies} == {
        (504, "The request's deadline of 2 s passed in this coordinator's line.")
    }


@pytest.mark.parametrize("left_s", [-1, 0.01])
async def test_a_short_line_refuses_nobody_however_slow_it_is_even_after_a_herd(monkeypatch, left_s):
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", True)
    line = intake.Intake(lambda: True)
    herd = [line.enter("herd", 1, left_s) for _ in range(128)]
    assert {error.status for error in await asyncio.gather(*herd, return_exceptions=True)} == {429}
    few = asyncio.gather(*(line.enter("few", 1, left_s) for _ in range(127)))
    await asyncio.sleep(0.1)
    assert not few.done()
    monkeypatch.setattr(store_queue.StoreQueue, "is_full", False)
    await few


async def test_a_deadline_that_passed_in_a_pause_is_not_blamed_on_those_who_came_meanwhile(rig: Rig):
    with await connect(rig, "unaccepted") as connection:
        connection.sendall(HEAD.replace(b"Host:", b"X-Deadline-Seconds: 0.2\r\nHost:") + BODY)
        time.sleep(0.3)
        crowd_port(rig, reply := asyncio.ensure_future(receive(connection)))
        assert (await reply).startswith(b"HTTP/1.1 504")


async def test_a_deadline_that_mostly_passed_unread_is_not_blamed_on_the_keys_look_up(rig: Rig, monkeypatch):
    monkeypatch.setattr(Accounts, "authenticate", lambda accounts, key: asyncio.Event().wait())
    with await connect(rig, "unaccepted") as connection:
        connection.sendall(HEAD.replace(b"Host:", b"X-Deadline-Seconds: 1\r\nHost:") + BODY)
        time.sleep(0.5)
        assert (await receive(connection)).startswith(b"HTTP/1.1 504")
