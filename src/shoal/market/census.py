"""Which releases the devices run, and who was turned away lately. No decision depends on these."""

from collections import Counter, OrderedDict
from collections.abc import Iterable

from shoal.market.devices import Device
from shoal.wire.messages import TOO_OLD_RETRY_S

REMEMBERED_S = 2 * TOO_OLD_RETRY_S
MAX_REMEMBERED = 100_000
MAX_LISTED = 8  # Anybody can make a release up.
UNSTATED = "0.1"


class Census:
    def __init__(self) -> None:
        self._turned_away = OrderedDict[str, tuple[str, float]]()  # Why and when, the earliest first.
        self._causes = Counter[str]()
        self._releases: Counter[str] | None = None  # Counted at most once a tick.

    def note(self, turned_away: dict[str, str], admitted: Iterable[str], now: float) -> None:
        if self._turned_away:
            for device in admitted:
                self._forget(device)
        for device, cause in turned_away.items():
            self._forget(device)
            self._turned_away[device] = cause, now
            self._causes[cause] += 1

    def tick(self, now: float) -> None:
        self._releases = None
        while self._turned_away:
            device, (_, at) = next(iter(self._turned_away.items()))
            if len(self._turned_away) <= MAX_REMEMBERED and now - at < REMEMBERED_S:
                break
            self._forget(device)

    def describe(self, devices: Iterable[Device]) -> dict[str, dict[str, int]]:
        if self._releases is None:
            reports = (next(iter(each.reports.values())) for each in devices if each.present and each.reports)
            self._releases = Counter(report.release or UNSTATED for report in reports)
        return {"releases": dict(self._releases.most_common(MAX_LISTED)), "turned_away": dict(+self._causes)}

    def _forget(self, device: str) -> None:
        if earlier := self._turned_away.pop(device, None):
            self._causes[earlier[0]] -= 1
