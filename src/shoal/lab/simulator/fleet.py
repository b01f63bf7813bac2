"""The simulated devices and their one dispatcher: they obey grants, download, prove and fail."""

import heapq
import itertools
from collections import Counter
from collections.abc import Callable
from functools import partial

from shoal.lab.scenario import Scenario
from shoal.lab.simulator.devices import BYTES_PER_MBIT, SimulatedDevice, draw_devices, hoards
from shoal.lab.simulator.origin import Origin
from shoal.wire.market_messages import Grant, Report
from shoal.worker.downloads import PROGRESS_EVERY_S

NOTICE_S = 1.0  # Until a dispatcher reports a silent device.
PROOF_S = 0.5
FIRST_BAR_S = 60.0
RESULTS_PER_S = 20.0  # Sets how soon a device that only sometimes lies is caught.
CROWD = 5000  # More downloads than this report less often, or the naive baseline would take hours.


class Fleet:
    def __init__(self, scenario: Scenario) -> None:
        self.devices = draw_devices(scenario)
        rate = scenario.download_speedup * BYTES_PER_MBIT
        links = [device.group.down_mbit * rate for device in self.devices]
        self.origin = Origin(links, scenario.origin_gbit * 1000 * rate)
        self.now = 0.0
        self.sizes: dict[str, int] = {}
        self.holders: Counter[str] = Counter()  # The truth: who would answer rightly now.
        self.downloads = 0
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
            self._obey(device)
        while self._agenda and self._agenda[0][0] <= self.now:
            heapq.heappop(self._agenda)[-1]()
        if self.now >= self._progress_at:
            running = self.origin.running.nonzero()[0].tolist()
            self._progress_at = self.now + PROGRESS_EVERY_S * max(1, len(running) // CROWD) ** 2
            for device in map(self.devices.__getitem__, running):
                size_bytes = self.sizes[device.loading or ""]
                device.loaded_bytes = int(size_bytes - self.origin.left_bytes[device.number])
                self._news[device] = None

    def report(self, demand: list[tuple[int, str, float]], everyone: bool = False) -> Report:
        devices = [device for device in self.devices if device.online] if everyone else self._news
        self._news = {}
        return Report([device.report(self.now) for device in devices], [], demand)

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

    def silence(self, device: SimulatedDevice) -> None:
        device.faults += 1
        device.online = self.origin.running[device.number] = False
        self._set_proven(device, [])
        self.after(NOTICE_S, partial(self._tell, device))

    def revive(self, device: SimulatedDevice, wiped: bool = False) -> None:
        device.faults -= 1
        if wiped:
            device.cached.clear()
            device.loading, device.loaded_bytes = None, 0
        self.connect(device)

    def _tell(self, device: SimulatedDevice) -> None:
        self._news[device] = None

    def _obey(self, device: SimulatedDevice) -> None:
        wanted = [digest for _, digest in device.granted or ()]
        missing = next((digest for digest in wanted if digest not in device.cached), None)
        if missing != device.loading:
            device.loading, device.loaded_bytes = missing, 0
            if missing:
                self._make_room(device, wanted, self.sizes[missing])
                self.origin.left_bytes[device.number] = self.sizes[missing]
                self.downloads += 1
        self.origin.running[device.number] = missing is not None
        self._set_proven(device, [digest for digest in device.proven if digest in wanted])
        if not hoards(device.group) and any(d in device.cached and d not in device.proven for d in wanted):
            self.after(PROOF_S, partial(self._probe, device))
        self._news[device] = None

    def _make_room(self, device: SimulatedDevice, wanted: list[str], size_bytes: int) -> None:
        for digest in [digest for digest in device.cached if digest not in wanted]:
            if sum(device.cached.values()) + size_bytes > device.budget_bytes:
                del device.cached[digest]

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
        if proven != device.proven:
            self.holders.subtract(device.proven)
            self.holders.update(proven)
            device.proven = proven
