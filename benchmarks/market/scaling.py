"""The market's time and memory as the fleet grows: the collective's fleet, scaled, joins all at once.

    python -m benchmarks.market.scaling [DEVICES ...]

Only the market's own calls are timed, in CPU time. Memory is the process's growth, simulator included.

At 40,000 devices the market takes 120 to 150 us of CPU and 3 KiB for each, and its longest round 47 ms (two
runs, on a shared 32-core AMD EPYC VM). On a busy 8-core VM it took 204 us, and 217 at 400,000 devices.
"""

import gc
import resource
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import numpy as np

from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.market.market import Market
from shoal.process.role import GC_THRESHOLDS
from shoal.wire.market_messages import Grant, Report

COLLECTIVE = Path(__file__).parents[2] / "scenarios" / "collective.toml"


class TimedMarket(Market):
    def __init__(self) -> None:
        super().__init__()
        self.rounds_s: list[float] = []
        self.reports_s = self.placing_s = 0.0
        self._place = self.allocator.allocate
        self.allocator.allocate = self._timed_place

    def report(self, dispatcher: str, report: Report, now: float) -> None:
        started = time.process_time()
        super().report(dispatcher, report, now)
        self.reports_s += time.process_time() - started

    def clear(self, now: float, may_decide: bool = True) -> dict[str, list[Grant]]:
        started = time.process_time()
        grants = super().clear(now, may_decide)
        self.rounds_s.append(time.process_time() - started)
        return grants

    def _timed_place(self, now: float) -> None:
        started = time.process_time()
        self._place(now)
        self.placing_s += time.process_time() - started


def measure(devices: int) -> str:
    gc.set_threshold(*GC_THRESHOLDS)  # As in the steward.
    scenario = load_scenario(COLLECTIVE)
    scale = devices / scenario.device_count
    groups = [msgspec.structs.replace(group, count=round(group.count * scale)) for group in scenario.devices]
    before_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    simulation = Simulation(msgspec.structs.replace(scenario, devices=groups), TimedMarket)
    simulation.warm_up(join_s=0)
    grown_kb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - before_kb
    market = simulation.market
    total_s = sum(market.rounds_s) + market.reports_s
    p99_ms, longest_ms = np.percentile(market.rounds_s, [99, 100]) * 1000
    settled, placing_s = market.settled, market.placing_s
    return (
        f"| {devices:,} | {placing_s / devices * 1e6:.0f} | {total_s / devices * 1e6:.0f} "
        f"| {p99_ms:.0f} | {longest_ms:.0f} | {total_s:.1f} | {grown_kb / devices:.1f} | {settled} "
        f"| {change_version(market, simulation.fleet.now) * 1000:.0f} |"
    )


def change_version(market: TimedMarket, now: float) -> float:
    """The longest step, while a version with every slice new enters the map and the old one leaves it."""
    offering, steps_s = market.holdings.catalogue.offering, []
    (old,) = offering.versions.values()
    new = [[msgspec.structs.replace(info, hash=f"new/{info.hash}") for info in layer] for layer in old]
    market.rounds_s.clear()
    for versions in (offering.versions | {"new": new}, {"new": new}):
        started = time.process_time()
        market.follow(offering._replace(versions=versions, serving="new"), now)
        steps_s.append(time.process_time() - started)
        market.clear(now)
        while market.roster.unread:
            market.clear(now)
    return max(steps_s + market.rounds_s)


if __name__ == "__main__":
    print(
        "| devices | us to place one | us in all | p99 round ms | longest ms | CPU s | KiB each | settled "
        "| longest ms in a change of version |"
    )
    for size in [int(argument) for argument in sys.argv[1:]] or [40_000, 100_000, 400_000]:
        with ProcessPoolExecutor(1) as fresh_process:
            print(fresh_process.submit(measure, size).result(), flush=True)
