"""Memory, prefixes and missing slices concern more than one queue or chat, and admission sees that."""

import pytest

from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask, narrow_fleet, run_out
from tests.engine.test_full_memory import full_fleet, most_passing
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import Reply, toy


@pytest.mark.parametrize("length", [90, 150])
def test_a_reply_that_outgrows_its_memory_is_not_passed_by_another_versions_chats(length):
    reply = Reply([7] * 10, 700, model=toy(1))
    assert most_passing(full_fleet(), reply, [length]) <= 6
    assert reply.waits_s and reply.done


@pytest.mark.parametrize("length", [90, 150])
def test_another_versions_chats_pass_a_prompt_by_four_times_its_need_at_most(length):
    reply = Reply([7] * 700, 20, model=toy(1))
    assert most_passing(full_fleet(), reply, [length], before=6) <= 4 * 720 / length + 12


def test_a_document_counts_once_in_line_even_if_its_first_reader_leaves():
    fleet = narrow_fleet()
    run_out(fleet, [ask(fleet, 300)])
    fleet.rows_a_turn = 0
    first, document = ask(fleet, 300), fleet.rng.choices(range(200), k=640)
    questions = [fleet.start(Reply([*document, at, at], 1)) for at in range(8)]
    assert 640 < fleet.engine.load().backlog_tokens <= 300 + 640 + 8 * 2
    questions.pop(0).stop_on(fleet.engine, fleet.now)
    for _ in range(30):
        fleet.pass_time(0.2)
    assert 640 < fleet.engine.load().backlog_tokens <= 300 + 640 + 7 * 2
    fleet.rows_a_turn = 16
    fleet.finish(first, *questions)


def test_chats_in_line_behind_those_that_lack_a_slice_are_told_of_it():
    fleet = Fleet()
    fleet.silent, fleet.unheld = {0}, {0}
    fleet.pass_time(1)
    replies = [ask(fleet, 150) for _ in range(4)]
    replies.append(fleet.start(Reply([*replies[0].prompt, 5], 1)))
    fleet.run(2)
    assert replies[-1].cached_tokens is None
    assert [reply.waiting_for for reply in replies] == ["layer 0"] * 5
    fleet.silent, fleet.unheld = set(), set()
    fleet.owed |= {rows.bundle: rows for rows in fleet.asked}
    fleet.finish(*replies)


def test_a_turn_whose_kv_was_taken_while_it_waited_is_read_as_a_long_prompt():
    fleet = narrow_fleet(kv_bytes=pages_bytes(14))
    said = fleet.finish(ask(fleet, 700))
    taker = ask(fleet, 860, account="taker")  # It needs every page.
    turn = fleet.start(Reply([*said.prompt, 5, 5], 1))
    fleet.finish(taker)
    fleet.run_until(lambda: turn.cached_tokens is not None)
    assert turn.cached_tokens == 0
    before = fleet.metric("work_tokens_total")
    fleet.finish(ask(fleet, 30, account="other"))
    assert fleet.metric("work_tokens_total") - before < 350
    fleet.finish(turn)
