"""Holders whose pongs stay quick while their work slows down."""

import pytest

from shoal.model.experts.work import HEADER, PROOFS, SUMS
from tests.dispatch.asking import Asker, as_the_market_sees
from tests.dispatch.test_policy import pieces, throttle
from tests.promises.rig import Rig
from tests.promises.toys import TOP_K


def slowed_down(holders, piece_s):
    rig = Rig()
    devices = [throttle(rig.device(delay_s=0.01), 0.001) for _ in range(holders)]
    rig.warm_up()
    asker = Asker(rig)
    for _ in range(5):
        time_prompt(asker, 10)
    for device in devices:
        device.piece_s = piece_s
    return asker


def time_prompt(asker, rows):
    bundle = asker.ask(*(asker.row() for _ in range(rows)), prompt_tokens=rows)
    asker.rig.run_until(lambda: bundle in asker.checked_at)
    return asker.checked_at[bundle] - asker.asked_at[bundle]


@pytest.mark.parametrize("holders", [1, 2, 3])
def test_holders_that_get_busy_are_not_flooded_with_what_they_owe(holders):
    needed = 2 * 10 * TOP_K
    asker = slowed_down(holders, piece_s=7 * holders / needed)
    for device in asker.rig.devices:
        device.works.clear()
    assert time_prompt(asker, 10) < 14
    for device in asker.rig.devices:
        assert pieces([device], SUMS) <= needed / 2
        assert pieces([device], PROOFS) <= needed / 2 + 5 * asker.rig.rules.probe_pieces


def test_a_holder_that_answers_only_pings_soon_stops_counting():
    asker = slowed_down(1, piece_s=1000)
    asker.ask(asker.row())
    asker.rig.run(8)
    assert as_the_market_sees(asker.rig, asker.rig.devices[0]).slow
    asker.rig.run(8)
    assert asker.stuck


def test_a_slice_is_not_called_missing_while_a_doubted_holder_works_through_its_rows():
    asker = slowed_down(1, piece_s=0.03)
    bundle = asker.ask(*(asker.row() for _ in range(100)), prompt_tokens=100)
    asker.rig.run_until(lambda: bundle in asker.checked_at)
    assert not asker.stuck


def test_a_holder_whose_sums_slow_down_by_degrees_is_doubted():
    rig = Rig()
    laggard, sum_s = rig.device(), 0.01
    compute = laggard.compute

    def lag(slices, work, done):
        rows, _, _, wants = HEADER.unpack_from(work)
        late_s = rows * sum_s if wants & SUMS else 0
        compute(slices, work, lambda *result: rig.after(late_s, laggard.act, done, *result))

    laggard.compute = lag
    rig.warm_up()
    asker = Asker(rig)
    took_s = [time_prompt(asker, 1) for _ in range(20)]
    rig.phones(copies=3)
    rig.warm_up()
    for _ in range(120):
        sum_s = min(1.06 * sum_s, 8)
        took_s.append(time_prompt(asker, 1))
        rig.run(0.2)
    assert max(took_s) < 2 * rig.rules.most_timeout_s
    assert as_the_market_sees(rig, laggard).slow
