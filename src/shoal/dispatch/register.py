"""What an operator may learn of devices: the connected, and the barred, banned or resting that have left.

It works only when it is asked, a page at a time, so no row waits for a whole list. No I/O.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Mapping
from operator import attrgetter

import msgspec
import numpy as np
from msgspec.structs import asdict

from shoal.dispatch.devices.bars import Bars
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import IN_DOUBT, State
from shoal.dispatch.devices.pace import SHORTEST_S
from shoal.dispatch.outbox import Link
from shoal.dispatch.tables import Seats
from shoal.wire.listing_messages import DevicePage, ListDevices, ListedDevice

PAGE_DEVICES, PAGE_SLICES = 1000, 1000
REMEMBERED = 10_000  # Offenders, and as many that rest.
LONGEST_REST_S = 86_400  # Nobody hears of a worker that is stopped while it rests.

# By the field of a listed device that shows it.
_ATTRIBUTES = {
    "name": "name",
    "owner": "owner",
    "address": "address",
    "network": "domain",
    "version": "release",
    "budget_bytes": "budget_bytes",
}
_ABSENT = State.ABSENT  # On Python 3.11 a member is slow to look up in its class.


class Sighting(msgspec.Struct, gc=False):
    """A device as it was last seen."""

    device: str
    name: str
    owner: str
    address: str
    network: str
    version: str
    offences: int = 0  # That were found here, and not by another dispatcher.
    offence: str = ""  # The last.


class Register:
    def __init__(self, devices: Mapping[str, ConnectedDevice], seats: Seats, bars: Bars) -> None:
        self.slice_names: Mapping[str, str] = {}  # By hash.
        # Hears who is barred or banned, the cause, for how long a bar lasts, and whether it is a stranger.
        self.on_verdict: Callable[[Sighting, str, int | None, bool], None] = lambda *verdict: None
        self._devices, self._seats, self._bars = devices, seats, bars
        self._offenders = OrderedDict[str, Sighting]()  # The latest last.
        self._banned: set[str] = set()  # Offenders whose ban has been told, and that have not been back.
        self._resting = OrderedDict[str, tuple[Sighting, float]]()  # With when each left, the latest last.
        self._unlisted: dict[Link, list[str]] = {}

    def on_offence(self, device: ConnectedDevice, offence: str, now: float) -> None:
        """Once it is barred, and before its leases end."""
        offender = self._remember(seen(device))
        offender.offences, offender.offence = offender.offences + 1, offence
        self.on_verdict(
            offender, offence, round(self._bars.left_s(device.id, now)), not device.leases.by_hash
        )

    def on_banned(self, offender: Sighting, cause: str, was_connected: bool) -> None:
        """A banned worker keeps dialling, which is no news."""
        if was_connected or offender.device not in self._banned:
            self._banned.add(offender.device)
            self.on_verdict(offender, cause, None, not was_connected)
        self._remember(offender)

    def on_gone(self, device: ConnectedDevice, now: float) -> None:
        if device.id in self._offenders or self._bars.left_s(device.id, now):
            self._remember(seen(device))
        self._resting.pop(device.id, None)
        if device.rests:
            self._resting[device.id] = seen(device), now
            if len(self._resting) > REMEMBERED:
                self._resting.popitem(last=False)

    def send_page(self, link: Link, wish: ListDevices, now: float) -> None:
        if wish.only is not None:
            self._unlisted.setdefault(link, wish.only)
        elif link not in self._unlisted:
            remembered = self._offenders.keys() | self._resting.keys()
            self._unlisted[link] = [*self._devices, *(id for id in remembered if id not in self._devices)]
        unlisted, page = self._unlisted[link], list[ListedDevice]()
        while unlisted and not page:
            ids = unlisted[-self._page_length(unlisted, wish) :]
            del unlisted[-len(ids) :]
            page = self._describe(ids, wish.details, now)
        link.send(DevicePage(page))

    def on_link_closed(self, link: Link) -> None:
        self._unlisted.pop(link, None)

    def _remember(self, offender: Sighting) -> Sighting:
        if earlier := self._offenders.pop(offender.device, None):
            offender.offences, offender.offence = earlier.offences, earlier.offence
        self._offenders[offender.device] = offender
        if len(self._offenders) > REMEMBERED:
            self._banned.discard(self._offenders.popitem(last=False)[0])
        return offender

    def _page_length(self, unlisted: list[str], wish: ListDevices) -> int:
        if "slices" not in wish.details:
            return PAGE_DEVICES
        slices = 0
        for length, id in enumerate(reversed(unlisted[-PAGE_DEVICES:]), 1):
            if (device := self._devices.get(id)) and device.grant:
                slices += len(device.grant.slots)
            if slices >= PAGE_SLICES:
                return length
        return PAGE_DEVICES

    def _describe(self, ids: list[str], details: frozenset[str], now: float) -> list[ListedDevice]:
        """A field at a time, and only those that are wanted: most of the cost is in cache misses."""
        found = list(map(self._devices.get, ids))
        devices = list(filter(None, found))
        seats, seat, names = self._seats, np.array([each.seat for each in devices], int), self.slice_names
        idles_s = (now - seats.called_at[seat]).astype(int).tolist()
        page = [
            ListedDevice(device.id, _state(device, now), idle_s=idle_s)
            for device, idle_s in zip(devices, idles_s, strict=True)
        ]
        for field in details & _ATTRIBUTES.keys():
            for listed, value in zip(page, map(attrgetter(_ATTRIBUTES[field]), devices), strict=True):
                setattr(listed, field, value)
        if "slices" in details:
            for listed, device in zip(page, devices, strict=True):
                if grant := device.grant:
                    listed.reason = grant.idle_reason
                    listed.slices = tuple([names.get(hash, hash) for _, hash in grant.slots])
        if "round_trip_ms" in details:
            for listed, trip_ms in zip(page, (1000 * seats.trip_s[seat]).round(1).tolist(), strict=True):
                listed.round_trip_ms = trip_ms if trip_ms < math.inf else None
        if "pieces_per_s" in details:
            rates = (1 / (seats.proof_s[seat] + seats.expert_s[seat]).clip(SHORTEST_S)).round(1).tolist()
            for listed, device, pieces_per_s in zip(page, devices, rates, strict=True):
                listed.pieces_per_s = pieces_per_s if device.pace.measured else None
        suspects = (self._offenders.keys() & ids) | (self._bars.devices & ids)
        for listed in [each for each in page if each.device in suspects]:
            if offender := self._offenders.get(listed.device):
                listed.offences, listed.offence = offender.offences, offender.offence
            if barred_s := self._bars.left_s(listed.device, now):
                listed.state, listed.barred_s = "barred", math.ceil(barred_s)
        gone = [self._describe_gone(id, now) for id, device in zip(ids, found, strict=True) if device is None]
        return [*page, *filter(None, gone)]

    def _describe_gone(self, id: str, now: float) -> ListedDevice | None:
        rester, left_at = self._resting.get(id, (None, -math.inf))
        if (sighting := self._offenders.get(id, rester)) is None:
            return None
        barred_s = math.ceil(self._bars.left_s(id, now))
        state = "resting" if now < left_at + LONGEST_REST_S else "gone"
        return ListedDevice(**asdict(sighting), state="barred" if barred_s else state, barred_s=barred_s)


def seen(device: ConnectedDevice) -> Sighting:
    return Sighting(device.id, device.name, device.owner, device.address, device.domain, device.release)


def _state(device: ConnectedDevice, now: float) -> str:
    if device.leaving:
        return "leaving"
    if device.state is _ABSENT or device.leases.expired(now):
        return "silent"
    if device.state in IN_DOUBT:
        return "slow"
    if device.proven:
        return "serving" if device.need.is_needed else "unneeded"
    return "loading" if device.grant and device.grant.slots else "idle"
