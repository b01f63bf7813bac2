"""What the market hears of a dispatcher's devices, and what they get without its word."""

import tracemalloc

import numpy as np
import pytest

from shoal.dispatch import limits
from shoal.engine.rules import QUIET_TICKS, TICK_S
from shoal.wire import messages
from shoal.wire.credentials import Credentials
from shoal.wire.market_messages import Grant, Grants, Lead
from shoal.wire.row_messages import Attach
from tests.dispatch.asking import as_the_market_sees
from tests.promises.rig import Rig
from tests.promises.station import Link
from tests.promises.toys import toy

MADE_UP = [f"{number:064x}" for number in range(4096)]
REAL = [info.hash for layer in toy().manifest.slices for info in layer]


class Idler:
    """It answers its first pings, unless told not to, and then only sends heartbeats."""

    def __init__(self, rig, credentials, cached=(), pongs=True):
        self.rig, self.heard, self.closed = rig, [], False
        self.session = rig.station.dispatcher.connect(self, "elsewhere", rig.now)
        self.say(credentials.hello(0, messages.Holdings(list(cached))))
        self.say(credentials.sign(rig.station.name, self.heard[-1]))
        while pongs and isinstance(self.heard[-1], messages.Ping):
            self.say(messages.Pong(self.heard.pop().nonce))
        self.beat()

    def beat(self):
        self.say(messages.Heartbeat())
        self.rig.after(1, self.beat)

    def say(self, message):
        self.session.on_frame(messages.encode(message), self.rig.now)

    def send(self, frame):
        if frame.startswith(b"{"):  # It leaves calls unanswered.
            self.heard.append(messages.decode_to_device(frame))

    def close(self):
        self.closed = True


def identity(number):
    return Credentials(f"{number:064x}")


@pytest.fixture
def rig():
    return Rig()


def test_made_up_slices_cost_a_dispatcher_little_and_never_reach_the_market(rig):
    tracemalloc.start()
    idlers = [Idler(rig, identity(number), MADE_UP[1:] + REAL[:1]) for number in range(10)]
    kept_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    rig.run(1)
    assert kept_bytes / len(idlers) < 100_000
    assert [each.cached for report in rig.station.reports for each in report.devices][:10] == [REAL[:1]] * 10


def test_a_slice_that_was_listed_before_it_was_on_offer_is_reported_once_it_is(rig):
    rig.station.follow([])
    idler = Idler(rig, identity(1), REAL)
    rig.run(1)
    rig.station.follow(rig.models)
    rig.run(2)
    assert as_the_market_sees(rig, idler.session.device).cached == REAL


def test_a_new_market_hears_of_long_lists_in_parts_and_first_of_those_at_work(rig, monkeypatch):
    worker = rig.device()
    idlers = [Idler(rig, identity(number), REAL) for number in range(12)]
    rig.warm_up()
    monkeypatch.setattr(limits, "HASHES_A_REPORT", 3 * len(REAL))
    reports = []
    rig.station.tell(Link(reports.append), Lead(rig.epoch))
    rig.run(2)
    assert max(len(report.devices) for report in reports) <= 3
    assert reports[0].devices[0].device == worker.id
    assert len({each.device for report in reports for each in report.devices}) == 1 + len(idlers)


def test_a_holder_that_redials_and_never_answers_a_ping_is_reported_gone_and_then_dropped(rig):
    holder = rig.device()
    rig.warm_up()
    holder.pause()
    again = Idler(rig, holder.credentials, REAL, pongs=False)
    rig.station.reports.clear()
    rig.run(1)
    assert any(holder.id in report.gone for report in rig.station.reports)
    rig.run(65)
    assert again.closed


def test_a_grant_that_comes_before_the_bar_has_ended_here_is_leased_when_it_has(rig):
    device = rig.device()
    rig.warm_up()
    rig.station.tell(rig.station.market, Grants(10**6, [Grant(device.id, [], "barred", 10.0)]))
    rig.run(9.5)
    rig.grant(device)
    rig.run(0.4)
    assert not as_the_market_sees(rig, device).proven
    rig.run(8)
    assert as_the_market_sees(rig, device).proven


@pytest.mark.parametrize("market", ["there", "gone", "unsure"])
def test_a_dispatcher_without_a_market_sends_idle_devices_elsewhere_and_keeps_those_at_work(rig, market):
    worker, idler = rig.device(), Idler(rig, identity(1))
    rig.warm_up()
    wire = worker.wire
    if market == "gone":
        rig.station.dispatcher.on_link_closed(rig.station.market)
    if market == "unsure":
        rig.station.tell(rig.station.market, Grants(0, [], confirms_only=True))
    rig.run(25)
    assert idler.closed == (market != "there")
    assert wire.open


@pytest.mark.parametrize("kept_its_slices", [False, True])
def test_a_grant_that_is_only_remembered_keeps_no_idle_device_from_the_market(rig, kept_its_slices):
    Idler(rig, identity(1), REAL)
    name = identity(1).id
    rig.station.tell(rig.station.market, Grants(10**6, [Grant(name, [(0, REAL[0])])]))
    rig.station.dispatcher.on_link_closed(rig.station.market)
    returned = Idler(rig, identity(1), REAL * kept_its_slices)
    rig.run(25)
    assert returned.closed != kept_its_slices


def test_a_dispatcher_that_is_slow_with_its_chores_still_reports_before_engines_find_it_quiet():
    rig, heard_at, quiet_s = Rig(), [], QUIET_TICKS * TICK_S
    dispatcher, now = rig.station.dispatcher, rig.now
    dispatcher.on_message(Link(lambda _: heard_at.append(now)), Attach(), now)
    for _ in range(50):
        now += 0.07
        while dispatcher.work(now):
            pass
    assert max(np.diff([*heard_at, now])) < quiet_s
