"""What the market costs the leader, through a large fleet's hardest moments. Exits with 1 over a limit.

    python -m benchmarks.market.leader [DEVICES]

The collective, scaled, joins all at once, loses a carrier, gets a whole new version, and changes its leader.
Each call into the market is timed in CPU time, with the collections of garbage that it sets off.
Each device is reported by two of 60 dispatchers. A report's time includes its decoding.
"""

import gc
import sys
import time
from collections import Counter, defaultdict
from itertools import islice
from pathlib import Path

import msgspec
from msgspec.structs import replace

from shoal.dispatch.reports import devices_a_report
from shoal.dispatch.rules import Rules
from shoal.lab.scenario import KillCoordinator, Outage, Publish, load_scenario
from shoal.lab.simulator.simulation import DISPATCHER, STEP_S, Simulation
from shoal.market.market import Market
from shoal.market.service import collect_garbage, rest_s
from shoal.steward.leader import MARKET_STATUS_KEPT_S
from shoal.wire.market_messages import Report

COLLECTIVE = Path(__file__).parents[2] / "scenarios" / "collective.toml"
LONGEST_CALL_S, MOST_CORES, WINDOW_S = 0.05, 0.7, 10
DISPATCHERS = 60
EVENTS = [
    Outage(at_s=5, network="carrier-0", for_s=15, wiped=0.3),
    Publish(at_s=35, seed=1, changed=1.0),
    KillCoordinator(at_s=80, which="leader", for_s=5),
]
DURATION_S = 130


class Costs:
    def __init__(self):
        self.now = 0.0
        self.longest_s = defaultdict(float)  # By call.
        self.by_window_s = Counter()

    def time(self, call, *arguments):
        gc.freeze()  # The simulator's own objects.
        began_s = time.thread_time()
        answer = call(*arguments)
        self.last_s = time.thread_time() - began_s
        self.longest_s[call.__name__] = max(self.longest_s[call.__name__], self.last_s)
        self.by_window_s[self.now // WINDOW_S] += self.last_s
        return answer


class TimedMarket:
    """Stands between the simulator and the market, and paces its rounds as the service does."""

    def __init__(self, costs):
        self._market, self._costs, self._rested_at = Market(), costs, 0.0
        self._unsent, self._has_heard_all = [{} for _ in range(DISPATCHERS)], False

    def __getattr__(self, name):
        found = getattr(self._market, name)
        return (lambda *arguments: self._costs.time(found, *arguments)) if callable(found) else found

    def report(self, _, report, now):
        self._costs.now, self._market.origin_bytes_per_s = now, self.origin_bytes_per_s
        for device in report.devices:
            for number in int(device.device), int(device.device) + 1:
                self._unsent[number % DISPATCHERS][device.device] = device
        for number, unsent in [*enumerate(self._unsent)] * round(STEP_S / Rules.review_s):
            devices = [unsent.pop(name) for name in list(islice(unsent, devices_a_report(DISPATCHERS)))]
            self._costs.time(self._hear, str(number), msgspec.msgpack.encode(Report(devices, [], [])), now)
            self._rested_at = max(now, self._rested_at) + 2 * self._costs.last_s
        self._has_heard_all = self._has_heard_all or not any(self._unsent)
        self._costs.time(self._market.report, "0", replace(report, devices=[]), now)
        for _ in range(round(STEP_S / MARKET_STATUS_KEPT_S)):
            self.status()

    def lose(self, _, now):
        self._costs.time(self._market.lose, "0", now)

    def clear(self, now):
        if self._rested_at >= now + STEP_S:
            return {}
        grants, took_s = self._costs.time(self._round, now), self._costs.last_s
        self._rested_at = max(now, self._rested_at) + took_s + rest_s(took_s, self._market.busy)
        return {DISPATCHER: list({each.device: each for some in grants.values() for each in some}.values())}

    def _hear(self, dispatcher, encoded, now):
        self._market.report(dispatcher, msgspec.msgpack.decode(encoded, type=Report), now)
        collect_garbage(self._market)

    def _round(self, now):
        grants = self._market.clear(now, self._has_heard_all)
        collect_garbage(self._market)
        return grants


def main(devices=250_000):
    scenario, costs = load_scenario(COLLECTIVE), Costs()
    scale = devices / scenario.device_count
    scenario = replace(
        scenario,
        devices=[replace(group, count=round(group.count * scale)) for group in scenario.devices],
        chats=[replace(kind, sessions=devices // 10) for kind in scenario.chats],
        origin_gbit=scenario.origin_gbit * scale,
        ramp_s=5,
        duration_s=DURATION_S,
        events=EVENTS,
    )
    Simulation(scenario, lambda: TimedMarket(costs)).run()
    cores = max(costs.by_window_s.values()) / WINDOW_S
    print("longest calls, in ms:", ", ".join(f"{name} {1000 * s:.0f}" for name, s in costs.longest_s.items()))
    print(f"{devices:,} devices: {cores:.2f} of a core in the busiest {WINDOW_S} s")
    return max(costs.longest_s.values()) > LONGEST_CALL_S or cores > MOST_CORES


if __name__ == "__main__":
    sys.exit(main(*map(int, sys.argv[1:])))
