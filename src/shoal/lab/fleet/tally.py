"""A shard's record while it is being made. Times are on the monotonic clock until `close`."""

import math
from collections import Counter, defaultdict
from collections.abc import Set

from msgspec.structs import replace

from shoal.lab.clock import Clock
from shoal.lab.fleet.records import Answered, DownloadRecord, Earnings, Second, ShardRecord, Span, Verdicts


class Tally:
    def __init__(self) -> None:
        self.second = Second()  # Outside the timed part, one that is thrown away.
        self.verdicts = Verdicts()
        self.answered: defaultdict[str, Answered] = defaultdict(Answered)
        self.traffic: Counter[str] = Counter()
        self.downloads: list[DownloadRecord] = []
        self._seconds: list[Second] = []
        self._timed_traffic: dict[str, int] = {}
        self._holders: Counter[str] = Counter()
        self._held: defaultdict[str, list[Span]] = defaultdict(list)

    def start_second(self, devices_online: int) -> None:
        self.second = Second(devices_online=devices_online)
        self._seconds.append(self.second)

    def stop_timing(self) -> None:
        self.second, self._timed_traffic = Second(), dict(self.traffic)

    def hold(self, before: Set[str], after: Set[str], now: float) -> None:
        """One connection was a live holder of the slices `before`, and now is of those `after`."""
        for slice_hash in after - before:
            self._holders[slice_hash] += 1
            if self._holders[slice_hash] == 1:
                self._held[slice_hash].append((now, math.inf))
        for slice_hash in before - after:
            self._holders[slice_hash] -= 1
            if not self._holders[slice_hash]:
                start, _ = self._held[slice_hash].pop()
                self._held[slice_hash].append((start, now))

    def close(
        self, clock: Clock, accounts: dict[str, Earnings], lateness: dict[int, int], unsettled_devices: int
    ) -> ShardRecord:
        downloads = [
            replace(download, start_s=clock.at_s(download.start_s), end_s=clock.at_s(download.end_s))
            for download in self.downloads
            if clock.at_s(download.end_s) > 0
        ]
        held = {
            slice_hash: [(clock.at_s(start), clock.at_s(end)) for start, end in spans if clock.at_s(end) > 0]
            for slice_hash, spans in self._held.items()
        }
        return ShardRecord(
            self._seconds,
            accounts,
            self.verdicts,
            downloads,
            held,
            lateness,
            unsettled_devices,
            dict(self.answered),
            self._timed_traffic,
        )
