"""What each kernel promises, on random tables. test_placing.py shows that they choose well."""

import random
from collections import Counter
from math import inf
from types import SimpleNamespace

import numpy as np
import pytest

from shoal.dispatch import _kernels
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Move, Tables, Wait, pack_items
from shoal.model.experts.proof import P
from shoal.model.experts.work import read_rows, read_work
from tests.dispatch.made_up import HIDDEN, Member, Traffic, make_pool, make_row

STATES = "unplaced", "unsummed", "unasked", "queued", "unproved", "unchecked"


def bits(mask):
    return [at for at in range(64) if int(mask) >> at & 1]


def pieces_of(items):
    return [(row, pick) for row, picks in np.frombuffer(items, ITEM).tolist() for pick in bits(picks)]


def pieces_in(masks):
    return [(row, pick) for row in np.flatnonzero(masks).tolist() for pick in bits(masks[row])]


def watch(name, check):
    """Plays traffic in which `check` calls the named kernel. It must find something to check often."""
    checked = []
    for seed in range(60):
        traffic = Traffic(random.Random(seed), SimpleNamespace(**vars(_kernels)))

        def kernel(*arguments, traffic=traffic):
            result, count = check(traffic, lambda: getattr(_kernels, name)(*arguments), *arguments[1:])
            checked.append(bool(count))
            return result

        setattr(traffic.kernels, name, kernel)
        for _ in range(25):
            traffic.step()
    assert sum(checked) > 200


def pool_of(traffic, bound):
    return next(pool for pool in traffic.pools if pool.bound is bound)


@pytest.mark.parametrize(
    ("moves", "states"),
    [
        ("OPENED", "unplaced unsummed unasked unproved unchecked"),
        ("OPENED SUM_PLACED SUM_ASKED", "unsummed queued unproved unchecked"),
        ("OPENED SUM_PLACED SUM_ASKED PROOF_PLACED SUM_LOST", "unplaced unsummed unproved unchecked"),
        ("OPENED SUM_PLACED SUM_ASKED PROOF_PLACED SUM_ASKED", "unsummed unproved unchecked"),
        ("OPENED SUM_ASKED SUM_USED SUM_LOST PROOF_PLACED PROOF_LOST", "queued unproved unchecked"),
        ("OPENED SUM_ASKED SUM_USED PROVED PROOF_LOST", "unchecked"),
        ("OPENED SUM_PLACED PROVED SUM_ASKED", "unsummed unchecked"),
        ("OPENED SUM_USED PROVED SUM_RIGHT", ""),
        ("OPENED SUM_USED PROVED SUM_WRONG", "unplaced unsummed unchecked"),
        ("OPENED SUM_ASKED SUM_USED SPARED", "queued unproved"),
        ("OPENED SUM_ASKED DROPPED SUM_LOST", "queued unproved"),
        ("OPENED SUM_ASKED CLEARED TO_PROVE", "unproved"),
    ],
)
def test_a_picks_life(moves, states):
    tables, expected = Tables(), {state: [(7, 2)] * (state in states.split()) for state in STATES}
    for move in moves.split():
        _kernels.move(tables.bound, pack_items([7], [0b100]), Move[move])
    assert {state: pieces_in(getattr(tables.rows, state)) for state in STATES} == expected
    with pytest.raises(ValueError):
        _kernels.move(tables.bound, pack_items([7], [1]), len(Move))


@pytest.mark.parametrize(("name", "state"), [("cover", "unplaced"), ("fill", "unplaced"), ("deal", "queued")])
def test_each_pick_that_stops_waiting_goes_once_to_a_holder_of_its_slice(name, state):
    def check(traffic, run, bound, *_):
        rows, seats, ranking = traffic.tables.rows, traffic.tables.seats, pool_of(traffic, bound).ranking
        before, queues = getattr(rows, state).copy(), np.stack([seats.cpu_at, seats.uplink_at])
        result = run()
        calls = result if name == "deal" else result[0]
        given = [(place, piece) for place, items in calls for piece in pieces_of(items)]
        assert sorted(piece for _, piece in given) == pieces_in(before ^ getattr(rows, state))
        assert all(ranking.holds[place, rows.slices[piece]] for place, piece in given)
        assert all(seats.handicap_s[ranking.seats[place]] < inf for place, _ in calls)
        assert (queues == [seats.cpu_at, seats.uplink_at]).all() and not seats.planned.any()
        return result, given

    watch(name, check)


def test_a_calls_work_is_its_rows_with_only_its_picks():
    def check(traffic, run, bound, call, seat, wants, items, *_):
        rows, size = traffic.tables.rows, pool_of(traffic, bound).layer.row_bytes
        work, pieces, _, overdue_at, _ = result = run()
        asked = read_work(work, HIDDEN)
        assert (asked.wants, pieces) == (wants, len(pieces_of(items)))
        for sent, (row, picks) in zip(asked.rows, np.frombuffer(items, ITEM).tolist(), strict=True):
            (whole,) = read_rows(rows.data[row][rows.offset[row] :][:size], HIDDEN)
            assert list(sent.picks) == [whole.picks[pick] for pick in bits(picks)]
        assert overdue_at > traffic.now + traffic.tables.seats.trip_s[seat]
        return result, pieces

    watch("write_call", check)


def test_a_sum_is_used_only_if_it_may_be_and_all_its_picks_lack_one():
    def check(traffic, run, call, first, items, parts, usable):
        rows, each = traffic.tables.rows, np.frombuffer(items, ITEM).tolist()
        used = [usable and not picks & ~rows.unsummed.item(row) for row, picks in each]
        result = run()
        assert traffic.tables.sums.used[first:][: len(used)].tolist() == used
        assert result[1:] == (any(used), any(rows.unsummed.item(row) & picks for row, picks in each))
        for (row, picks), (vector, _), is_used in zip(each, parts, used, strict=True):
            assert (rows.parts[row, bits(picks)[0]] is vector) == is_used
        return result, any(used)

    watch("note_sums", check)


def test_a_sum_is_right_just_when_its_proofs_add_up_to_it():
    def check(traffic, run):
        rows, sums, rng = traffic.tables.rows, traffic.tables.sums, traffic.rng
        unchecked, wrong, waiting = rows.unchecked.copy(), [], []
        for slot in (slots := np.flatnonzero(sums.taken).tolist()):
            row, picks, error = sums.row[slot], sums.picks[slot], rng.choice([0, 0, 1, P - 1])
            sums.fingerprint[slot] = (sum(rows.terms[row, bits(picks)].tolist()) + error) % P
            if rows.unproved[row] & picks:
                waiting.append(slot)
            elif error:
                wrong.append((sums.call[slot], row, int(picks) if sums.used[slot] else 0))
            elif sums.used[slot]:
                unchecked[row] &= ~picks
        assert run() == wrong
        assert np.flatnonzero(sums.taken).tolist() == waiting and (rows.unchecked == unchecked).all()
        return wrong, len(slots) - len(waiting)

    watch("judge_sums", check)


def test_waiting_rows_are_found_by_pool_and_in_order():
    def check(traffic, run, wait, most):
        rows, result = traffic.tables.rows, run()
        waits = rows.unplaced * (rows.is_reply[rows.head] == (wait is Wait.REPLY_SUMS))
        slots = np.flatnonzero(rows.queued if wait is Wait.ANY_PROOFS else waits)
        found = [(pool, np.frombuffer(some, int).tolist(), count) for pool, some, count in result]
        ordered = sorted(zip(rows.pool[slots], rows.order[slots], slots, strict=True))
        by_pool = {pool: [row for its, _, row in ordered if its == pool] for pool, _, _ in ordered}
        assert found == [(pool, its[:most], len(its)) for pool, its in by_pool.items()]
        return result, found

    watch("find_waiting", check)


def test_no_overdue_call_is_overlooked_while_the_table_grows_and_shrinks():
    rng, tables, counts = random.Random(1), Tables(), Counter()
    calls, pool = tables.calls, make_pool(tables, 1, 1, 1, 1, Rules())
    _kernels.load(tables.bound, pool.bound, 0, make_row([0]), 0.0, "job", True)
    for now in range(3000):
        for _ in range(rng.randrange(20 if now < 1000 else 2)):
            slot, tables.seats.trip_s[0] = calls.claim(), rng.uniform(1, 200)
            _kernels.write_call(tables.bound, pool.bound, slot, 0, 1, pack_items([0], [1]), False, now)
            _kernels.note_sent(tables.bound, slot, slot, b"", 0, now)
            if rng.random() < 0.3:
                _kernels.note_answer(tables.bound, slot, 0.0, now)
                calls.taken[slot] = False
        expected = np.flatnonzero(calls.overdue_at <= now).tolist(), calls.overdue_at.min()
        assert _kernels.take_overdue(tables.bound, now) == expected
        calls.taken[expected[0]] = False
        calls.fit()
        counts[calls.size] += len(expected[0])
    assert calls.size < max(counts) and counts[calls.size]


@pytest.mark.parametrize(("unread_s", "took_s"), [(0, 5), (1, 4), (9, 2)])
def test_an_answer_that_lay_unread_was_as_punctual_as_it_can_have_been(unread_s, took_s):
    tables = Tables()
    tables.calls.sent_at[0], tables.calls.expected_s[0] = 10, 2
    _kernels.note_answer(tables.bound, 0, unread_s, 15)
    assert tables.calls.took_s[0] == took_s


def test_rows_of_an_unserved_slice_block_no_others_and_only_a_few_are_tried():
    tables, rules = Tables(), Rules()
    seats, pool = tables.seats, make_pool(tables, 1, 3, 1, 1, rules)
    for at in 1, 2:
        seat = seats.claim()
        seats.trip_s[seat] = seats.quickest_s[seat] = seats.proof_s[seat] = 0.01
        pool.add(Member(seat, (each == at for each in range(3))))
    seats.handicap_s[0] = np.inf
    pool.arrange(1.0)
    seats.handicap_s[0] = 0  # It is back, so a row of its slice is placed if it is tried.
    experts = [1, *[0] * rules.most_passed_over, 1, 2]
    head = tables.rows.claim(len(experts))
    _kernels.load(
        tables.bound, pool.bound, head, b"".join(make_row([each]) for each in experts), 1.0, "job", True
    )
    rows = np.arange(head, head + len(experts))
    _kernels.cover(tables.bound, pool.bound, rows, len(rows), -1, 1.0)
    assert rows[tables.rows.unplaced[rows] == 0].tolist() == [rows[0], rows[-1]]
