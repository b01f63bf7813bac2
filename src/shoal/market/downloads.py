"""Shares out the origin: first copies get all that they can use, and other downloads what is left.

No link speed is assumed. A download claims what its link was seen to take, or else a guess.

A first copy starts at once, on the largest device that is free or can be spared. It is duplicated when
another device would finish it sooner, and any download that stalls is replaced. During a rollout, downloads
that serve neither it nor a thin slice get only a quarter of it. If several proven devices stall and nobody
advances, the origin is taken to be down, and only one urgent download at a time starts, to test it. A device
gets one slice at a time, unless the origin could send the whole model in 2 s. A cold start waits a little for
devices that fit a layer.
"""

import math
from collections import defaultdict, deque
from collections.abc import Container, Iterable, Iterator
from typing import NamedTuple

from shoal.market.book import is_first_copy
from shoal.market.catalogue import Slot
from shoal.market.devices import COMING, Device
from shoal.market.links import QUICK_S, Links
from shoal.market.progress import Download
from shoal.market.rules import Rules

SATURATED_SHARE = 0.97
LIMIT_MEMORY_S = 5.0  # As long as the samples of a rate reach back.
ECHO_S = 1.0  # Until a pause has reached its device.
MAX_RUNNING = 4000
OUTAGE_WITNESSES = 8  # When this many trusted devices stall and nobody advances, the origin is to blame.
OUTAGE_MEMORY_S = 120.0
STUCK_WITNESSES = 2  # One stall may be the device's own fault, so another device may try.
RETEST_S = 30.0  # So may several. One more device tries after this time, and then after twice as long.
COSTLY_RETEST_FACTOR = 16  # One that may cost a holder which the load needs waits so many times longer.
DEFERRED = -math.inf  # In place of a price.


class LetOff(NamedTuple):
    until: float
    filling: bool  # Whether it is the new version that the device is not to fetch, or the old.


class Downloads:
    def __init__(self, rules: Rules) -> None:
        self.origin_bytes_per_s = 0.0
        self.running: dict[Device, Download] = {}  # The paused ones too.
        self.late: dict[Slot, float] = {}  # Awaited slots that a good link could fill sooner: seconds to go.
        self.measured_bytes_per_s = 0.0
        self.paused = 0
        self.origin_down = False
        self.stand_still = False  # Nothing advances, though too few may have stalled to blame the origin.
        self.stuck: set[Slot] = set()  # Their downloads keep stalling. Those that run show when that ends.
        self.wants_retest = False  # One more device may try what stands still.
        self.retest_is_overdue = False
        self.unable: set[str] = set()  # Devices that could not fetch a new slice that others could.
        self.let_off: dict[str, LetOff] = {}  # By device.
        self._retest_s, self._tested_at = RETEST_S, 0.0
        self._rules, self._links = rules, Links()
        self._claimed = 0.0
        self._firsts = 0
        self._limits: deque[tuple[float, float]] = deque()  # When the origin was full, and its top rate then.
        self._advanced_at = 0.0
        self._trying = False  # Whether a download runs that has not stalled.

    @property
    def used_share(self) -> float:
        return min(1.0, max(0.0, self._claimed) / max(1.0, self.origin_bytes_per_s))

    @property
    def _fair_share(self) -> float:
        """What each awaited download can count on."""
        return self.origin_bytes_per_s / max(1, self._firsts or len(self.running) - self.paused)

    def admits(self, price: float, device: Device | None = None) -> bool:
        rules, origin = self._rules, self.origin_bytes_per_s
        if self.origin_down:
            return not self._trying and price >= rules.urgent_price
        if is_first_copy(price):
            return True
        if self.paused or len(self.running) >= MAX_RUNNING:
            return False
        if price >= rules.urgent_price:
            return self._claimed < rules.urgent_share * origin
        if device and device.network.claimed_bytes_per_s >= rules.network_share * origin:
            return False
        return self._claimed < (rules.deferred_share if price == DEFERRED else rules.spare_share) * origin

    def expected_s(self, device: Device, slot: Slot) -> float:
        """On the device's own link. 0 if nothing is known."""
        link_bytes_per_s = self._links.likely(device)
        return slot.info.size_bytes / link_bytes_per_s if link_bytes_per_s else 0.0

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
            began_at = None if loaded_bytes or holding.paused else now
            download = Download(holding, device.network, not device.trusted, loaded_bytes, now, began_at)
            self._begin(device, download)
        elif loaded_bytes > download.loaded_bytes and not holding.paused:
            if download.loaded_bytes:  # The first news may be of what an earlier try had fetched.
                device.let_offs = 0
            download.advance(loaded_bytes, now)
            self._advanced_at = now
            device.stalled = False

    def advancing(self) -> Iterator[Slot]:
        running = self.running.items()
        return (each.holding.slot for device, each in running if each.loaded_bytes and not device.stalled)

    def make_way(self, now: float) -> list[Device]:
        """Pauses what would slow a first copy, the least advanced first. Returns the devices affected."""
        if not self._firsts or self._claimed <= self.origin_bytes_per_s:
            return []
        others = [device for device, each in self.running.items() if each.claim and not each.first]
        if others:
            self._limits.append((now + ECHO_S, self.origin_bytes_per_s / (len(self.running) - self.paused)))
        paused = []
        for device in sorted(others, key=lambda device: -self.running[device].left_bytes):
            if self._claimed > self._rules.urgent_share * self.origin_bytes_per_s:
                self._set_paused(device, True, now)
                paused.append(device)
        return paused

    def resume(self, now: float) -> list[Device]:
        """Those that fit again, and those that requests now wait for. Returns the devices affected."""
        paused = [device for device, each in self.running.items() if each.holding.paused]
        resumed = []
        for device in sorted(paused, key=lambda device: self.running[device].left_bytes):
            if self.running[device].first or self._fits(device, self.running[device]):
                self._set_paused(device, False, now)
                resumed.append(device)
        return resumed

    def _fits(self, device: Device, download: Download) -> bool:
        if self._firsts and self._claimed + self._link_claim(device, download) > self.origin_bytes_per_s:
            return False
        return self._claimed < self._rules.urgent_share * self.origin_bytes_per_s

    def _begin(self, device: Device, download: Download) -> None:
        slot = download.holding.slot
        self.running[device], self._trying = download, True
        if slot.stalls >= STUCK_WITNESSES:
            self.stuck.add(slot)
        if self.wants_retest and (slot in self.stuck or not slot.takes_requests):
            self.wants_retest, self._tested_at = False, download.advanced_at
            self._retest_s *= 2
        device.network.newcomers_loading += download.newcomer
        late = self.late.pop(slot, None) is not None
        download.first = not slot.live and not slot.filling and (late or not slot.present)
        self._firsts += download.first
        self.paused += download.holding.paused
        self._book(device, download)

    def _end(self, device: Device, download: Download, now: float, roomy: bool) -> None:
        del self.running[device]
        self._set_claim(download, 0.0)
        self._firsts -= download.first
        self.paused -= download.holding.paused
        device.network.newcomers_loading -= download.newcomer
        device.stalled = False
        if not download.holding.cached:
            return
        slot = download.holding.slot
        self._advanced_at = slot.delivered_at = now
        if slot.stalls >= STUCK_WITNESSES:
            self._retest_s, self._tested_at = RETEST_S, -math.inf
        slot.stalls, slot.seems_lost, device.let_offs = 0, False, 0
        too_quick_to_measure = download.bytes_per_s is None and not roomy
        if too_quick_to_measure and download.began_at is not None:
            rate = download.size_bytes / max(QUICK_S, now - download.began_at)
            self._links.note(device, rate, exact=not self._limits)

    def _set_paused(self, device: Device, paused: bool, now: float) -> None:
        download = self.running[device]
        self.paused += 1 if paused else -1
        download.holding.paused, download.advanced_at = paused, now
        download.forget_rate()
        self._book(device, download)

    def _book(self, device: Device, download: Download) -> None:
        claim = 0.0 if download.holding.paused or device.stalled else self._link_claim(device, download)
        self._set_claim(download, claim)

    def _set_claim(self, download: Download, claim: float) -> None:
        self._claimed += claim - download.claim
        download.network.claimed_bytes_per_s += claim - download.claim
        download.claim = claim

    def _link_claim(self, device: Device, download: Download) -> float:
        guess = self._links.possible(device) if self._firsts else self._links.likely(device)
        guess = max(guess or download.size_bytes / QUICK_S, download.bytes_per_s or 0.0)
        return download.link_bytes_per_s or guess

    def _pace(self, device: Device) -> float:
        """Of a download that the device began now. 0 if nothing is known."""
        return min(self._fair_share, self._links.likely(device))

    def _expected_pace(self, device: Device, download: Download) -> float:
        if download.holding.paused:  # It takes over from a running one only if clearly better.
            return self._pace(device) / self._rules.late_factor
        return download.link_bytes_per_s or self._pace(device)

    def find_stalled(self, now: float, unread: Container[Device]) -> list[Device]:
        """Those that have just stalled. In a herd the market reads reports late, which is not their fault."""
        stall_s = self._rules.stall_s
        stalled = {
            device: download
            for device, download in self.running.items()
            if now - download.advanced_at > stall_s
            and not download.holding.paused
            and not (device in unread and _tells_of_progress(device, download))
        }
        # One that stalled while others went on has a fault of its own.
        since = max(now - OUTAGE_MEMORY_S, self._advanced_at - stall_s)
        witnesses = sum(not each.newcomer and each.advanced_at > since for each in stalled.values())
        self.origin_down = witnesses >= OUTAGE_WITNESSES and now - self._advanced_at > stall_s
        for download in stalled.values():
            download.forget_rate()
        self._trying = len(self.running) - self.paused > len(stalled)
        marked = [device for device in stalled if not device.stalled]
        for device in marked:
            device.stalled = True
            download, slot = stalled[device], stalled[device].holding.slot
            slot.stalls += not download.newcomer and download.advanced_at >= slot.delivered_at
        self._find_stuck(stalled.values(), now)
        self.let_off = {name: each for name, each in self.let_off.items() if now < each.until}
        return marked

    def _find_stuck(self, stalled: Iterable[Download], now: float) -> None:
        since = self._advanced_at - ECHO_S
        witnesses = sum(each.holding.slot.stalls > 0 and each.advanced_at > since for each in stalled)
        self.stand_still = witnesses >= STUCK_WITNESSES and now - self._advanced_at > self._rules.stall_s
        slots = (each.holding.slot for each in self.running.values())
        self.stuck = {slot for slot in slots if slot.stalls >= STUCK_WITNESSES}
        if not (self.stuck or self.stand_still):
            self._retest_s, self._tested_at = RETEST_S, now
        self.wants_retest = now >= self._tested_at + self._retest_s
        self.retest_is_overdue = (
            now >= max(self._tested_at, self._advanced_at) + COSTLY_RETEST_FACTOR * self._retest_s
        )

    def measure(self, now: float) -> None:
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

    def find_late(self, rollout_holders: int) -> None:
        """Of a slot's downloads, only as many are awaited as it lacks holders: those that will end first."""
        racing: dict[Slot, list[tuple[float, Download]]] = defaultdict(list)
        for device, download in self.running.items():
            slot = download.holding.slot
            download.first = not slot.live and not slot.filling
            needed = rollout_holders if slot.filling else 1
            if download.holding.standing is COMING and len(slot.live) < needed:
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


def _tells_of_progress(device: Device, download: Download) -> bool:
    digest = download.holding.slot.info.hash
    return any(
        digest in report.cached
        or (
            report.loading == digest and download.loaded_bytes < min(report.loaded_bytes, download.size_bytes)
        )
        for report in device.reports.values()
    )
