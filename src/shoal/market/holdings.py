"""Who holds what. Every grant is booked here before the next is made, so a herd cannot pile on one slice."""

import heapq
import itertools
import math

from shoal.market.book import Book
from shoal.market.catalogue import Catalogue, Slot
from shoal.market.devices import AWAY, COMING, LIVE, NONE, Device, Holding, SupplyKind
from shoal.market.downloads import Downloads
from shoal.market.links import QUICK_S
from shoal.market.rules import Rules
from shoal.market.spread import Spread

REBOOK_RATIO = 1.25  # A smaller change of speed is noise.
UNMEASURED_PIECES_PER_S = 30.0  # Until any device has been measured.


class FleetHoldings:
    def __init__(self, catalogue: Catalogue, rules: Rules) -> None:
        self.rules = rules
        self.downloads = Downloads(rules)
        self.changed: dict[Device, None] = {}  # Devices whose grant must be sent.
        self.edits = 0  # Rises with every slot that is granted or taken back.
        self._inherited_at: float | None = None
        self.struck: list[Device] = []  # Newcomers that have just failed to deliver.
        self.spanning: dict[Device, None] = {}  # Devices that were given a slice away from home.
        self._typical_pieces_per_s = UNMEASURED_PIECES_PER_S
        self._alarms: list[tuple[float, int, Device]] = []
        self._order = itertools.count()
        self.catalogue, self.book, self.spread = catalogue, Book(catalogue, rules), Spread()

    def restock(self, catalogue: Catalogue) -> None:
        """The caller has each device give up what is retired, before it is given anything else."""
        self.catalogue = catalogue
        self.edits += 1
        self.book.restock(catalogue)
        self.downloads.late.clear()
        self.downloads.unable.clear()

    @property
    def roomy(self) -> bool:
        """Whether the origin is so fast that a device may be given all its slices at once."""
        return self.catalogue.model_bytes <= QUICK_S * self.downloads.origin_bytes_per_s

    def inherit(self, now: float) -> None:
        """A device was found at work under an earlier leader's grant."""
        if self._inherited_at is None:
            self._inherited_at, self.book.inherited = now, True

    def tick(self, now: float) -> None:
        self.book.inherited = self._inherited_at is not None and now < self._inherited_at + self.rules.grace_s

    def settle(self, device: Device, cell: int | None) -> None:
        """Give the device a new home, or none."""
        device.cell = cell
        self.spread.follow(device)
        if any(holding.slot.cell != cell for holding in device.holdings.values()):
            self.spanning[device] = None

    def resize(self, device: Device, size_class: int) -> None:
        """It keeps what it holds. A version with slices of another size resizes the whole fleet."""
        booked = [(holding, holding.standing, holding.capacity) for holding in device.holdings.values()]
        for holding, _, _ in booked:
            self.book.enter(device, holding, NONE, 0.0)
        device.size_class = size_class
        self.spread.follow(device)
        for entry in booked:
            self.book.enter(device, *entry)

    def add(self, device: Device, slot: Slot, now: float) -> None:
        """Grant a slot. It is booked by the next `recount`."""
        cached = slot.info.hash in device.cached
        device.holdings[slot.info.hash] = Holding(slot, cached, now + self.rules.proof_s)
        device.held_bytes += slot.info.size_bytes
        if slot.cell != device.cell:
            self.spanning[device] = None
        self.changed[device] = None
        self.edits += 1

    def remove(self, device: Device, holding: Holding) -> None:
        self.book.enter(device, holding, NONE, 0.0)
        del device.holdings[holding.slot.info.hash]
        device.held_bytes -= holding.slot.info.size_bytes
        self.changed[device] = None
        self.edits += 1

    def release(self, device: Device, now: float) -> None:
        for holding in list(device.holdings.values()):
            self.remove(device, holding)
        self.settle(device, None)
        self.downloads.follow(device, now, self.roomy)

    def recount(self, device: Device, now: float) -> None:
        """Bring the book in line with what is known of the device."""
        self.downloads.follow(device, now, self.roomy)
        if not device.holdings:
            return
        self._measure(device)
        incoming_share, outgoing_share = self._rollout_shares(device)
        all_live, is_expected = True, not device.leaving and now < device.slow_since + self.rules.slow_grace_s
        for digest, holding in device.holdings.items():
            if holding.paused and holding.cached:  # It ended before the pause reached the device.
                holding.paused, self.changed[device] = False, None
            if digest in device.proven:
                standing = LIVE
                if holding.standing is not LIVE:
                    self.excuse(device)
            else:
                standing, all_live = self._standing(device, holding, now), False
            if device.leaving or device.slow:
                standing = AWAY if standing is LIVE and is_expected else NONE
            slot = holding.slot
            share = incoming_share if slot.incoming else outgoing_share if slot.outgoing else device.share
            is_devoted_anew = standing is LIVE and holding.devoted_capacity != device.devoted_share
            if standing is not holding.standing or holding.capacity != share or is_devoted_anew:
                self.book.enter(device, holding, standing, share)
        if all_live:
            device.wake_at = math.inf  # No proof is left to wait for.
        if device.slow and is_expected:
            self.wake(device, device.slow_since + self.rules.slow_grace_s)

    def share_origin(self, now: float) -> None:
        paused = [] if self.roomy else self.downloads.make_way(now)
        for device in paused + self.downloads.resume(now):
            self.changed[device] = None
            self.excuse(device)

    def wake(self, device: Device, at: float) -> None:
        """Have the device looked at again at that time, or earlier."""
        if at < device.wake_at:
            device.wake_at = at
            heapq.heappush(self._alarms, (at, next(self._order), device))

    def due(self, now: float) -> list[Device]:
        devices = []
        while self._alarms and self._alarms[0][0] <= now:
            at, _, device = heapq.heappop(self._alarms)
            if at == device.wake_at:
                device.wake_at = math.inf
                devices.append(device)
        return devices

    def _standing(self, device: Device, holding: Holding, now: float) -> SupplyKind:
        """Of a holding that is not live."""
        if holding.standing is LIVE or holding.standing is AWAY:
            holding.prove_by = now + self.rules.proof_s
            self.excuse(device)
        if not device.present:
            if now < device.excused_until:
                counted = device.trusted or holding.standing is not NONE
                # Chats are waiting for a slot's only holder, so its replacement does not.
                alone = holding.slot.present == (holding.standing is LIVE or holding.standing is COMING)
                return COMING if counted and (now < device.orphaned_until or not alone) else NONE
            self.strike(device)
            return AWAY if holding.cached and device.trusted else NONE
        is_late = now >= holding.prove_by if holding.cached else device.stalled
        if self._marks_time(device, holding, now) or is_late:
            if holding.cached or not self.downloads.origin_down:
                self.strike(device)
            return NONE
        if holding.cached:
            self.wake(device, holding.prove_by)
        elif device.seems_unable or (
            device.slow_link and holding.slot.live
        ):  # A first copy is overtaken instead.
            return NONE
        if not device.trusted and device.network.distrusted(self.rules.free_strikes):
            return NONE
        return COMING

    def _marks_time(self, device: Device, holding: Holding, now: float) -> bool:
        """A new grant, download or connection starts its own clock, but not this one."""
        info = holding.slot.info
        loaded_bytes = min(device.loaded_bytes, info.size_bytes) if device.loading == info.hash else 0
        reached_bytes = info.size_bytes if holding.cached else loaded_bytes
        loading = device.missing()
        if reached_bytes > device.furthest_bytes or (loading and loading.paused):
            device.furthest_bytes, device.advance_by = reached_bytes, now + self.rules.proof_s
        if now < device.advance_by:
            self.wake(device, device.advance_by)
        return now >= device.advance_by

    def excuse(self, device: Device) -> None:
        """It has proved a slice, or it was the market that broke off its download."""
        device.furthest_bytes = -1

    def strike(self, device: Device) -> None:
        if not device.trusted and not device.struck:
            device.struck = True
            self.struck.append(device)

    def _rollout_shares(self, device: Device) -> tuple[float, float]:
        """For an incoming and an outgoing slot. One version serves at a time, so each has all of it."""
        held, incoming, outgoing = len(device.holdings), 0, 0
        if len(self.catalogue.by_version) > 1:
            for holding in device.holdings.values():
                incoming += holding.slot.incoming
                outgoing += holding.slot.outgoing
        whole = device.share * held
        device.devoted_share = whole / incoming if incoming else 0.0
        return whole / max(1, held - outgoing), whole / max(1, held - incoming)

    def _measure(self, device: Device) -> None:
        """Split the device's capacity evenly between its slices."""
        share = (device.pieces_per_s or self._typical_pieces_per_s) / len(device.holdings)
        if not device.share / REBOOK_RATIO < share < device.share * REBOOK_RATIO:
            device.share = share
            self._typical_pieces_per_s *= (share * len(device.holdings) / self._typical_pieces_per_s) ** 0.05
