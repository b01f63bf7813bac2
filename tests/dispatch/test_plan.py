"""The planning kernels: what they choose, and that C and Python choose alike."""

import random
from array import array
from math import inf
from types import SimpleNamespace

import pytest

from shoal.dispatch import _plan_kernels
from shoal.dispatch.devices.table import ENTRY, Column
from shoal.dispatch.planning import kernels_python
from shoal.dispatch.planning.kernels import Lineup
from shoal.model.experts.work import row_bytes

NOW = 100.0
both = pytest.mark.parametrize("kernels", [_plan_kernels, kernels_python], ids=["c", "python"])


def holder(slices, trip_s, **columns):
    return {"slices": slices, "trip_s": trip_s, "sum_s": 0.001} | columns


def lineup(holders, slices=4, queue_weight=0.0):
    """The holders come nearest first."""
    entries = [ENTRY.pack(*(each.get(column.name.lower(), 0.0) for column in Column)) for each in holders]
    by_size = sorted(range(len(holders)), key=lambda at: len(holders[at]["slices"]))
    return Lineup(
        table=bytearray().join(entries),
        seats=bytearray(array("i", range(len(holders)))),
        idle_s=bytearray(array("d", [each["trip_s"] + each["sum_s"] for each in holders])),
        holds=bytearray(at in each["slices"] for each in holders for at in range(slices)),
        by_size=bytearray(array("i", by_size)),
        slices=slices,
        short_units=0.5,
        long_units=2.0,
        least_unit_s=0.001,
        proof_batch_s=0.06,
        queue_weight=queue_weight,
    )


def cover(kernels, holders, avoided=-1):
    return kernels.cover(lineup(holders), [0, 1, 2, 3], 0b1111, avoided, 1.3, 1.0, 0.0, NOW)


@both
@pytest.mark.parametrize(("trip_s", "calls"), [(0.012, 1), (0.02, 4)])
def test_a_row_waits_a_little_to_need_fewer_holders(kernels, trip_s, calls):
    phones = [holder({at}, 0.01) for at in range(4)]
    assert len(cover(kernels, [*phones, holder({0, 1, 2, 3}, trip_s)])) == calls


@both
@pytest.mark.parametrize("state", [{"handicap_s": inf}, {"handicap_s": 2.0}, {"uplink_at": NOW + 0.5}])
def test_a_far_holder_is_better_than_one_that_is_stopped_doubted_or_busy(kernels, state):
    assert cover(kernels, [holder({0, 1, 2, 3}, 0.01, **state), holder({0, 1, 2, 3}, 0.1)]) == [(1, 0b1111)]


@both
def test_the_only_holder_gets_no_endless_queue(kernels):
    only = lineup([holder({0}, 0.01, sum_s=0.01)], 1)
    taken = sum(bool(kernels.cover(only, [0], 1, -1, 1.3, 0.5, 0.0, NOW)) for _ in range(1000))
    assert 50 <= taken <= 51


@both
def test_a_row_is_placed_whole_or_not_at_all(kernels):
    holders = [holder({0, 1, 2}, 0.01), holder({3}, 0.02)]
    assert cover(kernels, holders, avoided=1) == []
    busy = lineup([holders[0], holders[1] | {"uplink_at": NOW + 0.5}])
    before = bytes(busy.table)
    assert (kernels.fill(busy, [0, 1, 2, 3], 0b1111, NOW), busy.table) == ([], before)


@both
def test_prompts_fill_one_batch_before_the_next_and_spare_those_who_serve_replies(kernels):
    three = lineup([holder({0}, 0.004, short_until=NOW + 1), holder({0}, 0.004), holder({0}, 0.004)], 1)
    chosen = [at for _ in range(30) for at, _ in kernels.fill(three, [0], 1, NOW)]
    assert chosen == [1] * 8 + [2] * 8 + [0] * 2


def random_holder(rng, slices):
    return holder(
        set(rng.sample(range(slices), rng.randint(0, slices))),
        rng.uniform(0.005, 0.05),
        expert_s=rng.choice([0.0001, 0.004]),
        cpu_at=NOW + rng.uniform(-0.1, 0.02),
        uplink_at=NOW + rng.uniform(-0.1, 0.05),
        short_until=NOW + rng.uniform(-1, 1),
        handicap_s=rng.choice([0.0] * 8 + [2.0, inf]),
    )


@pytest.mark.parametrize("seed", range(40))
def test_c_and_python_plan_alike(seed):
    rng = random.Random(seed)
    slices, top_k = rng.choice([1, 4, 40]), rng.choice([1, 4, 8, 64])
    holders = sorted(
        (random_holder(rng, slices) for _ in range(rng.randint(0, 25))), key=lambda h: h["trip_s"]
    )
    ours, theirs = lineup(holders, slices, seed % 3), lineup(holders, slices, seed % 3)
    for _ in range(20):
        row, picks = rng.choices(range(slices), k=top_k), rng.getrandbits(top_k) | 1
        name, *arguments = rng.choice(
            [
                ("cover", row, picks, rng.randint(-1, 3), 1.3, 0.04, rng.choice([0, 0.005]), NOW),
                ("fill", row, picks, NOW),
                ("first_free", row[0], rng.randint(0, 30), rng.choice([0.0, 2.0]), NOW),
            ]
        )
        found = getattr(_plan_kernels, name)(ours, *arguments)
        assert (found, ours.table) == (getattr(kernels_python, name)(theirs, *arguments), theirs.table)
        if found and name != "first_free":
            assert sum(taken for _, taken in found) == picks
            assert all(
                row[at] in holders[h]["slices"]
                for h, taken in found
                for at in range(top_k)
                if taken >> at & 1
            )


@pytest.mark.parametrize("top_k", [1, 8, 64])
@pytest.mark.parametrize("merge", [False, True])
def test_c_and_python_encode_alike(top_k, merge):
    rng = random.Random(top_k)
    rows = [SimpleNamespace(data=rng.randbytes(row_bytes(16, top_k))) for _ in range(5)]
    items = [(rng.choice(rows), rng.getrandbits(top_k) | 1) for _ in range(20)]
    assert _plan_kernels.encode(items, 20, merge) == kernels_python.encode(items, 20, merge)


@both
@pytest.mark.parametrize(("call_cost_s", "calls"), [(0.0, 2), (0.002, 1)])
def test_rows_share_a_call_if_that_costs_them_less_than_a_call_costs(kernels, call_cost_s, calls):
    two = lineup([holder({0}, 0.01), holder({0}, 0.0101)], 1)
    assert len({kernels.cover(two, [0], 1, -1, 1.3, 1.0, call_cost_s, NOW)[0] for _ in range(2)}) == calls


@both
def test_proofs_queue_in_order_and_prove_each_row_once(kernels):
    rng, queues, orders = random.Random(0), [[], [], []], [bytearray() for _ in range(3)]
    rows = [
        SimpleNamespace(order=rng.randrange(9), unproved=15, terms=[0] * 4, number=at) for at in range(50)
    ]
    for row in rows:
        kernels.enqueue(queues, orders, row, rng.choices(range(3), k=4), 15, row.order)
    for queue, packed in zip(queues, orders, strict=True):
        places = [(row.order, row.number, pick) for row, pick in queue]
        assert places == sorted(places)
        assert list(array("d", packed)) == [row.order for row, _ in queue]
    found = [kernels.add_terms(queue, [pick for _, pick in queue]) for queue in queues * 2]
    assert [used for used, _ in found] == [True] * 3 + [False] * 3
    assert sorted(row.number for _, proved in found for row in proved) == list(range(50))
    assert all(row.terms == [1, 2, 4, 8] for row in rows)


@both
@pytest.mark.parametrize(("queue_weight", "chosen"), [(0.0, 0), (2.0, 1)])
def test_a_row_goes_a_little_farther_rather_than_lengthen_a_queue(kernels, queue_weight, chosen):
    two = lineup([holder({0}, 0.01, uplink_at=NOW + 0.002), holder({0}, 0.013)], 1, queue_weight)
    assert kernels.cover(two, [0], 1, -1, 1.3, 1.0, 0.0, NOW) == [(chosen, 1)]
