"""The simulated devices and their one dispatcher: they obey grants, download, prove and fail."""

import heapq
import itertools
import statistics
from collections import Counter
from collections.abc import Callable
from functools import partial

from shoal.dispatch.rules import Rules
from shoal.lab.recovery import is_useless
from shoal.lab.scenario import BYTES_PER_MBIT, Scenario
from shoal.lab.simulator.devices import SimulatedDevice, draw_devices, hoards
from shoal.lab.simulator.origin import SimulatedOrigin
from shoal.wire.market_messages import Grant, Report
from shoal.worker.downloads import PROGRESS_EVERY_S

# Until both dispatchers have missed a silent device: by pings if it is watched, else by heartbeats.
THIN_NOTICE_S, ROLL_CALL_NOTICE_S, NOTICE_S = (2.0, 4.5), (3.5, 6.0), (6.0, 11.5)
SLOW_NOTICE_S = 4.0
SLOW_FACTOR, SLOW_S = (
    16,
    2.0,
)  # A dispatcher gives up on a holder that takes this many times the median, or so long.
PROOF_S = 0.5
FIRST_BAR_S = 60.0
RESULTS_PER_S = 20.0  # Sets how soon a device that only sometimes lies is caught.
CROWD = 5000  # More downloads than this report less often, or the naive baseline would take hours.

BySlot = list[tuple[int, str, float]]


class SimulatedFleet:
    def __init__(self, scenario: Scenario) -> None:
        self.devices = draw_devices(scenario)
        rate = scenario.download_speedup * BYTES_PER_MBIT
        links = [device.group.down_mbit * rate for device in self.devices]
        self.origin = SimulatedOrigin(links, scenario.origin_gbit * 1000 * rate)
        self.now = 0.0
        self.sizes: dict[str, int] = {}
        self.holders: Counter[str] = Counter()  # The truth: who would answer rightly now.
        self.landed_at: dict[str, float] = {}  # When a download of each slice last ended.
        self.notice_s = NOTICE_S
        self.downloads = 0
        self.swaps: list[
            tuple[str, str]
        ] = []  # A slice that a device deleted, and the one that took its room.
        self._median_call_s = statistics.median(_call_s(device) for device in self.devices)
        self._rng = scenario.stream("fleet")
        self._news: dict[SimulatedDevice, None] = {}
        self._agenda: list[tuple[float, int, Callable[[], None]]] = []
        self._order = itertools.count()
        self._progress_at = 0.0

    def after(self, delay_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._agenda, (self.now + delay_s, next(self._order), action))

    def advance(self, step_s: float) -> None:
        self.now += step_s
        for number in self.origin.advance(step_s):
            device = self.devices[number]
            assert device.loading is not None
            device.cached[device.loading] = self.sizes[device.loading]
            self.landed_at[device.loading], device.partial = self.now, None
            self._obey(device)
        while self._agenda and self._agenda[0][0] <= self.now:
            heapq.heappop(self._agenda)[-1]()
        thin = self.holders.total() < Rules.thin_holders * len(self.sizes) or not all(self.holders.values())
        self.notice_s = THIN_NOTICE_S if thin else NOTICE_S
        if self.now >= self._progress_at:
            running = self.origin.running.nonzero()[0].tolist()
            self._progress_at = self.now + PROGRESS_EVERY_S * max(1, len(running) // CROWD) ** 2
            for device in map(self.devices.__getitem__, running):
                size_bytes = self.sizes[device.loading or ""]
                device.loaded_bytes = int(size_bytes - self.origin.left_bytes[device.number])
                self._news[device] = None

    def report(self, demand: BySlot, waits: BySlot, everyone: bool) -> Report:
        devices = [device for device in self.devices if device.online] if everyone else self._news
        self._news = {}
        return Report([device.report(self.now) for device in devices], [], demand, waits)

    def grant(self, grant: Grant) -> None:
        device = self.devices[int(grant.device)]
        if device.online:
            device.granted = grant.slots
            self._obey(device)

    def connect(self, device: SimulatedDevice) -> None:
        """As on a new connection: it holds no lease until it is granted one."""
        if not device.faults:
            device.online, device.granted = True, None
            self._news[device] = None

    def silence(self, device: SimulatedDevice, in_a_crowd: bool = False) -> None:
        device.faults += 1
        device.online = self.origin.running[device.number] = False
        notice_s = THIN_NOTICE_S if device.loading else self.notice_s if device.proven else NOTICE_S
        notice_s = min(notice_s, ROLL_CALL_NOTICE_S if in_a_crowd else NOTICE_S)
        self._set_proven(device, [])
        self._news.pop(device, None)
        self.after(self._rng.uniform(*notice_s), partial(self._tell, device))

    def revive(self, device: SimulatedDevice, wiped: bool = False) -> None:
        device.faults -= 1
        if wiped:
            device.cached.clear()
            device.loading, device.partial, device.loaded_bytes = None, None, 0
        self.connect(device)

    def slow(self, device: SimulatedDevice, factor: float) -> None:
        device.slowness *= factor
        too_slow = is_useless(device.group) or _call_s(device) > min(
            SLOW_S, SLOW_FACTOR * self._median_call_s
        )
        proven = device.proven
        self._set_proven(device, [])
        device.too_slow = too_slow
        self._set_proven(device, proven)
        if device.online:
            self.after(SLOW_NOTICE_S, partial(self._tell, device))

    def _tell(self, device: SimulatedDevice) -> None:
        self._news[device] = None

    def _obey(self, device: SimulatedDevice) -> None:
        wanted = [digest for _, digest in device.granted or ()]
        missing = next((digest for digest in wanted if digest not in device.cached), None)
        if missing != device.loading:
            device.loading, device.loaded_bytes = missing, 0
            if missing and missing != device.partial:
                device.partial = missing
                self._make_room(device, wanted, missing)
                self.origin.left_bytes[device.number] = self.sizes[missing]
                self.downloads += 1
        self.origin.running[device.number] = missing is not None
        self._set_proven(device, [digest for digest in device.proven if digest in wanted])
        if not hoards(device.group) and any(d in device.cached and d not in device.proven for d in wanted):
            self.after(PROOF_S, partial(self._probe, device))
        self._news[device] = None

    def _make_room(self, device: SimulatedDevice, wanted: list[str], missing: str) -> None:
        for digest in [digest for digest in device.cached if digest not in wanted]:
            if sum(device.cached.values()) + self.sizes[missing] > device.budget_bytes:
                del device.cached[digest]
                self.swaps.append((digest, missing))

    def _probe(self, device: SimulatedDevice) -> None:
        leased = [digest for _, digest in device.granted or () if digest in device.cached]
        if not device.online or not leased or device.barred_until > self.now:
            return
        right = device.right_weights
        if device.group.lies == 1 or (right is not None and not right.issuperset(leased)):
            self._bar(device)
            return
        if device.group.lies and not device.proven:
            self.after(self._rng.expovariate(device.group.lies * RESULTS_PER_S), partial(self._bar, device))
        if not device.measured and is_useless(device.group):
            self.slow(device, 1.0)
        device.measured = True
        self._set_proven(device, leased)
        self._news[device] = None

    def _bar(self, device: SimulatedDevice) -> None:
        if device.online and device.barred_until <= self.now and self.origin.throttled:
            device.barred_until = self.now + FIRST_BAR_S * 2**device.bars
            device.bars += 1
            self._set_proven(device, [])
            self._news[device] = None

    def _set_proven(self, device: SimulatedDevice, proven: list[str]) -> None:
        if proven != device.proven and not device.too_slow:
            self.holders.subtract(device.proven)
            self.holders.update(proven)
        device.proven = proven


def _call_s(device: SimulatedDevice) -> float:
    return device.slowness * device.speed.rtt_s + 1 / device.pieces_per_s
