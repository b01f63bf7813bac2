"""What the fleet is made of, and who was turned away lately. No decision depends on these."""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Iterable
from typing import Any, NamedTuple

from msgspec.structs import asdict

from shoal.market.devices import Device
from shoal.market.forecast import Cohort
from shoal.wire.messages import TOO_OLD_RETRY_S

REMEMBERED_S = 2 * TOO_OLD_RETRY_S
MAX_REMEMBERED = 100_000
MAX_LISTED = 8  # Anybody can make a release up.
UNSTATED = "0.1"


class _Entry(NamedTuple):
    release: str
    slow: bool
    budget_bytes: int
    pieces_per_s: float
    link_bytes_per_s: float


class Census:
    """It counts each device as it changes, since a walk over a large fleet would hold up the leader."""

    def __init__(self) -> None:
        self._turned_away = OrderedDict[str, tuple[str, float]]()  # Why and when, the earliest first.
        self._causes = Counter[str]()
        self._entries: dict[Device, _Entry] = {}  # Of those that are present.
        self._releases = Counter[str]()
        self._slow = 0
        self._cohorts = defaultdict[int, Cohort](Cohort)  # By the budget's power of two.

    def note(self, turned_away: dict[str, str], admitted: Iterable[str], now: float) -> None:
        if self._turned_away:
            for device in admitted:
                self._forget(device)
        for device, cause in turned_away.items():
            self._forget(device)
            self._turned_away[device] = cause, now
            self._causes[cause] += 1

    def follow(self, device: Device) -> None:
        if before := self._entries.get(device):
            self._count(before, -1)
        if device.present:
            release = next(iter(device.reports.values())).release or UNSTATED
            entry = self._entries[device] = _Entry(
                release, device.slow, device.budget_bytes, device.pieces_per_s, device.link_bytes_per_s
            )
            self._count(entry, 1)
        elif before:
            del self._entries[device]

    def tick(self, now: float) -> None:
        while self._turned_away:
            device, (_, at) = next(iter(self._turned_away.items()))
            if len(self._turned_away) <= MAX_REMEMBERED and now - at < REMEMBERED_S:
                break
            self._forget(device)

    def describe(self) -> dict[str, Any]:
        return {
            "releases": dict(self._releases.most_common(MAX_LISTED)),
            "turned_away": dict(+self._causes),
            "slow_devices": self._slow,
            "cohorts": [asdict(each) for _, each in sorted(self._cohorts.items()) if each.devices],
        }

    def _count(self, entry: _Entry, sign: int) -> None:
        self._releases[entry.release] += sign
        if not self._releases[entry.release]:
            del self._releases[entry.release]
        if entry.slow:
            self._slow += sign
            return
        cohort = self._cohorts[entry.budget_bytes.bit_length()]
        cohort.devices += sign
        cohort.budget_bytes += sign * entry.budget_bytes
        cohort.pieces_per_s += sign * entry.pieces_per_s
        cohort.links += sign if entry.link_bytes_per_s else 0
        cohort.link_bytes_per_s += sign * entry.link_bytes_per_s

    def _forget(self, device: str) -> None:
        if earlier := self._turned_away.pop(device, None):
            self._causes[earlier[0]] -= 1
