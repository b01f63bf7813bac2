"""Long prompts and batch work get their shares also where the engine's own trunk or memory is the limit."""

import math

import pytest

from shoal.engine.rules import WARM_S
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.wire.chat_messages import Load
from shoal.wire.row_messages import Priority
from tests.engine.fleet import Fleet
from tests.engine.hosting import Link, commit
from tests.engine.test_admission import LONG, ask
from tests.engine.test_batch_work import submit_many
from tests.engine.test_memory import pages_bytes


class SlowTrunk(Fleet):
    """It computes one pass of a prompt a turn, while its devices could do far more."""

    def __init__(self, **rules):
        super().__init__(short_prompt_tokens=100, prefill_budget_s=1e-9, **rules)

    def _compute(self):
        for is_urgent in True, False:
            if batch := self.engine.schedule(is_urgent, self.now):
                commit(self.engine, batch, self.now)
        self.engine.release(self.now)


def short_tokens_beside(fleet, reply, most):
    shorts = []
    while not reply.done and 90 * len(shorts) < most:
        if sum(not short.done for short in shorts) < 20:
            shorts.append(ask(fleet, 90, account="bob"))
        else:
            fleet.turn()
    return 90 * sum(short.done for short in shorts)


def test_short_prompts_that_fill_the_trunk_leave_a_long_one_its_share():
    """That is a quarter of their work. Its tokens attend to more, so each is two or three times theirs."""
    fleet = SlowTrunk()
    long = ask(fleet, LONG)
    assert 4 * LONG < short_tokens_beside(fleet, long, 30 * LONG) < 14 * LONG
    long.assert_exact()


def test_they_leave_batch_work_its_share_too():
    fleet = SlowTrunk()
    (line,) = submit_many(fleet, 1, 30, 1)
    assert short_tokens_beside(fleet, line, 300 * 30) < 100 * 30
    line.assert_exact()


def test_an_accounts_many_short_prompts_do_not_queue_at_the_trunk_ahead_of_anothers():
    fleet = SlowTrunk(trunk_backlog_s=0.005)
    fleet.finish(ask(fleet, 30))
    many = [ask(fleet, 30) for _ in range(150)]
    fleet.run(0.5)
    before = sum(reply.done for reply in many)
    fleet.finish(ask(fleet, 30, account="bob"))
    assert sum(reply.done for reply in many) < before + 30


@pytest.mark.parametrize("max_tokens", [1, 20])
def test_batch_work_goes_on_while_recent_conversations_fill_the_cache(max_tokens):
    fleet = Fleet(kv_bytes=pages_bytes(6))
    for _ in range(12):
        fleet.finish(ask(fleet, 40, max_tokens=max_tokens))
    lines = submit_many(fleet, 3, 70, 3)
    while fleet.now < WARM_S / 2 and not all(line.done for line in lines):
        fleet.finish(ask(fleet, 40, max_tokens=max_tokens))
    for line in lines:
        line.assert_exact()


def test_batch_work_goes_on_while_chats_queue_for_memory():
    fleet, chats = Fleet(kv_bytes=pages_bytes(12)), []
    while len(chats) < 30:
        chats.append(ask(fleet, 5, max_tokens=fleet.rng.randint(20, 50)))
    lines = submit_many(fleet, 2, 70, 3)
    while len(chats) < 600 and not all(line.done for line in lines):
        chats += [ask(fleet, 5, max_tokens=fleet.rng.randint(20, 50))] if chats[-20].tokens else []
        fleet.turn()
    for line in lines:
        line.assert_exact()


def test_a_line_that_waits_for_memory_holds_up_no_chat_that_fits():
    fleet = Fleet(kv_bytes=pages_bytes(64))
    longs = [ask(fleet, 1, max_tokens=6 * PAGE_TOKENS - 2) for _ in range(10)]
    (line,) = submit_many(fleet, 1, 4 * PAGE_TOKENS + 1, 1)
    fleet.run_until(lambda: fleet.metric("work_tokens_total") > 2400)  # By then it is owed a pass.
    fleet.finish(ask(fleet, 5))
    assert not any(reply.done for reply in (*longs, line))


def test_chats_that_would_always_fill_the_memory_pass_it_only_for_a_while():
    fleet = Fleet(kv_bytes=pages_bytes(16))
    chats = [ask(fleet, 1, max_tokens=20 + at) for at in range(20)]
    (line,) = submit_many(fleet, 1, 3 * PAGE_TOKENS + 1, 1)
    while not line.done and len(chats) < 600:
        if sum(not chat.done for chat in chats) < 20:
            chats.append(ask(fleet, 1, max_tokens=fleet.rng.randrange(20, 60)))
        else:
            fleet.turn()
    line.assert_exact()


@pytest.mark.parametrize("pages", [5, 9, 16])
def test_a_large_line_saves_up_its_share_and_then_holds_its_memory_only_as_long_as_a_chat(pages):
    """Replies at another engine earn most of that share, and stop when the line begins."""
    fleet, other, tokens = Fleet(kv_bytes=pages_bytes(16)), Link(None), pages * PAGE_TOKENS - 20
    chats = [ask(fleet, 1, max_tokens=20 + at) for at in range(20)]
    (line,) = submit_many(fleet, 1, tokens, 10)
    began_at = math.inf
    while not line.done and fleet.now < 12:
        if any(rows.is_batch for rows in fleet.asked):
            began_at = min(began_at, fleet.now)
        fleet.engine.handle(other, Load(0, 0, [], replies_per_s=10_000.0 * (fleet.now < began_at)), fleet.now)
        if sum(not chat.done for chat in chats) < 20:
            chats.append(ask(fleet, 1, max_tokens=fleet.rng.randrange(20, 60)))
        assert sum(rows.is_batch and rows.priority is Priority.REPLY for rows in fleet.asked) <= 2
        fleet.asked.clear()
        fleet.turn()
    line.assert_exact()
    assert began_at > 0.9 * tokens / (10_000 / 50) and fleet.now - began_at < 0.2 * (tokens / 32 + 10)
    fleet.finish(*chats)


def test_a_large_line_keeps_chats_out_only_for_the_tokens_that_it_has_saved():
    """It saves 400 of the 704 that it needs, and then runs on a fleet that has become idle."""
    fleet, other = Fleet(kv_bytes=pages_bytes(16)), Link(None)
    chats = [ask(fleet, 1, max_tokens=20 + at) for at in range(20)]
    (line,) = submit_many(fleet, 1, 3 * PAGE_TOKENS, 8 * PAGE_TOKENS)
    while fleet.now < 2:
        fleet.engine.handle(other, Load(0, 0, [], replies_per_s=10_000.0), fleet.now)
        if sum(not chat.done for chat in chats) < 20:
            chats.append(ask(fleet, 1, max_tokens=fleet.rng.randrange(20, 60)))
        fleet.turn()
    fleet.engine.handle(other, Load(0, 0, []), fleet.now)
    fleet.finish(*chats)
    while not line.tokens:
        fleet.turn()
    fleet.finish(ask(fleet, 12 * PAGE_TOKENS, max_tokens=2))
    assert 3 * PAGE_TOKENS + len(line.tokens) < 400 + PAGE_TOKENS
    fleet.finish(line)
