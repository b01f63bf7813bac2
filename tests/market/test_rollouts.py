"""A whole new version: in which order devices take it, what that costs, and staging."""

from pathlib import Path

import msgspec
import pytest

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.market import cover, review
from shoal.market.forecast import Cohort, forecast
from shoal.market.market import Market
from shoal.wire.market_messages import Speed
from tests.market.bazaar import SIZE, Bazaar, cells, layers
from tests.market.test_expected_demand import NEW, OLD, ask, join

WHOLE = Path(__file__).parents[2] / "scenarios" / "market" / "whole-rollout.toml"


def busy_fleet():
    bazaar = Bazaar(OLD)
    join(bazaar, "phone", 60, slices=1)
    join(bazaar, "laptop", 24, slices=3)
    bazaar.demand = ask(20, 20, 20, 20)
    bazaar.run(30)
    return bazaar


def holding(bazaar, version):
    return [name for name, each in bazaar.devices.items() if any(held[0] == version for held in each.proven)]


def test_a_staged_version_takes_no_device_from_the_serving_one_until_the_switch():
    bazaar = busy_fleet()
    bazaar.is_staged = True
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(60)
    assert len(holding(bazaar, "a")) == 84 and len(holding(bazaar, "b")) == 24
    assert bazaar.market.status()["rollout_wait"].endswith("needs the other devices until the switch")
    bazaar.is_staged = False
    bazaar.offer("a", a=OLD, b=NEW)
    assert not bazaar.market.carries("b")
    bazaar.run(3)
    assert bazaar.market.carries("b") and len(holding(bazaar, "b")) > 45


def lapse(bazaar, turn):
    """A holder's leases end, so it must prove its slices again."""
    name = f"laptop{turn % 3}-0"
    bazaar.mute, bazaar.devices[name].proven = {name}, []


def come_and_go(bazaar, turn):
    """Some newcomer is always downloading."""
    if earlier := bazaar.devices.get(f"guest{turn - 2}-0"):
        bazaar.leave(earlier)
    (guest,) = bazaar.join(f"guest{turn}-", 1, slices=2, network=f"cafe{turn}")
    bazaar.links[guest.device] = SIZE / 2


def churn_until(bazaar, churn, holds):
    bazaar.run(2)
    for turn in range(15):
        if holds():
            return
        churn(bazaar, turn)
        bazaar.run(2)
    pytest.fail(bazaar.market.status()["rollout_wait"])


def uneven_fleet():
    """Each device has room for both versions, but those of one cell are far slower."""
    bazaar = Bazaar(OLD, cells_per_layer=2)
    join(bazaar, "laptop", 12, slices=8)
    bazaar.run(5)
    for device in bazaar.devices.values():
        if cells(device) == {0}:
            device.speed = Speed(0.02, 0.005, 0.005)
    bazaar.demand = [(*slot.key, 20) for slot in bazaar.market.holdings.catalogue.slots]
    bazaar.run(5)
    return bazaar


def test_a_version_that_every_device_holds_does_not_wait_for_a_weak_cell():
    bazaar = uneven_fleet()
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(3)
    assert bazaar.holders("a") == bazaar.holders("b") and bazaar.market.carries("b")


@pytest.mark.parametrize("churn", [lapse, come_and_go])
def test_a_fleet_that_has_given_what_it_can_switches_though_it_is_never_still(churn):
    bazaar = uneven_fleet()
    bazaar.offer("a", a=OLD, b=NEW)
    churn_until(bazaar, churn, lambda: bazaar.market.carries("b"))


@pytest.mark.parametrize("churn", [lapse, come_and_go])
def test_staging_ends_in_a_fleet_that_is_never_still(churn):
    bazaar = busy_fleet()
    bazaar.is_staged = True
    bazaar.offer("a", a=OLD, b=NEW)
    churn_until(bazaar, churn, lambda: bazaar.market.status()["rollout_idle"])


def test_a_rollout_waits_for_its_own_slow_downloads_and_for_those_that_replace_a_large_loss():
    bazaar = busy_fleet()
    bazaar.is_staged, bazaar.links = True, {"laptop0-0": SIZE / 20}
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(15)
    assert not bazaar.market.status()["rollout_idle"]
    bazaar.run(15)
    assert bazaar.market.status()["rollout_idle"]
    for name in holding(bazaar, "b")[:16]:
        bazaar.leave(bazaar.devices[name])
    bazaar.run(3)
    join(bazaar, "relief", 8, slices=2)
    for number in range(8):  # A busy fleet spares only a second slice's room.
        bazaar.devices[f"relief{number}-0"].cached = [OLD[0][number % 4].hash]
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / 20)
    bazaar.run(15)
    assert not bazaar.market.status()["rollout_idle"]


@pytest.mark.parametrize("sessions", [25, 83])
def test_the_forecast_is_near_what_a_rollout_takes(sessions):
    scenario, foretold = load_scenario(WHOLE), []
    chats = [msgspec.structs.replace(scenario.chats[0], sessions=sessions)]

    class Asked(Market):
        def follow(self, offering, now):
            if len(offering.versions) == 2 and not foretold:
                status = self.status()
                cohorts, sizes = (
                    msgspec.convert(status["cohorts"], list[Cohort]),
                    [scenario.model.full_slice_bytes] * 16,
                )
                foretold.append(
                    forecast(sizes, 16, cohorts, status["usual_pieces_per_s"], status["origin_bytes_per_s"])
                )
            super().follow(offering, now)

    figures = Simulation(msgspec.structs.replace(scenario, chats=chats), Asked).run()
    assert foretold[0].serving_bytes / 1e12 == pytest.approx(figures["rollout_sent_tb"], rel=0.2)
    assert foretold[0].serving_s == pytest.approx(figures["rolled_out_at_s"] - 10, rel=0.2)


def test_a_fleet_that_is_looked_over_in_steps_still_finds_its_only_room(monkeypatch):
    monkeypatch.setattr(cover, "SEEN_PER_ROUND", 7)
    monkeypatch.setattr(cover, "LEAST_CANDIDATES", 1)
    monkeypatch.setattr(review, "HOLDINGS_PER_ROUND", 30)
    bazaar = Bazaar(OLD)
    bazaar.join("early", 20, slices=1)
    bazaar.join("large", 2, slices=3)
    bazaar.join("late", 20, slices=1)
    bazaar.run(5)
    bazaar.offer("a", a=OLD, b=layers(1, 2, "b", size=3 * SIZE))
    bazaar.run(30)
    assert bazaar.holders("b") == [1, 1]


def test_a_download_does_not_stall_because_the_market_reads_its_reports_late(monkeypatch):
    bazaar = Bazaar(OLD)
    bazaar.join("phone", 60, slices=1)
    bazaar.links = dict.fromkeys(bazaar.devices, SIZE / 100)
    bazaar.run(5)
    monkeypatch.setattr("shoal.market.market.READS_PER_ROUND", 1)
    for _ in range(40):
        bazaar.run(1)
        assert not any(device.stalled for device in bazaar.market.roster.devices.values())
