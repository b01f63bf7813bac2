"""Shares out the origin: first copies get all that they can use, and other downloads what is left.

No link speed is assumed. A download claims what its link was seen to take, or else a guess.
"""

import math
from collections import defaultdict, deque
from dataclasses import dataclass, field

from shoal.market.book import is_first_copy
from shoal.market.catalogue import Slot
from shoal.market.devices import COMING, Device, Holding
from shoal.market.links import QUICK_S, Links
from shoal.market.rules import Rules

SAMPLES, SAMPLE_S = 3, 0.9
SATURATED_SHARE = 0.97
LIMIT_MEMORY_S = 5.0  # As long as the samples of a rate reach back.
ECHO_S = 1.0  # Until a pause has reached its device.
MAX_RUNNING = 4000
OUTAGE_WITNESSES = 8  # When this many trusted devices stall and nobody advances, the origin is to blame.
OUTAGE_MEMORY_S = 120.0


@dataclass(slots=True)
class Download:
    holding: Holding
    newcomer: bool
    began_at: float | None  # None if it began from a part, or was paused.
    advanced_at: float
    loaded_bytes: int
    samples: deque[tuple[float, int]] = field(default_factory=lambda: deque(maxlen=SAMPLES))
    bytes_per_s: float | None = None  # None until measured.
    claim: float = 0.0  # The bytes a second that it would take from an origin with room.
    held_back: bool = False  # The origin sets its pace, not its link.
    first: bool = False  # Requests are waiting for it.

    @property
    def left_bytes(self) -> int:
        return self.holding.slot.info.size_bytes - self.loaded_bytes


class Downloads:
    def __init__(self, rules: Rules) -> None:
        self.origin_bytes_per_s = 0.0
        self.running: dict[Device, Download] = {}  # The paused ones too.
        self.late: dict[Slot, float] = {}  # Awaited slots that a good link could fill sooner: seconds to go.
        self.measured_bytes_per_s = 0.0
        self.paused = 0
        self.origin_down = False
        self._rules, self._links = rules, Links()
        self._claimed = 0.0
        self._firsts = 0
        self._limits: deque[tuple[float, float]] = deque()  # When the origin was full, and its top rate then.
        self._advanced_at = 0.0

    @property
    def _fair_share(self) -> float:
        """What each awaited download can count on."""
        return self.origin_bytes_per_s / max(1, self._firsts or len(self.running) - self.paused)

    def admits(self, price: float) -> bool:
        if self.origin_down or is_first_copy(price):
            return not self.origin_down
        share = self._rules.urgent_share if price >= self._rules.urgent_price else self._rules.spare_share
        if self.paused or len(self.running) >= MAX_RUNNING:
            return False
        return self._claimed < share * self.origin_bytes_per_s

    def overtakes(self, device: Device) -> list[tuple[Slot, float]]:
        """The late slots that this device would fill clearly sooner, with their seconds to go."""
        pace = self._pace(device) / self._rules.late_factor if self.late else 0.0
        return [(slot, left_s) for slot, left_s in self.late.items() if slot.info.size_bytes < pace * left_s]

    def follow(self, device: Device, now: float, roomy: bool) -> None:
        """Track the slice that the device should be downloading now, if any."""
        holding = device.missing() if device.present and not device.leaving else None
        download = self.running.get(device)
        if download and download.holding is not holding:
            self._end(device, download, now, roomy)
            download = None
        if holding is None:
            return
        info = holding.slot.info
        loaded_bytes = min(device.loaded_bytes, info.size_bytes) if device.loading == info.hash else 0
        if download is None:
            self._begin(
                device,
                Download(
                    holding,
                    not device.trusted,
                    None if loaded_bytes or holding.paused else now,
                    now,
                    loaded_bytes,
                ),
            )
        elif loaded_bytes > download.loaded_bytes and not holding.paused:
            self._advance(download, loaded_bytes, now)
            device.stalled = False

    def judge(self, now: float, rollout_holders: int) -> list[Device]:
        """Takes stock, about once a second. Returns the devices whose downloads have just stalled."""
        stalled = self._find_stalled(now)
        self._measure(now)
        self._find_late(rollout_holders)
        return stalled

    def make_way(self, now: float) -> list[Device]:
        """Pauses what would slow a first copy, and resumes what fits again. Returns the devices affected."""
        room = self._rules.urgent_share * self.origin_bytes_per_s
        affected = []
        others = [pair for pair in self.running.items() if pair[1].claim and not pair[1].first]
        if others and self._firsts and self._claimed > self.origin_bytes_per_s:
            self._limits.append((now + ECHO_S, self.origin_bytes_per_s / (len(self.running) - self.paused)))
            for device, download in sorted(others, key=lambda pair: -pair[1].left_bytes):
                if self._claimed > room:
                    self._set_paused(device, download, True, now)
                    affected.append(device)
        paused = [pair for pair in self.running.items() if pair[1].holding.paused]
        for device, download in sorted(paused, key=lambda pair: pair[1].left_bytes):
            if download.first or self._fits(device, download):
                self._set_paused(device, download, False, now)
                affected.append(device)
        return affected

    def _fits(self, device: Device, download: Download) -> bool:
        if self._firsts and self._claimed + self._link_claim(device, download) > self.origin_bytes_per_s:
            return False
        return self._claimed < self._rules.urgent_share * self.origin_bytes_per_s

    def _begin(self, device: Device, download: Download) -> None:
        slot = download.holding.slot
        self.running[device] = download
        device.network.newcomers_loading += download.newcomer
        late = self.late.pop(slot, None) is not None
        download.first = not slot.live and not slot.filling and (late or not slot.present)
        self._firsts += download.first
        self.paused += download.holding.paused
        self._book(device, download)

    def _advance(self, download: Download, loaded_bytes: int, now: float) -> None:
        """Rates count from the first news of progress, which may include what an earlier try had fetched."""
        download.loaded_bytes = loaded_bytes
        download.advanced_at = self._advanced_at = now
        samples = download.samples
        if not samples or now - samples[-1][0] >= SAMPLE_S:
            samples.append((now, loaded_bytes))
            if len(samples) > 1:
                download.bytes_per_s = (loaded_bytes - samples[0][1]) / (now - samples[0][0])

    def _end(self, device: Device, download: Download, now: float, roomy: bool) -> None:
        del self.running[device]
        self._claimed -= download.claim
        self._firsts -= download.first
        self.paused -= download.holding.paused
        device.network.newcomers_loading -= download.newcomer
        device.stalled = False
        if download.holding.cached:
            self._advanced_at = now
            if (
                download.bytes_per_s is None and download.began_at and not roomy
            ):  # It was too quick to be measured.
                rate = download.holding.slot.info.size_bytes / max(QUICK_S, now - download.began_at)
                self._links.note(device, rate, exact=not self._limits)

    def _set_paused(self, device: Device, download: Download, paused: bool, now: float) -> None:
        self.paused += paused - download.holding.paused
        download.holding.paused = paused
        download.began_at, download.advanced_at, download.bytes_per_s = None, now, None
        download.samples.clear()
        self._book(device, download)

    def _book(self, device: Device, download: Download) -> None:
        claim = 0.0 if download.holding.paused or device.stalled else self._link_claim(device, download)
        self._claimed += claim - download.claim
        download.claim = claim

    def _link_claim(self, device: Device, download: Download) -> float:
        if download.bytes_per_s and not download.held_back:
            return download.bytes_per_s
        guess = self._links.possible(device) if self._firsts else self._links.likely(device)
        guess = guess or download.holding.slot.info.size_bytes / QUICK_S
        return max(guess, download.bytes_per_s or 0.0)

    def _pace(self, device: Device) -> float:
        """Of a download that the device began now. 0 if nothing is known."""
        return min(self._fair_share, self._links.likely(device))

    def _expected_pace(self, device: Device, download: Download) -> float:
        if download.holding.paused:  # It takes over from a running one only if clearly better.
            return self._pace(device) / self._rules.late_factor
        if download.bytes_per_s is None or download.held_back:
            return self._pace(device)
        return download.bytes_per_s

    def _find_stalled(self, now: float) -> list[Device]:
        stall_s = self._rules.stall_s
        stalled = {
            device: download
            for device, download in self.running.items()
            if now - download.advanced_at > stall_s and not download.holding.paused
        }
        witnesses = sum(not d.newcomer and now - d.advanced_at < OUTAGE_MEMORY_S for d in stalled.values())
        self.origin_down = witnesses >= OUTAGE_WITNESSES and now - self._advanced_at > stall_s
        for download in stalled.values():
            download.bytes_per_s = None
            download.samples.clear()
        marked = [] if self.origin_down else [device for device in stalled if not device.stalled]
        for device in marked:
            device.stalled = True
        return marked

    def _measure(self, now: float) -> None:
        rates = {device: d.bytes_per_s for device, d in self.running.items() if d.bytes_per_s}
        self.measured_bytes_per_s = sum(rates.values())
        mean = self.measured_bytes_per_s / max(1, len(rates))
        load = sum(download.bytes_per_s or min(mean, download.claim) for download in self.running.values())
        if rates and load >= SATURATED_SHARE * self.origin_bytes_per_s:
            self._limits.append((now, sorted(rates.values())[len(rates) * 9 // 10]))
        while self._limits and self._limits[0][0] < now - LIMIT_MEMORY_S:
            self._limits.popleft()
        limit = min((top_rate for _, top_rate in self._limits), default=math.inf)
        for device, rate in rates.items():
            download = self.running[device]
            download.held_back = rate * self._rules.late_factor >= limit
            self._links.note(device, rate, exact=not download.held_back)
        self._links.review()
        for device, download in self.running.items():
            self._book(device, download)
            device.slow_link = self._links.crawls(device)

    def _find_late(self, rollout_holders: int) -> None:
        """Of a slot's downloads, only as many are awaited as it lacks holders: those that will end first."""
        racing: dict[Slot, list[tuple[float, Download]]] = defaultdict(list)
        for device, download in self.running.items():
            slot = download.holding.slot
            download.first = not slot.live and not slot.filling
            if download.holding.standing is COMING and len(slot.live) < (
                rollout_holders if slot.filling else 1
            ):
                pace = self._expected_pace(device, download)
                racing[slot].append((download.left_bytes / pace if pace else 0.0, download))
        best_pace = min(self._fair_share, self._links.best_bytes_per_s) / self._rules.late_factor
        self.late = {}
        for slot, race in racing.items():
            race.sort(key=lambda entry: entry[0])
            lacking = rollout_holders - len(slot.live) if slot.filling else 1
            for _, download in race[lacking:]:
                download.first = False
            all_downloading = len(race) == slot.present - len(slot.live)
            if all_downloading and len(race) >= lacking:
                left_s, _ = race[lacking - 1]
                if slot.info.size_bytes < best_pace * left_s:
                    self.late[slot] = left_s
        self._firsts = sum(download.first for download in self.running.values())
