"""Sums that come ahead of their result are checked, fenced and paid as if they had come with it."""

from dataclasses import replace

import pytest

from shoal.model.experts.work import HEADER, SUMS
from shoal.wire import frames, messages
from shoal.worker.host import NO_RESULT
from tests.dispatch.asking import Asker
from tests.promises.lies import add_to_sums
from tests.promises.rig import Rig
from tests.promises.station import RULES
from tests.promises.test_carriers import told as told
from tests.promises.toys import TOP_K

ROWS = 4


@pytest.fixture(params=[0, 1], ids=["own socket", "carried"])
def rig(request):
    rig = Rig(rules=replace(RULES, repeated_expert_cost=1.0))  # The toy's rows share most of their experts.
    rig.carried, rig.row_by_row = request.param, True
    return rig


def ready(rig, **options):
    device = rig.device(**options)
    rig.warm_up()
    return device, Asker(rig)


def ask(asker, rows=ROWS, **options):
    return asker.ask(*(asker.row() for _ in range(rows)), **options)


def early_sums(device):
    return [frame for frame in device.sent if frame[0] == frames.EARLY_SUM]


def called(rig, device, asker):
    """Asks for a bundle, of which the device sends nothing. Returns the frames that it would have."""
    held, intercept = [], device.intercept
    device.intercept = lambda wire, frame: frame[0] != frames.CONTROL and not held.append(frame)
    ask(asker)
    rig.run_until(lambda: len(held) >= ROWS)
    device.intercept = intercept
    return held[:ROWS]


@pytest.mark.parametrize(
    ("row_by_row", "options", "early"),
    [(True, {}, ROWS - 1), (False, {}, 0), (True, {"prompt_tokens": 9}, 0)],
)
def test_only_a_reply_goes_row_by_row_and_only_to_a_device_that_offers_it(rig, row_by_row, options, early):
    rig.row_by_row = row_by_row
    device, asker = ready(rig)
    bundle = ask(asker, **options)
    rig.run_until(lambda: bundle in asker.checked_at)
    assert len(early_sums(device)) == early
    rig.settle()


def test_a_lie_in_an_early_sum_bars_its_device_and_the_bundle_is_never_confirmed(rig):
    device, asker = ready(rig)
    lies = [add_to_sums(1)]
    device.lie = lambda work, *right: lies.pop()(work, *right) if lies else right
    bundle = ask(asker)
    rig.run_until(lambda: rig.station.barred_s(device))
    assert early_sums(device) and bundle not in asker.checked_at
    assert rig.station.dispatcher.metrics()["pieces_wrong_total"] == TOP_K * ROWS


def test_a_call_whose_connection_ends_among_its_sums_is_claimed_whole(rig):
    device, asker = ready(rig)
    device.wire.post(called(rig, device, asker)[0])
    rig.run(0.01)
    device.wire.close()
    rig.run_until(lambda: asker.checked_at)
    rig.settle()
    assert any(frame[0] == frames.CLAIM for frame in device.sent) and not rig.station.barred_s(device)


def test_a_row_that_fails_declines_its_call_and_spoils_no_later_one(rig):
    device, asker = ready(rig)
    compute, rows = device.compute, []

    def fail_once(slices, work, done):
        rows.append(HEADER.unpack_from(work)[3] == SUMS)
        done(*NO_RESULT) if rows[-1] and sum(rows) == 2 else compute(slices, work, done)

    device.compute = fail_once
    bundle = ask(asker)
    rig.run_until(lambda: bundle in asker.checked_at)
    assert sum(b'"decline"' in frame for frame in device.sent) == 1
    assert len(early_sums(device)) > ROWS - 1 and not rig.station.barred_s(device)


@pytest.mark.parametrize("flood", ["too many", "too large", "two calls in turn", "no such call", "cut short"])
def test_early_sums_that_nobody_asked_for_end_the_connection(rig, flood):
    device, asker = ready(rig)
    device.withholds = lambda wants: True
    for _ in range(2):
        ask(asker)
        rig.run(0.0005)
    rig.run_until(lambda: len(early_sums(device)) == 2 * (ROWS - 1))
    first, *_, last = early_sums(device)
    call = frames.call_of_early_sum(first)
    assert call != frames.call_of_early_sum(last)
    each = {
        "too many": [first],
        "too large": [first + bytes(1 << 16)],
        "two calls in turn": [first, last],
        "no such call": [frames.pack_early_sum(call ^ 1 << 30, b"")],
        "cut short": [first[:5]],
    }[flood]
    wire = device.wire
    for frame in each * 5000:
        wire.post(frame)
    rig.run(0.01)
    assert not wire.open and (rig.carried or wire.told(messages.Refusal))


def test_those_that_were_asked_for_cost_no_points(rig):
    device, asker = ready(rig)
    spent = []
    rig.run(0.5)  # Between two heartbeats.
    device.wire.session.pay = lambda units, now: not spent.append(units)
    bundle = ask(asker)
    rig.run_until(lambda: bundle in asker.answered_at)
    assert early_sums(device) and not spent
