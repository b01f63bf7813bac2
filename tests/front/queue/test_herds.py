"""A front takes a herd a few at a time, refuses what it can't take, and blames nobody else for its queues."""

import asyncio
import contextlib
import json
import time
from collections import Counter

import pytest

from shoal.front import http
from shoal.front.accounts.keys import Accounts
from shoal.front.ids import records
from shoal.front.queue import deadlines, wait_queue
from shoal.front.requests import completions
from shoal.front.requests.exchange import Exchange
from shoal.ingress import port as public_port
from shoal.store.base import Record, StoreAway
from tests.front.queue.test_silent_line import move_line, stop_line
from tests.front.requests.test_deadlines import connect, receive
from tests.front.scripted import Rig, chat, until
from tests.turns import counting_turns

BODY = json.dumps(chat()).encode()
HEAD = b"POST /v1/chat/completions HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n" % len(BODY)


class SlowBinds:
    """Ids are bound one at a time, as the test allows. No disk takes part."""

    def __init__(self, rig: Rig, each_s: float = 0.0) -> None:
        self.may_go, self.asked = asyncio.Event(), 0
        self._each_s, self._one = each_s, asyncio.Lock()
        self._peek_on_disk = rig.store.peek
        rig.store.put_if_absent, rig.store.peek = self._put, self._peek

    async def _peek(self, key):
        return None if key.startswith("request/") else await self._peek_on_disk(key)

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
    assert turns.most <= wait_queue.STARTS_A_TURN


@pytest.mark.parametrize(("count", "each_s"), [(100, 0.03), (300, 0.01), (30, 0.1)])
async def test_a_queue_that_moves_is_not_the_stores_absence(rig: Rig, monkeypatch, count, each_s):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 1.0)
    SlowBinds(rig, each_s).may_go.set()
    assert await codes(rig.ask(chat(), f"id-{number}") for number in range(count)) == {"ok": count}


async def test_a_store_that_fails_a_call_is_away_though_it_answers_others(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.3)

    async def fail(key, value):
        raise StoreAway("the disk is full")

    rig.store.put_if_absent = fail
    assert await codes([rig.ask(chat(), "id", X_Deadline_Seconds="30")]) == {"store_away": 1}


async def test_a_fronts_own_pause_is_not_the_stores_absence(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 1.0)
    binds, reply = SlowBinds(rig, 0.01), asyncio.create_task(rig.ask(chat(), "id"))
    await until(lambda: binds.asked)
    time.sleep(1.2)
    binds.may_go.set()
    assert await codes([reply]) == {"ok": 1}


async def test_nor_are_its_long_turns_since_one_call_can_need_many(monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.1)

    async def answer_in_many_turns():
        for _ in range(25):
            time.sleep(0.1)
            await asyncio.sleep(0)
        return "answer"

    assert await records.patiently(answer_in_many_turns) == "answer"


async def test_a_crowd_at_the_port_does_not_hide_that_the_store_is_away(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.3)
    SlowBinds(rig)
    crowd_port(rig, reply := asyncio.create_task(rig.ask(chat(), "id")))
    assert await codes([reply]) == {"store_away": 1}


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
    stop_line(rig)
    monkeypatch.setattr(wait_queue, "HERD", 0)
    binds = SlowBinds(rig)
    assert await codes([rig.ask(chat(), "id", X_Deadline_Seconds="6")]) == {"overloaded": 1}
    assert not binds.asked


async def test_a_herd_hears_that_a_silent_store_is_away(rig: Rig, monkeypatch):
    monkeypatch.setattr(records, "STORE_TIMEOUT_S", 0.5)
    SlowBinds(rig)
    assert await codes(rig.ask(chat(), f"id-{number}") for number in range(100)) == {"store_away": 100}


async def test_a_reply_that_has_begun_holds_no_slot(rig: Rig, monkeypatch):
    monkeypatch.setattr(wait_queue, "SLOT_S", 1000)
    rig.script(automatic=False)
    replies = [asyncio.create_task(rig.ask(chat())) for _ in range(wait_queue.SLOTS + 1)]
    for stream in [await rig.next_stream() for _ in replies]:
        stream.send()
    assert await codes(replies) == {"ok": len(replies)}


async def test_those_in_line_take_no_moment_from_those_that_run(rig: Rig, monkeypatch):
    monkeypatch.setattr(deadlines, "SPAN_S", 1e9)
    monkeypatch.setattr(deadlines, "ENDS_A_SPAN", 4)
    stop_line(rig)
    replies = [asyncio.create_task(rig.ask(chat())) for _ in range(10)]
    await until(lambda: rig.roles[0].read_metrics()["open_requests"] == 10 or any(r.done() for r in replies))
    assert not any(reply.done() for reply in replies)
    monkeypatch.setattr(deadlines, "ENDS_A_SPAN", 20)
    move_line(rig)
    assert await codes(replies) == {"ok": 10}


async def test_a_front_refuses_a_deadline_that_it_has_no_moment_for(rig: Rig, monkeypatch):
    monkeypatch.setattr(deadlines, "ENDS_A_SPAN", 0)
    assert await codes([rig.ask(chat())]) == {"overloaded": 1}


async def test_a_deadline_names_the_body_or_the_start_that_it_waited_for(rig: Rig):
    SlowBinds(rig)
    head = HEAD.replace(b"Host:", b"X-Deadline-Seconds: 2\r\nIdempotency-Key: id\r\nHost:")
    with await connect(rig, "unaccepted") as cut, await connect(rig, "unaccepted") as whole:
        cut.sendall(head + BODY[:1])
        whole.sendall(head + BODY)
        assert b"while its body was arriving" in await receive(cut)
        assert b"to bind its id" in await receive(whole)


def crowd_port(rig: Rig, until_done: asyncio.Future) -> None:
    def come_again():
        if not until_done.done():
            rig.fronts[0]._port._handshakes.let(come_again, object())

    for _ in range(2 * public_port.HANDSHAKES_A_TURN):
        come_again()


@pytest.mark.parametrize("is_crowded", [False, True])
async def test_a_deadline_that_ends_in_a_keys_look_up_names_it(rig: Rig, monkeypatch, is_crowded):
    monkeypatch.setattr(Accounts, "authenticate", lambda accounts, key: asyncio.Event().wait())
    reply = asyncio.create_task(rig.ask(chat(), X_Deadline_Seconds="0.5"))
    if is_crowded:
        crowd_port(rig, reply)
    status, body = await reply
    assert status == 503 and "API key could not be looked up" in body["error"]["message"]


async def test_a_few_requests_that_wait_for_a_slow_store_are_no_herd(rig: Rig, monkeypatch):
    stop_line(rig)
    replies = await asyncio.gather(*(rig.ask(chat(), X_Deadline_Seconds="2") for _ in range(15)))
    assert {(status, body["error"]["message"]) for status, body in replies} == {
        (504, "The request's deadline of 2 s passed in this coordinator's line.")
    }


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


async def test_a_herds_deadlines_pass_over_many_turns_and_anothers_at_once(rig: Rig, monkeypatch):
    SlowBinds(rig)
    failed_in, fail = {}, Exchange.fail

    def noted_fail(exchange, error):
        failed_in[exchange.given_id] = turns.number
        return fail(exchange, error)

    monkeypatch.setattr(Exchange, "fail", noted_fail)
    asking = [rig.ask(chat(), f"id-{number}") for number in range(120)]
    replies = asyncio.create_task(codes([*asking, rig.ask(chat(), "other", Authorization="Bearer other")]))
    await until(lambda: rig.roles[0].read_metrics()["open_requests"] == 121)
    with counting_turns() as turns:
        for exchange in sorted(rig.fronts[0]._completions.open, key=lambda each: each.given_id):
            exchange.end(exchange._overdue())
        assert await replies == {"deadline": 121}
    assert failed_in["other"] == 1
    assert max(Counter(failed_in.values()).values()) <= wait_queue.ENDINGS_A_TURN
