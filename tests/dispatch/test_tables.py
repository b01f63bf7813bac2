"""Slots, and what keeps them. The promises' simulation checks whole tables under faults."""

import random

import numpy as np
import pytest

from shoal.dispatch.tables import LEAST_SLOTS, Tables, each_pick
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire.row_messages import Drop
from tests.dispatch.asking import Asker
from tests.promises.invariants import check_tables, is_empty
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig


@pytest.mark.parametrize("seed", range(5))
def test_runs_never_overlap_and_keep_their_values_while_a_table_grows_and_shrinks(seed):
    rng, rows, runs, sizes = random.Random(seed), Tables().rows, {}, set()
    for turn in range(1, 3000):
        if rng.random() < (0.7 if turn < 1000 else 0.2):
            count = rng.choice([1, 1, 1, 5, 300])
            first = rows.claim(count)
            runs[turn] = slice(first, first + count)
            rows.offset[runs[turn]] = turn
        elif runs:
            its_turn = rng.choice(list(runs))
            span = runs.pop(its_turn)
            assert (rows.offset[span] == its_turn).all()
            rows.taken[span] = False
        rows.fit()
        sizes.add(rows.size)
        assert rows.taken.sum() == sum(span.stop - span.start for span in runs.values())
        assert rows.in_use == bool(runs)
    rows.taken[:] = False
    for _ in range(10):
        rows.fit()
    assert rows.size == LEAST_SLOTS < max(sizes) / 16


def test_a_wider_layer_keeps_the_rows_of_a_narrower():
    tables = Tables()
    rows, bound = tables.rows, tables.bound
    row = rows.claim()
    rows.terms[row], rows.parts[row, 7] = range(8), b"part"
    tables.widen(9)
    tables.widen(3)
    assert rows.terms[row].tolist() == [*range(8), *[0] * 8]
    assert rows.parts[row].tolist() == [*[None] * 7, b"part", *[None] * 8]
    assert tables.bound is not bound


def test_each_pick_reads_the_lowest_bit_first_up_to_the_highest():
    flags = each_pick(np.array([0b101, 1 << 63], np.uint64), 64)
    assert np.argwhere(flags).tolist() == [[0, 0], [0, 2], [1, 63]]


@pytest.mark.parametrize("kind", [SUMS, PROOFS], ids=["sums", "proofs"])
def test_a_result_for_a_dropped_bundle_meets_its_own_row_after_the_table_has_gone_round(kind):
    rig = Rig()
    late, asker = rig.device(), Asker(rig)
    rig.warm_up()
    late.withholds = lambda wants: wants == kind
    bundle = asker.ask(asker.row())
    rig.run(0.1)
    asker.tell(Drop(bundle))
    rig.device()
    asker.chat(20)
    rig.run_until(lambda: len(asker.checked_at) > 5 * LEAST_SLOTS)
    check_tables(rig.station.dispatcher)
    assert late.withheld
    asker.chats = 0
    rig.settle()
    assert rig.station.pieces("wrong") == 0
    rig.run_until(lambda: is_empty(rig.station.dispatcher))


@pytest.mark.parametrize("lying", [False, True])
def test_a_seats_next_device_gets_neither_the_credit_nor_the_blame_of_the_last(lying):
    rig = Rig()
    first, provers, asker = rig.device(), rig.phones(), Asker(rig)
    rig.warm_up()
    for device in rig.devices:
        device.withholds = lambda wants: wants == PROOFS
    first.lie = add_to_sums(1) if lying else None
    bundle = asker.ask(asker.row())
    rig.run_until(lambda: bundle in asker.answered_at)
    seat = first.wire.session.device.seat
    first.pause()
    first.wire.close()

    def takes_the_seat():
        """Seats are claimed in turn, so a newcomer is pointed at this one."""
        rig.run(0.5)
        rig.station.dispatcher._tables.seats._cursor = seat
        newcomer = rig.device([])
        rig.run(0.1)
        return newcomer.wire.session.device.seat == seat

    assert not takes_the_seat(), "a sum of the first still awaits its proofs"
    for prover in provers:
        prover.let_go()
    assert takes_the_seat()
    assert [device for device in rig.devices if rig.station.barred_s(device)] == [first] * lying
    first.wake()
    rig.settle()


def test_the_last_verdict_before_the_tables_empty_waits_for_nothing():
    rig = Rig()
    rig.device()
    rig.warm_up()
    asker, waits_s = Asker(rig), []
    for turn in range(100):  # At every phase of the sweep.
        rig.run(1 + 0.002 * turn - rig.now % 0.2)
        bundle = asker.ask(asker.row())
        rig.run_until(lambda bundle=bundle: bundle in asker.checked_at)
        waits_s.append(rig.now - asker.asked_at[bundle])
    assert max(waits_s) < min(waits_s) + 0.05
