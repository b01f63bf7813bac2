"""A device's health, event by event. test_standing.py has it under real traffic."""

from itertools import product
from math import inf
from types import SimpleNamespace

import pytest

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import Event, State, Timeouts
from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Tables
from shoal.model.experts.work import BOTH, PROOFS, SUMS
from shoal.wire import messages
from tests.dispatch.fuzzing import CREDENTIALS

RULES = Rules()


class Patient:
    """A device, and what is done to it. A second passes with each."""

    def __init__(self):
        self.now, self.said, self.seats = 0.0, [], Tables().seats
        hello, connection = (
            CREDENTIALS.hello(1, messages.Holdings([])),
            SimpleNamespace(send=self.said.append),
        )
        surroundings = LeaseSet(30, 0.0), self.seats, Timeouts(RULES), RULES
        self.device = ConnectedDevice(hello, connection, "here", *surroundings, 0.0)

    @property
    def standing(self):
        """As the kernels and the pools see it."""
        handicap_s = self.seats.handicap_s[self.device.seat]
        calls = "no calls" if handicap_s == inf else "last resort" if handicap_s else "calls"
        return calls, bool(self.seats.counts[self.device.seat])

    def on(self, *events):
        for event in events:
            self.now += 1
            self.device.on(event, self.now)

    def misses(self, times, wants=SUMS):
        for _ in range(times):
            self.now += 1
            self.device.conduct.on_missed(wants, self.now - 0.5, self.now)
            self.device.grade(self.now)

    def serves(self, times, wants=SUMS):
        for _ in range(times):
            self.device.conduct.on_served(wants)
            self.device.grade(self.now)


@pytest.fixture
def patient():
    return Patient()


def test_silence_stops_a_device_at_once_and_it_counts_until_it_is_lost(patient):
    assert patient.standing == ("calls", True)
    patient.on(Event.SILENT, Event.SILENT)
    assert (patient.standing, patient.device.state_since) == (("no calls", True), 1.0)
    assert [type(messages.decode_to_device(frame)) for frame in patient.said] == [messages.Ping]
    patient.on(Event.LOST)
    assert patient.standing == ("no calls", False)
    patient.on(Event.BACK)
    assert patient.standing == ("calls", True)


def test_after_any_events_only_being_heard_ends_a_silence_and_every_state_can_be_left():
    met = set()
    for events in product(Event, repeat=4):
        patient, is_silent = Patient(), False
        for event in events:
            patient.on(event)
            is_silent = event in (Event.SILENT, Event.LOST) or (is_silent and event is not Event.BACK)
            assert (patient.standing[0] == "no calls") == is_silent, events
            met.add(patient.device.state)
        patient.on(Event.BACK)
        assert patient.standing == ("calls", True), events
    assert met == set(State)


@pytest.mark.parametrize("silence", [(), (Event.SILENT,), (Event.SILENT, Event.LOST)])
def test_three_misses_make_a_doubt_that_no_pong_ends_but_three_answers_do(patient, silence):
    patient.misses(2)
    assert patient.standing == ("calls", True)
    patient.misses(20)
    patient.on(*silence, Event.BACK)
    patient.serves(2)
    assert patient.standing == ("last resort", False)
    patient.serves(1)
    assert patient.standing == ("calls", True)


def test_answers_of_one_kind_make_up_for_no_miss_of_another(patient):
    for _ in range(3):
        patient.misses(1, PROOFS)
        patient.serves(50, SUMS)
    assert (patient.standing, patient.device.conduct.most_missed) == (("last resort", False), PROOFS)


def test_rare_misses_and_calls_that_were_in_flight_together_make_no_doubt(patient):
    for _ in range(100):
        patient.misses(1)
        for _ in range(10):
            patient.device.conduct.on_missed(SUMS, patient.now - 0.1, patient.now)
        patient.device.grade(patient.now)
        assert patient.standing == ("calls", True)
        patient.serves(3)


def test_after_a_pardon_one_miss_brings_the_doubt_back(patient):
    patient.misses(3)
    patient.device.conduct.pardon()
    patient.on(Event.FIT, Event.BACK)
    assert patient.standing == ("calls", True)
    patient.misses(1)
    assert patient.standing == ("last resort", False)


def test_a_device_whose_smallest_call_outlasts_the_timeout_is_a_last_resort(patient):
    pace = patient.device.pace
    pace.on_pong(0.1)
    pace.on_probe(2 * RULES.most_timeout_s, 1, 1.0)
    patient.serves(10)
    assert patient.standing == ("last resort", False)
    pace.on_probe(0.2, 1, 1.0)
    patient.serves(1)
    assert patient.standing == ("calls", True)


def test_nobody_is_blamed_for_what_was_asked_before_the_dispatchers_own_pause():
    timeouts = Timeouts(RULES)
    assert timeouts.is_over(0.0, 1.0, 1.1 + timeouts.seconds)
    assert not timeouts.is_over(0.0, 1.0, 0.9 + timeouts.seconds)
    timeouts.stalled_until = 0.5
    assert not timeouts.is_over(0.0, 1.0, 100.0)


@pytest.mark.parametrize(("missed", "served"), [(BOTH, [SUMS, PROOFS]), (SUMS, [BOTH]), (PROOFS, [BOTH])])
def test_a_doubt_ends_by_the_calls_that_a_device_gets_once_its_link_has_changed(patient, missed, served):
    patient.misses(3, missed)
    for wants in served:
        assert patient.standing == ("last resort", False)
        patient.serves(3, wants)
    assert patient.standing == ("calls", True)
