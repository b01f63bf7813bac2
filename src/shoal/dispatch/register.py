"""What an operator may learn of devices: the connected, and the barred, banned or resting that have left.

It works only when it is asked, a page at a time, so no row waits for a whole list. No I/O.
"""

import math
from collections import OrderedDict
from collections.abc import Callable, Iterator, Mapping

import msgspec
from msgspec.structs import asdict

from shoal.dispatch.devices.bars import Bars
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import IN_DOUBT, State
from shoal.dispatch.devices.pace import SHORTEST_S
from shoal.dispatch.outbox import Link
from shoal.dispatch.tables import Seats
from shoal.wire.listing_messages import DevicePage, ListDevices, ListedDevice
from shoal.wire.market_messages import Grant

PAGE_DEVICES, PAGE_SLICES = 200, 4000
REMEMBERED = 10_000  # Offenders, and as many that rest.
LONGEST_REST_S = 86_400  # Nobody hears of a worker that is stopped while it rests.
UNNEEDED_S = 60
NO_GRANT = Grant("", [])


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
        unlisted, slices = self._unlisted[link], 0
        connected, gone = list[ConnectedDevice](), list[ListedDevice]()
        while unlisted and len(connected) + len(gone) < PAGE_DEVICES and slices < PAGE_SLICES:
            if device := self._devices.get(id := unlisted.pop()):
                connected.append(device)
                slices += len(device.grant.slots) if device.grant and "slices" in wish.texts else 0
            elif listed := self._describe_gone(id, now):
                gone.append(listed)
        link.send(DevicePage([*self._describe(connected, wish.texts, now), *gone]))

    def on_link_closed(self, link: Link) -> None:
        self._unlisted.pop(link, None)

    def _remember(self, offender: Sighting) -> Sighting:
        if earlier := self._offenders.pop(offender.device, None):
            offender.offences, offender.offence = earlier.offences, earlier.offence
        self._offenders[offender.device] = offender
        if len(self._offenders) > REMEMBERED:
            self._banned.discard(self._offenders.popitem(last=False)[0])
        return offender

    def _describe(
        self, devices: list[ConnectedDevice], texts: frozenset[str], now: float
    ) -> Iterator[ListedDevice]:
        seats, seat, names = self._seats, [device.seat for device in devices], self.slice_names
        trips_ms = (1000 * seats.trip_s[seat]).round(1).tolist()
        rates = (1 / (seats.proof_s[seat] + seats.expert_s[seat]).clip(SHORTEST_S)).round(1).tolist()
        idles_s = (now - seats.called_at[seat]).astype(int).tolist()
        for device, trip_ms, pieces_per_s, idle_s in zip(devices, trips_ms, rates, idles_s, strict=True):
            grant = device.grant if device.grant and "slices" in texts else NO_GRANT
            listed = ListedDevice(
                device.id,
                _state(device, idle_s, now),
                grant.idle_reason,
                device.name if "name" in texts else "",
                device.owner if "owner" in texts else "",
                device.address if "address" in texts else "",
                device.domain if "network" in texts else "",
                device.release if "version" in texts else "",
                device.budget_bytes,
                [names.get(slice_hash, slice_hash) for _, slice_hash in grant.slots],
                trip_ms if trip_ms < math.inf else None,
                pieces_per_s if device.pace.measured else None,
                idle_s,
            )
            if offender := self._offenders.get(device.id):
                listed.offences, listed.offence = offender.offences, offender.offence
            if barred_s := self._bars.left_s(device.id, now):
                listed.state, listed.barred_s = "barred", math.ceil(barred_s)
            yield listed

    def _describe_gone(self, id: str, now: float) -> ListedDevice | None:
        rester, left_at = self._resting.get(id, (None, -math.inf))
        if (sighting := self._offenders.get(id, rester)) is None:
            return None
        barred_s = math.ceil(self._bars.left_s(id, now))
        state = "resting" if now < left_at + LONGEST_REST_S else "gone"
        return ListedDevice(**asdict(sighting), state="barred" if barred_s else state, barred_s=barred_s)


def seen(device: ConnectedDevice) -> Sighting:
    return Sighting(device.id, device.name, device.owner, device.address, device.domain, device.release)


def _state(device: ConnectedDevice, idle_s: int, now: float) -> str:
    if device.leaving:
        return "leaving"
    if device.state is State.ABSENT or device.leases.expired(now):
        return "silent"
    if device.state in IN_DOUBT:
        return "slow"
    if device.proven:
        return "unneeded" if device.is_replaceable and idle_s >= UNNEEDED_S else "serving"
    return "loading" if device.grant and device.grant.slots else "idle"
