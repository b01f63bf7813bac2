"""Makes room for the slices that prices leave without a holder.

Prices never move a last holder. But chats need only one whole cell of each layer, of one version, so the last
holder of anything else is worth less than a gap there. The aims are, in order: the serving version; the
wanted one, if only that fits; both; and those that only finish their chats. Nothing is given up for an aim
that does not fit, and a rollout never takes the last holder from a version that has chats.
A staged version is no aim. If a slice that the serving version lacks seems lost, the wanted one goes first.
"""

import heapq
import itertools
import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from shoal.market import packing, sparing
from shoal.market.catalogue import Catalogue, Slot
from shoal.market.devices import NONE, Device, Holding
from shoal.market.holdings import FleetHoldings
from shoal.wire.cluster_map import layer_of

SEEN_PER_ROUND = 10_000
LEAST_CANDIDATES = 500  # More than a packing needs, so that it may find a tight fit.


class Aim(NamedTuple):
    slots: list[Slot]
    in_outage: bool  # Then no chat is served, so even the last holder of one of these slots may move.
    may_repack: bool = True


class Move(NamedTuple):
    device: Device
    dropped: list[Holding]
    slot: Slot


class Cover:
    def __init__(self, holdings: FleetHoldings) -> None:
        self.engaged: set[Device] = set()  # They are changing places, which a move for a price would undo.
        self._holdings = holdings
        self._unseen: list[Device] = []  # By the survey that is under way.
        # By arithmetic, a heap of each one's budget, its place in the fleet, and itself.
        self._roomiest: dict[int, list[tuple[int, int, Device]]] = defaultdict(list)

    def survey(self, devices: Iterable[Device], now: float) -> bool:
        """A round's worth of the search for the roomiest devices. Returns whether it is over.

        No packing needs more devices than it has slices, so if these have no room, then the fleet has none.
        """
        catalogue = self._holdings.catalogue
        if not self._unseen:
            self._roomiest.clear()
            self._unseen = list(devices) if self._aims() else []
        chunk = self._unseen[-SEEN_PER_ROUND:]
        del self._unseen[-SEEN_PER_ROUND:]
        most = max(len(catalogue.slots), LEAST_CANDIDATES)
        for order, device in enumerate(chunk, len(self._unseen)):
            heap = self._roomiest[min(max(device.arithmetic, 0), catalogue.newest_arithmetic)]
            if (len(heap) < most or device.budget_bytes > heap[0][0]) and self._is_usable(device, now):
                heapq.heappush(heap, (device.budget_bytes, order, device))
                if len(heap) > most:
                    heapq.heappop(heap)
        return not self._unseen

    def forget_survey(self) -> None:
        self._unseen = []

    def moves(self, admits: Callable[[Slot], bool], now: float) -> Iterator[Move]:
        """After a survey. The caller makes each move before it asks for the next."""
        aims, self.engaged = self._aims() if self._roomiest else [], set()
        found = sorted(itertools.chain(*self._roomiest.values()), key=lambda entry: entry[1])
        fit = [device for *_, device in found if self._is_usable(device, now)]
        for aim in aims:
            needed = max((slot.arithmetic for slot in aim.slots), default=1)
            usable = [device for device in fit if device.arithmetic >= needed]
            gaps = {
                slot.filling for slot in aim.slots if not slot.present and (slot.filling or slot.outgoing)
            }
            let_off = {
                name for name, each in self._holdings.downloads.let_off.items() if each.filling in gaps
            }
            usable = [device for device in usable if device.id not in let_off]
            slots = _left_to(usable, aim.slots)
            plan = packing.around_holders(slots, usable)
            if plan is None and aim.may_repack and (plan := packing.afresh(slots, usable)):
                self.engaged = {device for device, planned in plan.items() if planned}
            if plan is not None:
                guarded = set(aim.slots) - {slot for slot in slots if aim.in_outage or slot.filling}
                for device, planned in (_first_to_go(plan) if aim.in_outage else plan).items():
                    loading = device.missing()
                    if (
                        loading
                        and device not in self.engaged
                        and (loading.slot in planned or not aim.in_outage)
                    ):
                        continue
                    for move in self._moves_of(device, planned, guarded):
                        if (aim.in_outage or admits(move.slot)) and sparing.may_take(self._holdings, *move):
                            yield move
                return

    def _aims(self) -> list[Aim]:
        """Only an outage is worth planning for while the origin is full."""
        holdings = self._holdings
        aims = _aims(holdings.catalogue)
        may_move = self.engaged or holdings.downloads.admits(holdings.rules.urgent_price)
        return aims if may_move or any(aim.in_outage for aim in aims) else []

    def _is_usable(self, device: Device, now: float) -> bool:
        """A newcomer's room is only its word."""
        if not (device.trusted and device.fit) or device.may_be_gone(now, self._holdings.rules):
            return False
        return all(holding.standing is not NONE for holding in device.holdings.values())

    def _moves_of(self, device: Device, planned: list[Slot], guarded: set[Slot]) -> Iterator[Move]:
        """Prices fill free room, one download at a time. Devices that change places are told all at once."""
        for slot in planned:
            held = device.holdings.get(slot.info.hash)
            if held and held.slot is slot:
                continue
            dropped = self._room_for(device, slot, planned, guarded)
            if dropped or (dropped is not None and device in self.engaged):
                yield Move(device, dropped, slot)
                if device not in self.engaged and not held:
                    return

    def _room_for(
        self, device: Device, slot: Slot, planned: list[Slot], guarded: set[Slot]
    ) -> list[Holding] | None:
        """What it gives up: the same slice in another cell, and its cheapest. None if that is too little."""
        if twin := device.holdings.get(slot.info.hash):
            return [twin]
        kept = {each.info.hash for each in planned}
        worth = {
            holding: self._holdings.book.staying(device, holding)
            for digest, holding in device.holdings.items()
            if digest not in kept
        }
        spares = [holding for holding in worth if holding.slot not in guarded or worth[holding] < math.inf]
        spares.sort(key=lambda holding: (holding.cached, worth[holding]))
        return device.room_from(spares, slot.info.size_bytes)


def _first_to_go(plan: packing.Plan) -> packing.Plan:
    """No other device gives up anything for a new version that needs one which may be unable to fetch it."""
    return {
        device: planned
        for device, planned in plan.items()
        if device.let_offs and any(slot.filling and slot.info.hash not in device.cached for slot in planned)
    } or plan


def _aims(catalogue: Catalogue) -> list[Aim]:
    """The best first. None while each version has holders, or will."""
    offering = catalogue.offering
    versions = [each for each in offering.versions if each not in offering.unused]
    serving = offering.serving or offering.wanted
    wanted = serving if offering.is_staged else offering.wanted
    needed, next_needed = _in_best_cells(catalogue, [serving]), _in_best_cells(catalogue, [wanted])
    outgoing = [each for each in versions if each not in (serving, wanted)]
    lacking = [
        each for each in outgoing if not all(slot.present for slot in _in_best_cells(catalogue, [each]))
    ]
    if all(slot.present for slot in needed + next_needed):
        whole = [each for each in outgoing if each not in lacking]
        return [
            Aim(_in_best_cells(catalogue, [serving, wanted, *whole, each]), False) for each in lacking[::-1]
        ]
    # One that lacks a slice anyway serves no chat that it could lose.
    draining = [each for each in outgoing if not catalogue.uncovered(each)]
    if all(slot.present for slot in needed):
        return [
            Aim(_in_best_cells(catalogue, [serving, *draining, each]), False)
            for each in [wanted, *lacking[::-1]]
        ]
    sparing = [Aim(_in_best_cells(catalogue, [serving, *draining]), True, may_repack=False)] * bool(draining)
    mending, replacing = [*sparing, Aim(needed, True)], [Aim(next_needed, True)] * (wanted != serving)
    seems_lost = any(slot.seems_lost and slot.outgoing and not slot.live for slot in needed)
    return replacing + mending if seems_lost else mending + replacing


def _in_best_cells(catalogue: Catalogue, versions: list[str]) -> list[Slot]:
    """The versions' slots in one cell of each layer: that which lacks least, above all of the first."""
    lacks: dict[int, list[int]] = defaultdict(lambda: [0] * 2 * len(versions))
    for rank, version in enumerate(versions):
        for slot in catalogue.by_version[version]:
            lacks[slot.cell][2 * rank] += not slot.present
            lacks[slot.cell][2 * rank + 1] += not slot.live
    best: dict[int, int] = {}
    for cell in sorted(lacks, key=lambda cell: (lacks[cell], cell)):
        best.setdefault(layer_of(cell), cell)
    slots = (slot for version in versions for slot in catalogue.by_version[version] if not slot.only_drafts)
    return list(dict.fromkeys(slot for slot in slots if best[layer_of(slot.cell)] == slot.cell))


def _left_to(devices: list[Device], slots: list[Slot]) -> list[Slot]:
    """Those that no other device holds, or is the only one to be fetching."""
    ours = set(devices)
    held = {holding.slot for device in devices for holding in device.holdings.values()}
    return [
        slot
        for slot in slots
        if (all(map(ours.__contains__, slot.live)) if slot in held else not slot.present)
    ]
