"""What a dispatcher tells an operator of its devices."""

from types import SimpleNamespace

import pytest

from shoal.dispatch import register
from shoal.dispatch.devices.bars import FIRST_BAR_S
from shoal.wire.listing_messages import ListDevices
from shoal.wire.messages import Goodbye
from tests.dispatch.test_reports import Idler, identity
from tests.promises.rig import Rig


class Operator:
    def __init__(self, rig):
        self._rig = rig

    def send(self, page):
        self._page = page.devices

    def next_page(self):
        self._rig.station.dispatcher.on_message(self, ListDevices(), self._rig.now)
        return self._page

    def rest(self):
        return {each.device: each for page in iter(self.next_page, []) for each in page}


@pytest.fixture
def rig():
    rig = Rig()
    rig.verdicts = []
    rig.station.dispatcher.register.on_verdict = lambda who, cause, barred_s, _: rig.verdicts.append(
        SimpleNamespace(device=who.device, barred_s=barred_s)
    )
    return rig


def test_pages_are_small_and_devices_may_leave_between_them(rig, monkeypatch):
    monkeypatch.setattr(register, "PAGE_DEVICES", 3)
    sessions, operator = [Idler(rig, identity(number)).session for number in range(10)], Operator(rig)
    assert len(operator.next_page()) == 3
    for session in sessions[2:7]:
        session.on_close(rig.now)
    assert set(operator.rest()) == {session.device.id for session in sessions[:2]}


def test_a_bar_is_told_once_and_its_device_is_listed_long_after_it_has_left(rig):
    session = Idler(rig, identity(1)).session
    for _ in range(3):
        rig.station.dispatcher._lease_manager.on_lie(session.device, rig.now)
    session.on_close(rig.now)
    assert [(each.device, each.barred_s) for each in rig.verdicts] == [(session.device.id, FIRST_BAR_S)]
    for state in "barred", "gone":
        listed = Operator(rig).rest()[session.device.id]
        assert (listed.state, listed.offences, listed.network) == (state, 1, "elsewhere")
        rig.run(FIRST_BAR_S + 1)


def test_a_device_that_was_banned_while_away_is_told_once_however_often_it_dials(rig):
    first = Idler(rig, identity(1)).session
    first.on_close(rig.now)
    dispatcher = rig.station.dispatcher
    dispatcher._venue = dispatcher._venue._replace(banned_devices=lambda: [first.device.id])
    assert all(Idler(rig, identity(1)).closed for _ in range(3))
    assert [each.device for each in rig.verdicts] == list(Operator(rig).rest()) == [first.device.id]


def test_a_device_that_rests_is_listed_until_it_stops_or_a_day_has_passed(rig):
    def visit(number, rests):
        idler = Idler(rig, identity(number))
        idler.say(Goodbye(rests))
        idler.session.on_close(rig.now)

    for number, rests in (1, True), (2, False), (3, True), (3, False):
        visit(number, rests)
    assert {id: each.state for id, each in Operator(rig).rest().items()} == {identity(1).id: "resting"}
    later = SimpleNamespace(station=rig.station, now=rig.now + register.LONGEST_REST_S)
    assert Operator(later).rest()[identity(1).id].state == "gone"


def test_only_so_many_offenders_are_remembered(rig, monkeypatch):
    monkeypatch.setattr(register, "REMEMBERED", 2)
    sessions = [Idler(rig, identity(number)).session for number in range(4)]
    for session in sessions:
        rig.station.dispatcher._lease_manager.on_lie(session.device, rig.now)
        session.on_close(rig.now)
    assert set(Operator(rig).rest()) == {session.device.id for session in sessions[2:]}
