"""Batch work gets what chats leave, and gives the same replies."""

import pytest

from shoal.engine.rules import WARM_S
from shoal.wire.row_messages import Priority, Rows
from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import Reply, toy


def submit(fleet, prompt, max_tokens, **options):
    reply = Reply(prompt, max_tokens, **options)
    reply.is_batch = True
    return fleet.start(reply)


def submit_many(fleet, count, tokens, max_tokens):
    return [submit(fleet, fleet.rng.choices(range(200), k=tokens), max_tokens) for _ in range(count)]


@pytest.mark.parametrize("tokens", [1, 40])
def test_it_is_exact_despite_lies_and_none_of_its_rows_is_urgent(tokens):
    fleet = Fleet(lies=0.1)
    fleet.finish(*submit_many(fleet, 6, tokens, 12))
    assert fleet.metric("rollbacks_total")
    assert {(rows.priority, rows.is_batch) for rows in fleet.asked} == {(Priority.PROMPT, True)}


def test_it_is_reported_apart_from_chats():
    fleet = Fleet()
    submit_many(fleet, 50, 100, 5)
    load = fleet.engine.load()
    assert (load.batch_chats, load.chats, load.waiting, load.backlog_tokens, load.wait_s) == (50, 0, 0, 0, 0)


def test_it_trickles_while_replies_fill_the_fleet_and_then_takes_all():
    fleet = Fleet()
    fleet.health["fullness"] = 0.95
    chats = [ask(fleet, 5, max_tokens=400) for _ in range(8)]
    fleet.run(3)
    fleet.asked.clear()
    batch = submit_many(fleet, 40, 20, 5)
    fleet.run(6)
    sizes = [sum(len(rows.rows) for rows in fleet.asked if rows.is_batch is each) for each in (True, False)]
    assert 0 < sizes[0] < sizes[1] / 8
    for chat in chats:
        chat.stop_on(fleet.engine, fleet.now)
    fleet.run(5)
    assert all(reply.done for reply in batch)


@pytest.mark.parametrize("seed", range(4))
def test_a_chat_takes_its_memory_at_once_and_it_goes_on_afterwards(seed):
    fleet = Fleet(seed, kv_bytes=pages_bytes(4), lies=0.02, promised_tokens=8)
    batch = submit_many(fleet, 6, 10, 50)
    fleet.run_until(lambda: all(reply.tokens for reply in batch[:4]))
    chat = ask(fleet, 118, max_tokens=30)
    fleet.finish(chat)
    assert not chat.waits_s
    fleet.pass_time(WARM_S)
    fleet.finish(*batch)
    assert fleet.metric("kv_promised_bytes") == 0


def test_it_leaves_a_conversation_its_cache_between_turns():
    fleet = Fleet(kv_bytes=pages_bytes(4))
    first = fleet.finish(ask(fleet, 120, max_tokens=4))
    fleet.finish(*submit_many(fleet, 12, 50, 4))
    second = fleet.finish(fleet.start(Reply([*first.prompt, *first.tokens, 9], 2)))
    assert second.cached_tokens >= 120


def test_a_chat_does_not_wait_for_a_prefix_that_batch_work_is_reading():
    fleet = Fleet()
    fleet.rows_a_turn, prompt = 0, fleet.rng.choices(range(200), k=300)
    assert submit(fleet, prompt, 2).cached_tokens == 0
    assert fleet.start(Reply(prompt, 2, seed=2)).cached_tokens == 0


def test_it_goes_on_beside_a_reply_that_stands_still():
    fleet = Fleet()
    chat = ask(fleet, 5, max_tokens=400, model=toy(1))
    fleet.run_until(lambda: len(chat.tokens) > 40)
    while fleet.metric("reply_slowdown") < 3.5:
        fleet.now += 0.05
        fleet.turn()
    fleet.run_until(lambda: any(isinstance(owed, Rows) for owed in fleet.owed.values()))
    fleet.owed.clear()
    fleet.finish(*submit_many(fleet, 3, 20, 5))
