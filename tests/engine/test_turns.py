"""No load keeps an engine's event loop from its keep-alives: each turn's work is bounded."""

import pytest

from shoal.engine.kv.pages import Pages
from shoal.text.sampler import Sampler
from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask, narrow_fleet
from tests.promises.toys import Reply, toy

DOCUMENT_PAGES = 14


def count_calls(monkeypatch, owner, name):
    calls, method = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(name) or method(*arguments))
    return calls


def most_in_a_turn(fleet, calls, replies):
    most = 0
    while not all(reply.done for reply in replies):
        calls.clear()
        fleet.turn()
        most = max(most, len(calls))
    return most


def questions(fleet, count):
    document = fleet.rng.choices(range(200), k=64 * DOCUMENT_PAGES)
    return [fleet.start(Reply([*document, number, 7], 1)) for number in range(count)]


def test_questions_that_await_a_document_take_its_pages_only_once_it_is_read(monkeypatch):
    fleet = narrow_fleet()
    first, *others = questions(fleet, 30)
    reuses = count_calls(monkeypatch, Pages, "reuse")
    fleet.finish(first, *others)
    assert len(reuses) <= 3 * len(others)
    assert min(reply.cached_tokens for reply in others) >= 64 * DOCUMENT_PAGES


def test_those_questions_are_woken_and_let_in_a_few_at_a_time(monkeypatch):
    fleet = narrow_fleet(turn_pages=2 * DOCUMENT_PAGES)
    replies, reuses, most = questions(fleet, 60), count_calls(monkeypatch, Pages, "reuse"), 0
    schedule = fleet.engine.schedule

    def counting(is_urgent, now):
        nonlocal most
        reuses.clear()
        batch = schedule(is_urgent, now)
        most = max(most, len(reuses))
        return batch

    fleet.engine.schedule = counting
    fleet.finish(*replies)
    assert 0 < most <= 4


@pytest.mark.parametrize("seed", range(3))
def test_a_large_batch_is_sampled_over_many_turns_and_stays_exact(seed, monkeypatch):
    fleet = Fleet(seed, lies=0.05, turn_logits=2 * toy().manifest.architecture.vocab)
    replies = [ask(fleet, 3, max_tokens=10) for _ in range(60)]
    fleet.run_until(lambda: any(reply.tokens for reply in replies))
    for reply in replies[40:]:
        reply.stop_on(fleet.engine, fleet.now)
    assert most_in_a_turn(fleet, count_calls(monkeypatch, Sampler, "pick"), replies[:40]) <= 4
    fleet.finish(*replies[:40])
    fleet.run(1)
    trunk = fleet.engine._chats.versions[toy().version].trunk
    assert (trunk.open, trunk.slots.taken, trunk.logits_rows.taken) == ({}, 0, 0)
