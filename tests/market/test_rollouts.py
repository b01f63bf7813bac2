"""A whole new version: in which order devices take it, what that costs, and staging."""

from pathlib import Path

import msgspec
import pytest

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.market import cover, review
from shoal.market.forecast import Cohort, forecast
from shoal.market.market import Market
from tests.market.bazaar import SIZE, Bazaar, layers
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
