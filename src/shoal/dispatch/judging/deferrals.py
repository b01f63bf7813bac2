"""Claims that can't be judged yet, for lack of their keys or of the store.

A device claims again as soon as it is told of a deferral. So the word is held back, each time for as long
as that device's claims of that run have waited in all. Time is counted in commits.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice

LEAST_WAIT_COMMITS = 2  # So that a whole commit passes, which shows whether the claim is too old.


@dataclass
class _Held:
    since: int
    due: int = 0
    ids: list[int] = field(default_factory=list)


class Deferrals:
    def __init__(self, tell: Callable[[ConnectedDevice, str, list[int]], None]) -> None:
        self._tell = tell
        self._held: dict[tuple[ConnectedDevice, bytes], _Held] = {}
        self._now = self._count = 0

    def hold(self, device: ConnectedDevice, run: bytes, claim_id: int) -> None:
        held = self._held.setdefault((device, run), _Held(self._now))
        if not held.ids:
            held.due = self._now + max(LEAST_WAIT_COMMITS, self._now - held.since)
        held.ids.append(claim_id)
        self._count += 1
        if self._count > limits.HELD_CLAIMS:
            self._release(device, held, "claims_deferred")

    def tick(self) -> None:
        self._now += 1
        for (device, run), held in list(self._held.items()):
            if held.due <= self._now or not device.connected:
                self._release(device, held, "claims_deferred")
            if not device.connected:
                del self._held[device, run]

    def review(self, is_in_time: Callable[[bytes], bool], *, store_is_back: bool) -> None:
        for device, run in list(self._held):
            if store_is_back or not is_in_time(run):
                fate = "claims_deferred" if is_in_time(run) else "claims_refused"
                self._release(device, self._held.pop((device, run)), fate)

    def _release(self, device: ConnectedDevice, held: _Held, fate: str) -> None:
        ids, held.ids = held.ids, []
        self._count -= len(ids)
        if ids:
            self._tell(device, fate, ids)
