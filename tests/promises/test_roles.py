"""The promises hold while a cell is split by role, whatever happens to either dispatcher."""

from collections import Counter
from dataclasses import replace
from itertools import count

import pytest

from shoal.dispatch.roles.roles import Reached
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire.proof_messages import Proved, Unproved
from shoal.wire.row_messages import Health
from tests.engine.hosting import Link
from tests.promises import rig as rigs
from tests.promises.lies import add_to_sums
from tests.promises.simulation import ChainSimulation, ShapesSimulation, Simulation
from tests.promises.station import Station
from tests.promises.wires import NEAR_S


@pytest.fixture(autouse=True)
def told(monkeypatch):
    """Dispatchers are busy, and the primary dials its standby. Counts their messages by kind."""
    told, moment, proofs = Counter(), count().__next__, {}

    class PairedStation(Station):
        cpu_share, standby, offer = 0.9, None, staticmethod(lambda offer: offer)

        def __init__(self, rig, name):
            rig.rules = replace(rig.rules, split_hold_s=0.5)
            super().__init__(rig, name)
            if name != "d2":  # A proof counts under a live lease at either of the two.
                self.witness.moment, self.witness._called_at[PROOFS] = moment, proofs
            if name == "d0":
                self.every(0.2, self.dial)
            self.hang_up = lambda: None

        def dial(self):
            if self.standby:
                return
            other = self.standby = self.rig.stations["d1"]

            def carry(to, link, message):
                told[type(message)] += 1
                if isinstance(message, Health):
                    message = Health(message.cells, message.starvation, other.offer(message.offer))
                self.rig.after(NEAR_S, to.act, to._take, link, message)

            def hang_up():
                self.hang_up = other.hang_up = lambda: None
                self.standby = None
                for station, link in (self, near), (other, far):
                    link.closed = True
                    self.rig.after(NEAR_S, station.act, station.dispatcher.on_link_closed, link)

            near = Link(lambda message: carry(other, far, message))
            far = Link(lambda message: carry(self, near, message))
            self.hang_up = other.hang_up = near.close = far.close = hang_up
            self.tell(near, Reached(0))

        def crash(self):
            super().crash()
            self.hang_up()

    monkeypatch.setattr(rigs, "Station", PairedStation)
    return told


def busy_pair(offer=lambda offer: offer):
    rig = rigs.Rig(2)
    rig.stations["d1"].offer = offer
    rig.device(delay_s=0.002), rig.phones()
    rig.warm_up()
    return rig, [rig.chat([number] * 5, 40) for number in range(3)]


def test_every_promise_holds_under_random_faults(told):
    met = sum((Simulation(seed).play() for seed in (2, 4, 7, 8)), Counter())
    assert met["wrong"] and met["stale"] and told[Proved]


@pytest.mark.parametrize("simulation", [ChainSimulation, ShapesSimulation])
def test_so_they_do_with_drafts_and_with_two_versions(simulation, told):
    assert simulation(4).play()["wrong"] and told[Proved]


@pytest.mark.parametrize("name", ["d0", "d1"])
@pytest.mark.parametrize("fault", ["crash", "pause"])
def test_replies_end_though_either_stops_while_proofs_are_away(name, fault, told):
    rig, replies = busy_pair()
    rig.run_until(
        lambda: told[Proved] > 3 and any(each.away for each in rig.station.dispatcher._roles.splits.values())
    )
    getattr(rig.stations[name], fault)()
    rig.finish(*replies)
    rig.stations[name].wake()
    rig.settle()


def test_a_wrong_sum_is_caught_by_the_standbys_terms(told):
    rig, replies = busy_pair()
    rig.run_until(lambda: told[Proved] > 3)
    rig.devices[0].lie = add_to_sums(1, kinds=(SUMS,))
    rig.finish(*replies)
    assert rig.rollbacks and rig.station.barred_s(rig.devices[0])
    rig.settle()


def test_a_cell_merges_once_its_load_has_fallen(told):
    rig, replies = busy_pair()
    rig.run_until(lambda: told[Proved] > 3)
    assert rig.station.dispatcher.metrics()["split_cells"]
    for station in rig.stations.values():
        station.cpu_share = 0.1
    rig.finish(*replies)
    rig.run(3)
    proved = told[Proved]
    rig.finish(rig.chat([9] * 5, 5))
    assert told[Proved] == proved and not rig.station.dispatcher.metrics()["split_cells"]


def test_proofs_come_back_from_a_standby_that_has_lost_its_devices(told):
    rig, replies = busy_pair()
    rig.run_until(lambda: told[Proved] > 3 and rig.stations["d1"].dispatcher._roles.prover.orders)
    for wire in rig.stations["d1"].wires:
        wire.close()
    rig.finish(*replies)
    assert told[Unproved]
    rig.settle()


@pytest.mark.parametrize("name", ["d0", "d1"])
@pytest.mark.parametrize(("grade", "stays_split"), [(1, True), (2, False)])
def test_only_a_bad_limp_ends_a_split(name, grade, stays_split, told):
    rig, replies = busy_pair()
    rig.stations[name].dispatcher.starvation.grade = grade
    rig.run(0.5)
    replies.append(rig.chat([9] * 5, 150))
    rig.run(1)
    assert rig.station.dispatcher.metrics()["split_cells"] == stays_split
    rig.finish(*replies)


@pytest.mark.parametrize("offer", [None, (0, b"other keys")], ids=["an earlier release", "another secret"])
def test_a_standby_that_cannot_prove_alike_is_sent_no_rows(offer, told):
    rig, replies = busy_pair(lambda _: offer)
    rig.finish(*replies)
    assert told[Health] and not told[Proved] and not rig.stations["d1"].answers
