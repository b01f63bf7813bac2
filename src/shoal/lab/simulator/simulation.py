"""The main loop: the fleet reports, the market clears, and the truth is measured."""

import math
import random
from collections.abc import Callable
from functools import partial

from shoal.lab import recovery
from shoal.lab import scenario as events
from shoal.lab.scenario import Scenario
from shoal.lab.simulator import faults, load
from shoal.lab.simulator.devices import is_stranger
from shoal.lab.simulator.figures import Figures
from shoal.lab.simulator.fleet import NOTICE_S, BySlot, SimulatedFleet
from shoal.lab.simulator.versions import SimulatedVersion, calibrate, make_version, tokens_per_s
from shoal.market.catalogue import Offering
from shoal.market.market import Market
from shoal.market.roster import LARGE_FLEET
from shoal.model.picks import Picks
from shoal.steward.rollout import Rollout

STEP_S = 0.5
BUSY_ROUNDS_A_STEP, SHORT_ROUNDS_A_STEP = 25, 50  # A large fleet's are short.
LOAD_EVERY_STEPS = 4
MAX_LOAD_SAMPLES = 400
BALANCE_S = 3.0
JOIN_S = 30.0
MAX_SETTLE_S = 900.0
UNTHROTTLED_BYTES_PER_S = 1e18
DRAIN_S = 60.0  # Until the last chat on a replaced version ends.
FAILOVER_S = 4.0
DISPATCHER = "dispatcher"


class Simulation:
    def __init__(
        self,
        scenario: Scenario,
        market_factory: Callable[[], Market] = Market,
        calibration: Callable[[SimulatedVersion, random.Random], Picks] = calibrate,
    ) -> None:
        self.fleet = SimulatedFleet(scenario)
        self.figures = Figures()
        self._scenario, self._market_factory = scenario, market_factory
        self._rng = scenario.stream("events")
        self._rollout = Rollout()
        self._calibration = calibration
        self._picks: dict[str, Picks] = {}
        self._versions: dict[str, SimulatedVersion] = {}
        self._serving = self._wanted = self._draining = self._add_version(scenario.stream("model"))
        self._listed = [self._serving.name]
        self._switched_at = -DRAIN_S
        self._zero = float("inf")
        self._uncovered_from_s: dict[str, float] = {}
        self._gaps: list[recovery.Gap] = []
        self._served_at_s: float | None = None
        self._carried_share, self._waits, self._balanced_at = 1.0, BySlot(), 0.0
        self._deaf_until = self._published_sent_tb = 0.0
        self._rebuilding = True
        self._elect()

    def run(self) -> dict[str, float | None]:
        scenario, fleet = self._scenario, self.fleet
        if scenario.start == "warm":
            self.warm_up()
            self._zero = fleet.now + scenario.ramp_s
        else:
            self._zero = fleet.now
            for device in fleet.devices:
                fleet.after(self._rng.uniform(0, faults.RETURN_S), partial(fleet.connect, device))
        for device in fleet.devices:
            faults.churn(fleet, device, self._rng)
        while self._time_s < 0:
            self.step()
        for event in scenario.events:
            fleet.after(event.at_s, partial(self._play, event))
        self._run_timed()
        figures = recovery.coverage_fields(scenario, self._gaps) | recovery.rollout_fields(
            scenario, self._served_at_s
        )
        return {name: value and round(value, 3) for name, value in (self.figures.report() | figures).items()}

    def warm_up(self, join_s: float = JOIN_S) -> None:
        """The fleet joins in random order, and settles with downloads that take no time."""
        fleet = self.fleet
        fleet.origin.throttled = False
        self.market.origin_bytes_per_s = UNTHROTTLED_BYTES_PER_S
        for device in fleet.devices:
            fleet.after(self._rng.uniform(0, join_s), partial(fleet.connect, device))
        joined_at = fleet.now + join_s
        while fleet.now <= joined_at or not (self.market.settled or fleet.now > joined_at + MAX_SETTLE_S):
            self.step()
        fleet.origin.throttled = True
        self.market.origin_bytes_per_s = fleet.origin.bytes_per_s

    def step(self) -> None:
        fleet = self.fleet
        fleet.advance(STEP_S)
        if fleet.now < self._deaf_until:
            return
        self._balance()
        self.market.report(DISPATCHER, fleet.report(self._demand(), self._waits, self._rebuilding), fleet.now)
        self._rebuilding = False
        for _ in range(BUSY_ROUNDS_A_STEP if len(fleet.devices) < LARGE_FLEET else SHORT_ROUNDS_A_STEP):
            for grant in self.market.clear(fleet.now).get(DISPATCHER, ()):
                fleet.grant(grant)
            if not self.market.busy:
                break
        self._roll_out()

    def _run_timed(self) -> None:
        fleet, figures = self.fleet, self.figures
        steps = round(self._scenario.duration_s / STEP_S)
        load_every_steps = max(LOAD_EVERY_STEPS, steps // MAX_LOAD_SAMPLES)
        fleet.downloads, fleet.swaps = 0, []
        self._measure_coverage()
        fleet.origin.sent_bytes[:] = 0
        for step in range(steps):
            before = fleet.downloads
            self.step()
            self._measure_coverage()
            if step % load_every_steps == 0:
                self._measure_load(load_every_steps * STEP_S)
            figures.peak_downloads = max(figures.peak_downloads, int(fleet.origin.running.sum()))
            figures.downloads_last_quarter += (fleet.downloads - before) * (step >= 0.75 * steps)
        self._gaps += [recovery.Gap(from_s, self._time_s, True) for from_s in self._uncovered_from_s.values()]
        first = next(iter(self._versions.values()))
        figures.moved_share = recovery.moved_share(
            self._scenario, fleet.swaps, first.picks, self._wanted.picks
        )
        figures.downloads = fleet.downloads
        strangers = [device.number for device in fleet.devices if is_stranger(device.group)]
        could_send_bytes = fleet.origin.bytes_per_s * self._scenario.duration_s
        figures.stranger_origin_share = float(fleet.origin.sent_bytes[strangers].sum()) / could_send_bytes

    @property
    def _time_s(self) -> float:
        return self.fleet.now - self._zero

    @property
    def _sent_tb(self) -> float:
        return float(self.fleet.origin.sent_bytes.sum()) / 1e12

    def _measure_coverage(self) -> None:
        fleet, figures = self.fleet, self.figures
        now_s, before = self._time_s, self._uncovered_from_s
        self._uncovered_from_s = {
            digest: before.get(digest, now_s) for digest in self._uncovered(self._serving)
        }
        for digest in before.keys() - self._uncovered_from_s.keys():
            downloaded = fleet.landed_at.get(digest, -math.inf) - self._zero > before[digest]
            self._gaps.append(recovery.Gap(before[digest], now_s, downloaded))
        if not self._uncovered_from_s:
            return
        if all(self._uncovered(self._versions[name]) for name in self._listed):
            figures.incomplete_s += STEP_S
        noticed = (
            now_s > min(self._uncovered_from_s.values()) + NOTICE_S[1] + 1 and fleet.now > self._deaf_until
        )
        if noticed and not self.market.uncovered(self._serving.name):
            figures.falsely_covered_s += STEP_S

    def _measure_load(self, until_next_s: float) -> None:
        figures, version = self.figures, self._serving
        rate = tokens_per_s(self._scenario, self._time_s)
        if rate and (unserved := load.unserved(self.fleet, version, rate)):
            figures.overloaded_until_s = self._time_s + until_next_s
            carried = 1 - unserved / (rate * sum(version.picks.values()))
            figures.least_carried_share = min(figures.least_carried_share, carried)

    def _uncovered(self, version: SimulatedVersion) -> list[str]:
        return [digest for digest in version.picks if not self.fleet.holders.get(digest)]

    def _balance(self) -> None:
        """Chats wait for each token, so the busiest slice sets their pace."""
        rate = tokens_per_s(self._scenario, self._time_s) if self._zero < float("inf") else 0.0
        if rate and self.fleet.now >= self._balanced_at + BALANCE_S:
            self._balanced_at = self.fleet.now
            self._carried_share, waits = load.throttled(load.utilisation(self.fleet, self._serving, rate))
            pairs = zip(self._serving.slices, waits.tolist(), strict=True)
            self._waits = [(info.layer, info.hash, wait) for info, wait in pairs if wait > 1]

    def _demand(self) -> BySlot:
        if self._zero == float("inf"):
            return []
        tokens = tokens_per_s(self._scenario, self._time_s) * self._carried_share * STEP_S
        draining = max(0.0, 1 - (self.fleet.now - self._switched_at) / DRAIN_S)
        serving = self._serving.picks
        demand = [(info.layer, info.hash, tokens * serving[info.hash]) for info in self._serving.slices]
        if draining:  # New hot experts take their full load at once, which is the harder case.
            old = [info for info in self._draining.slices if info.hash not in serving]
            demand += [
                (info.layer, info.hash, draining * tokens * self._draining.picks[info.hash]) for info in old
            ]
        return demand

    def _play(self, event: events.Event) -> None:
        fleet = self.fleet
        if isinstance(event, events.Outage | events.DropSlice | events.Pause):
            self._silence(event)
        elif isinstance(event, events.Slow):
            faults.slow(
                fleet, faults.victims(fleet, event, self._serving, self._rng), event.for_s, event.factor
            )
        elif isinstance(event, events.KeepOldWeights):
            for device in faults.victims(fleet, event, self._serving, self._rng):
                device.right_weights = set(self._serving.picks)
        elif isinstance(event, events.Publish):
            self._publish(event)
        elif isinstance(event, events.StopOrigin):
            faults.stop_origin(fleet, event.for_s)
        elif isinstance(event, events.CoordinatorEvent):
            self._deaf_until = fleet.now + (FAILOVER_S if self._scenario.coordinators > 1 else event.for_s)
            self.market.lose(DISPATCHER, fleet.now)
            self._rebuilding = True
            if event.which in ("leader", 0):
                self._elect()

    def _silence(self, event: events.Outage | events.DropSlice | events.Pause) -> None:
        fleet, figures = self.fleet, self.figures
        lost = faults.victims(fleet, event, self._serving, self._rng)
        wiped = 0 if isinstance(event, events.Pause) else round(event.wiped * len(lost))
        faults.silence(fleet, lost, event.for_s, wiped, self._rng)
        figures.wiped_devices += wiped

    def _publish(self, event: events.Publish) -> None:
        fleet, figures = self.fleet, self.figures
        self._wanted = version = self._add_version(
            self._scenario.stream("model", event.seed), self._wanted, event.changed
        )
        figures.event_at_s, self._served_at_s = event.at_s, None
        self._published_sent_tb = self._sent_tb
        # Each slice that is downloaded adds at most one of the fastest devices.
        unserved = load.unserved(fleet, version, tokens_per_s(self._scenario, event.at_s))
        if unserved and not self._uncovered(version):
            fastest = max(device.pieces_per_s for device in fleet.devices)
            figures.overload_bound_s = event.at_s + recovery.download_s(self._scenario, unserved / fastest)

    def _roll_out(self) -> None:
        now = self.fleet.now
        listed, serving = self._rollout.step(
            self._listed,
            self._serving.name,
            self._wanted.name,
            copied=lambda version: True,
            carries=self.market.carries,
            busy=[self._draining.name] if now < self._switched_at + DRAIN_S else [],
            elapsed_s=STEP_S,
        )
        if (listed, serving) == (self._listed, self._serving.name):
            return
        if serving != self._serving.name:
            self._draining, self._serving, self._switched_at = self._serving, self._wanted, now
            self._served_at_s, self._balanced_at = self._time_s, 0.0
            self.figures.rollout_sent_tb = self._sent_tb - self._published_sent_tb
        self._listed = listed
        self._follow()

    def _elect(self) -> None:
        self.market = self._market_factory()
        self.market.origin_bytes_per_s = self.fleet.origin.bytes_per_s
        self._follow()

    def _follow(self) -> None:
        versions = {name: self._versions[name].layers for name in self._listed}
        cells = list(range(self._scenario.model.layers))
        offering = Offering(
            cells, versions, self._serving.name, picks=self._picks, successor=self._listed[-1]
        )
        self.market.follow(offering, self.fleet.now)

    def _add_version(
        self, rng: random.Random, base: SimulatedVersion | None = None, changed: float = 1.0
    ) -> SimulatedVersion:
        version = make_version(self._scenario.model, f"v{len(self._versions)}", rng, base, changed)
        self._versions[version.name] = version
        self._picks[version.name] = self._calibration(version, self._scenario.stream("picks", version.name))
        self.fleet.sizes |= {info.hash: info.size_bytes for info in version.slices}
        return version
