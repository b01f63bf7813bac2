"""Admits downloads by what the origin can send, and notices those that are late or stalled.

No link speed is assumed: the load on the origin is the sum of the running downloads' measured rates.
"""

import statistics
from dataclasses import dataclass

from shoal.market.book import is_first_copy
from shoal.market.devices import Device, Holding
from shoal.market.rules import Rules

QUICK_S = 2.0  # Until any download is measured, each is taken to be this quick.
SAMPLE_S = 0.9
SATURATED_SHARE, SATURATION_MEMORY_S = 0.98, 8.0
MAX_RUNNING = 4000
OUTAGE_WITNESSES = 8  # When this many trusted devices stall and nobody advances, the origin is to blame.
OUTAGE_MEMORY_S = 120.0


@dataclass(slots=True)
class Download:
    holding: Holding
    newcomer: bool
    started_at: float
    advanced_at: float
    loaded_bytes: int = 0
    sampled_at: float | None = None
    sampled_bytes: int = 0
    bytes_per_s: float | None = None


class Downloads:
    def __init__(self, rules: Rules) -> None:
        self.origin_bytes_per_s = 0.0
        self.running: dict[Device, Download] = {}
        self.started = 0
        self.measured_bytes_per_s = 0.0
        self.origin_down = False
        self._rules = rules
        self._measured = 0
        self._advanced_at = 0.0
        self._saturated, self._saturated_at = False, float("-inf")

    def admits(self, price: float, size_bytes: int) -> bool:
        if is_first_copy(price):
            return not self.origin_down
        if self.origin_down or len(self.running) >= MAX_RUNNING:
            return False
        rules = self._rules
        share = rules.urgent_share if price >= rules.urgent_price else rules.spare_share
        unmeasured = len(self.running) - self._measured
        # Rates that were measured while the origin was the limit say nothing about links.
        typical = size_bytes / QUICK_S
        if not self._saturated:
            typical = (self.measured_bytes_per_s + typical) / (self._measured + 1)
        return self.measured_bytes_per_s + unmeasured * typical < share * self.origin_bytes_per_s

    def roomy(self, model_bytes: int) -> bool:
        """Whether the origin is so fast that a device may be given all its slices at once."""
        return model_bytes <= QUICK_S * self.origin_bytes_per_s

    def follow(self, device: Device, now: float) -> None:
        """Track the slice that the device should be downloading now, if any."""
        holding = device.missing() if device.present and not device.leaving else None
        download = self.running.get(device)
        if download and download.holding is not holding:
            self._end(device, download, now)
            download = None
        if holding is None:
            return
        if download is None:
            download = self.running[device] = Download(holding, not device.trusted, now, now)
            device.network.newcomers_loading += download.newcomer
            self.started += 1
        loaded_bytes = min(device.loaded_bytes, holding.slot.info.size_bytes)
        if device.loading != holding.slot.info.hash:
            return
        if download.sampled_at is None:
            download.sampled_at, download.sampled_bytes = now, loaded_bytes
        if loaded_bytes > download.loaded_bytes:
            self._advance(download, loaded_bytes, now, now - download.sampled_at)
            device.stalled = False

    def judge(self, now: float) -> list[Device]:
        """Mark the downloads that should no longer count as supply, and return their devices."""
        if self.measured_bytes_per_s >= SATURATED_SHARE * self.origin_bytes_per_s:
            self._saturated_at = now
        self._saturated = now < self._saturated_at + SATURATION_MEMORY_S
        stall_s = self._rules.stall_s
        stalled = {device: d for device, d in self.running.items() if now - d.advanced_at > stall_s}
        witnesses = sum(not d.newcomer and now - d.advanced_at < OUTAGE_MEMORY_S for d in stalled.values())
        self.origin_down = witnesses >= OUTAGE_WITNESSES and now - self._advanced_at > stall_s
        if self.origin_down:
            return []
        marked = [device for device in stalled if not device.stalled]
        for device in marked:
            device.stalled = True
            self._set_rate(stalled[device], 0.0)
        return marked + self._mark_late(now)

    def _mark_late(self, now: float) -> list[Device]:
        rates = {device: d.bytes_per_s for device, d in self.running.items() if d.bytes_per_s}
        if not rates:
            return []
        median = statistics.median(rates.values())
        late = []
        for device, rate in rates.items():
            download = self.running[device]
            holding, size_bytes = download.holding, download.holding.slot.info.size_bytes
            left_s = (size_bytes - download.loaded_bytes) / rate
            if now - download.started_at > self._rules.stall_s and (
                left_s > self._rules.late_factor * size_bytes / median
            ):
                device.slow_link = True
                if not holding.late and not holding.slot.live:
                    holding.late = True
                    late.append(device)
        return late

    def _advance(self, download: Download, loaded_bytes: int, now: float, sample_s: float) -> None:
        download.loaded_bytes = loaded_bytes
        download.advanced_at = self._advanced_at = now
        if sample_s >= SAMPLE_S:
            rate = (loaded_bytes - download.sampled_bytes) / sample_s
            self._set_rate(download, (rate + (download.bytes_per_s or rate)) / 2)
            download.sampled_at, download.sampled_bytes = now, loaded_bytes

    def _set_rate(self, download: Download, rate: float | None) -> None:
        self._measured += (rate is not None) - (download.bytes_per_s is not None)
        self.measured_bytes_per_s += (rate or 0.0) - (download.bytes_per_s or 0.0)
        download.bytes_per_s = rate

    def _end(self, device: Device, download: Download, now: float) -> None:
        self._set_rate(download, None)
        del self.running[device]
        device.network.newcomers_loading -= download.newcomer
        device.stalled = False
        if download.holding.cached:
            self._advanced_at = now
