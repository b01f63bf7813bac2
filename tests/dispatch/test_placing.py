"""Whom the kernels choose for a row."""

from math import inf

import numpy as np
import pytest

from shoal.dispatch import _kernels
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Move, Tables, pack_items
from tests.dispatch.made_up import Member, make_pool, make_row

NOW, WHOLE = 100.0, {0, 1, 2, 3}


def holder(slices, trip_s, **columns):
    paces = {"trip_s": trip_s, "quickest_s": trip_s, "sum_s": 0.001, "proof_s": 1e-4, "expert_s": 1e-6}
    return slices, paces | columns


class Layer:
    """Every row picks one expert of each slice. The holders' seats are their places in the arguments."""

    def __init__(self, *holders, slices=4, **rules):
        self.tables, self._row = Tables(), make_row(range(slices))
        self.pool = make_pool(self.tables, 1, slices, 1, slices, Rules(**rules))
        for held, columns in holders:
            seat = self.tables.seats.claim()
            for name, value in columns.items():
                getattr(self.tables.seats, name)[seat] = value
            self.pool.add(Member(seat, (at in held for at in range(slices))))
        self.pool.arrange(NOW)

    def cover(self, rows=1, avoided=-1, bundle_rows=1):
        return self._place(_kernels.cover, rows, bundle_rows, avoided)

    def fill(self, rows=1, units=2.0):
        return self._place(_kernels.fill, rows, rows, units)

    def deal(self, rows):
        """The seats that get those rows' proofs."""
        tables, pool, head = self.tables, self.pool, self.tables.rows.claim(rows)
        _kernels.load(tables.bound, pool.bound, head, rows * self._row, NOW, "job", True)
        slots = head + np.arange(rows)
        for move in Move.SUM_PLACED, Move.SUM_ASKED:
            _kernels.move(tables.bound, pack_items(slots, tables.rows.unchecked[slots]), move)
        batches = _kernels.deal(tables.bound, pool.bound, slots, 0.0, NOW)
        return [pool.ranking.seats.item(place) for place, _ in batches]

    def _place(self, kernel, rows, bundle_rows, argument):
        """For each seat that gets any work, its picks of each row."""
        tables, pool, head = self.tables, self.pool, self.tables.rows.claim(rows)
        for first in range(head, head + rows, bundle_rows):
            _kernels.load(tables.bound, pool.bound, first, bundle_rows * self._row, NOW, "job", True)
        calls, _ = kernel(tables.bound, pool.bound, head + np.arange(rows), rows, argument, NOW)
        picks, self.calls = {}, len(calls)
        for place, items in calls:
            picks.setdefault(pool.ranking.seats.item(place), []).extend(np.frombuffer(items, ITEM)["picks"])
        return picks


@pytest.mark.parametrize(("trip_s", "calls"), [(0.012, 1), (0.02, 4)])
def test_a_row_waits_a_little_to_need_fewer_holders(trip_s, calls):
    phones = [holder({at}, 0.01) for at in WHOLE]
    assert len(Layer(*phones, holder(WHOLE, trip_s)).cover()) == calls


@pytest.mark.parametrize("state", [{"handicap_s": inf}, {"handicap_s": 2.0}, {"uplink_at": NOW + 0.5}])
def test_a_far_holder_is_better_than_one_that_is_stopped_doubted_or_busy(state):
    assert Layer(holder(WHOLE, 0.01, **state), holder(WHOLE, 0.1)).cover() == {1: [0b1111]}


def test_the_only_holder_gets_no_endless_queue():
    only = Layer(holder({0}, 0.01, sum_s=0.001), slices=1)
    longest_s = Rules().longest_queue_units * only.pool.ranking.unit_s
    assert len(only.cover(1000)[0]) == pytest.approx(longest_s / 0.001, abs=1)


def test_a_row_is_placed_whole_or_not_at_all():
    most = holder({0, 1, 2}, 0.01)
    assert Layer(most, holder({3}, 0.02)).cover() == {0: [0b0111], 1: [0b1000]}
    assert Layer(most, holder({3}, 0.02)).cover(avoided=1) == {}
    assert Layer(most, holder({3}, 0.02, uplink_at=NOW + 0.5)).fill() == {}


def test_prompts_fill_one_batch_before_the_next_and_spare_those_who_serve_replies():
    def rows_by_seat(rows):
        holders = holder({0}, 0.005, short_until=NOW + 1), holder({0}, 0.005), holder({0}, 0.0051)
        return {seat: len(picks) for seat, picks in Layer(*holders, slices=1).fill(rows).items()}

    assert [rows_by_seat(rows) for rows in (10, 20, 100)] == [{1: 10}, {1: 10, 2: 10}, {0: 2, 1: 10, 2: 10}]


@pytest.mark.parametrize(("queue_s", "short_s", "calls"), [(0.03, 0, 1), (0.03, 1, 4), (0.1, 0, 4)])
def test_a_prompt_queues_at_a_near_holder_rather_than_be_shared_by_far_ones(queue_s, short_s, calls):
    near = holder(WHOLE, 0.01, uplink_at=NOW + queue_s, short_until=NOW + short_s)
    assert len(Layer(near, *[holder({at}, 0.06) for at in WHOLE]).fill()) == calls


@pytest.mark.parametrize(("strain", "rows_per_s", "calls"), [(0.9, 100, 4), (1, 100, 0), (1, 2000, 4)])
def test_a_strained_dispatcher_splits_no_prompt_that_the_largest_holders_can_carry(strain, rows_per_s, calls):
    layer = Layer(holder(WHOLE, 0.01, uplink_at=NOW + 0.1), *[holder({at}, 0.06) for at in WHOLE])
    layer.pool.rows_per_s = rows_per_s
    layer.pool.arrange(NOW, overload=strain)
    assert len(layer.fill()) == calls


@pytest.mark.parametrize(("strain", "waiting_prompts", "seat"), [(0, 0, 0), (0, 1, 2), (0.5, 0, 2)])
def test_under_load_the_nearest_holder_is_won_back_for_replies(strain, waiting_prompts, seat):
    serving = {"replies_until": NOW + 1, "short_until": NOW + 1}
    layer = Layer(holder(WHOLE, 0.005), holder(WHOLE, 0.006, **serving), holder(WHOLE, 0.007))
    layer.pool.waiting_prompts = waiting_prompts
    layer.pool.arrange(NOW, overload=strain)
    assert list(layer.fill()) == [seat]


@pytest.mark.parametrize(("call_cost_rows", "calls"), [(0.0, 2), (0.2, 1)])
def test_rows_share_a_call_if_that_costs_them_less_than_a_call_costs(call_cost_rows, calls):
    rules = {"call_cost_rows": call_cost_rows, "queue_weight": 0.0}
    assert len(Layer(holder({0}, 0.01), holder({0}, 0.0101), slices=1, **rules).cover(2)) == calls


@pytest.mark.parametrize(("queue_weight", "chosen"), [(0.0, 0), (2.0, 1)])
def test_a_row_goes_a_little_farther_rather_than_lengthen_a_queue(queue_weight, chosen):
    holders = holder({0}, 0.01, uplink_at=NOW + 0.002), holder({0}, 0.013)
    assert Layer(*holders, slices=1, queue_weight=queue_weight).cover() == {chosen: [1]}


@pytest.mark.parametrize(("bundle_rows", "calls"), [(1, 3), (3, 1)])
def test_a_token_and_its_drafts_share_a_call_where_three_replies_would_not(bundle_rows, calls):
    holders = [holder({0}, trip_s) for trip_s in (0.01, 0.0101, 0.0102)]
    assert len(Layer(*holders, slices=1).cover(3, bundle_rows=bundle_rows)) == calls


@pytest.mark.parametrize(("bundle_rows", "calls"), [(1, 1), (2, 2)])
def test_on_a_crowded_network_lone_rows_share_a_call_but_two_bundles_dont(bundle_rows, calls):
    layer = Layer(holder({0}, 0.02), holder({0}, 0.0201), slices=1)
    layer.pool.arrange(NOW, queueing_delay=1.0)
    assert [len(its) for its in layer.cover(4, bundle_rows=bundle_rows).values()] == [4 // calls] * calls


@pytest.mark.parametrize(("next_door", "calls"), [(False, 2), (True, 1)])
def test_two_bundles_at_one_holder_have_a_call_each_unless_it_is_next_door(next_door, calls):
    layer = Layer(holder({0}, 0.02, next_door=next_door), slices=1)
    assert layer.cover(4, bundle_rows=2) == {0: [1] * 4} and layer.calls == calls


@pytest.mark.parametrize(("strain", "bundle_rows", "calls"), [(0, 4, 2), (1, 4, 1), (1, 1, 2)])
def test_a_full_core_makes_a_bundle_but_no_lone_row_wait_longer_for_one_call(strain, bundle_rows, calls):
    layer = Layer(*[holder({0}, trip_s, sum_s=0.0015) for trip_s in (0.01, 0.0101)], slices=1)
    layer.pool.arrange(NOW, overload=strain)
    assert len(layer.cover(4, bundle_rows=bundle_rows)) == calls


@pytest.mark.parametrize(("row_by_row", "calls"), [(False, 2), (True, 1)])
def test_a_holder_that_goes_row_by_row_gets_more_of_a_bundle(row_by_row, calls):
    holders = [holder({0}, trip_s, expert_s=0.001, row_by_row=row_by_row) for trip_s in (0.01, 0.0101)]
    assert len(Layer(*holders, slices=1).cover(3, bundle_rows=3)) == calls


@pytest.mark.parametrize(("sums_per_s", "first"), [(6_000, 1), (12_000, 2)])
def test_a_laptop_proves_before_a_phone_unless_the_gpu_is_too_few_for_the_sums(sums_per_s, first):
    ranking = Layer(holder(WHOLE, 0.01), holder({0, 1}, 0.02), holder({0}, 0.05)).pool.ranking
    ranking.rank_provers(Rules().kept_for_sums * sums_per_s, NOW)
    assert ranking.seats[ranking.provers[0]] == first


@pytest.mark.parametrize(("queued_calls", "provers"), [(0.9, [0]), (1.1, [1])])
def test_proofs_queue_behind_one_whole_call_at_most_however_batches_grow(queued_calls, provers):
    layer = Layer(holder({0}, 0.05), holder({0}, 0.06), slices=1)
    pool, seats = layer.pool, layer.tables.seats
    seats.proof_s[:2], seats.uplink_at[0] = 0.25 / pool.most_proofs, NOW + queued_calls * 0.25
    pool.booked[1] = 1e6  # So it is full, and batches grow.
    pool.arrange(NOW, overload=1.0)
    assert pool.proof_growth * pool.ranking.batch_s > 0.9 and layer.deal(pool.most_proofs) == provers


@pytest.mark.parametrize("proof_s", [1e-6, 1e-4, 1e-2])
@pytest.mark.parametrize(("strain", "booked"), [(0.0, 0.0), (0.0, 1e9), (1.0, 1e9)])
def test_a_holder_that_is_free_for_prompts_is_free_for_proofs(proof_s, strain, booked):
    taken = []
    for queue_s in np.geomspace(1e-3, 1, 30):
        layer = Layer(holder({0}, 0.05, proof_s=proof_s, uplink_at=NOW + queue_s), slices=1)
        layer.pool.booked[1] = booked
        layer.pool.arrange(NOW, overload=strain)
        taken.append((bool(layer.fill()), bool(layer.deal(layer.pool.most_proofs))))
    assert (True, True) in taken and (True, False) not in taken
