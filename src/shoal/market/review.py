"""Looks over the devices that are already placed, for those that would be worth more elsewhere."""

import itertools
import math
import random
from collections import defaultdict
from collections.abc import Iterator

from shoal.market import placement, sparing
from shoal.market.cover import Move
from shoal.market.devices import LIVE, Device, Network
from shoal.market.holdings import FleetHoldings
from shoal.market.volunteers import Volunteers

SAMPLED_DEVICES = 5000  # A larger fleet has enough to spare in any sample.
# A rollout keeps the origin full for hours, so each review can start only a few downloads.
SAMPLED_FOR_ROLLOUT, BUSY_ORIGIN = 500, 0.8
HOT = 2.5  # Times the mean demand.
SAMPLED_LARGE, SAMPLED_SPARES = 100, 32
HOLDINGS_PER_ROUND, HOLDINGS_A_PRICING = 2000, 5


def dearest_move(holdings: FleetHoldings, device: Device | None = None) -> float:
    """The most that any slot offers to a holder of another."""
    if holdings.downloads.late:
        return float("inf")
    return float(holdings.book.moving_prices(device, for_rollout=True).max())


def movable(holdings: FleetHoldings, device: Device) -> bool:
    """It serves all that it was given. For a first copy, a download of less importance is given up too."""
    unproven = [holding for holding in device.holdings.values() if holding.standing is not LIVE]
    if not device.holdings or not device.fit or device.network.falling or len(unproven) > 1:
        return False
    return not unproven or (not unproven[0].cached and holdings.book.unsupplied > 0)


def find_movers(
    holdings: FleetHoldings, volunteers: Volunteers, devices: list[Device], rng: random.Random
) -> Iterator[None]:
    """Yields whenever it has done a round's worth."""
    dearest: dict[tuple[Network, int], float] = {}
    work = 0
    for device in _sample(holdings, devices, rng):
        if work >= HOLDINGS_PER_ROUND:
            work = 0
            yield
        work += 1 + len(device.holdings)
        volunteers.offer(device)
        full = device.free_bytes < holdings.catalogue.slice_bytes or device.missing()
        if not full or not movable(holdings, device):
            continue
        if (kind := (device.network, device.size_class)) not in dearest:
            dearest[kind] = dearest_move(holdings, device)
            work += HOLDINGS_A_PRICING
        if dearest[kind] >= holdings.rules.urgent_price:
            staying = min(value for value, _ in placement.spares(holdings, device))
            if dearest[kind] > holdings.rules.move_gain * staying:
                volunteers.offer_move(device, staying)


def _sample(holdings: FleetHoldings, devices: list[Device], rng: random.Random) -> list[Device]:
    if len(devices) <= SAMPLED_DEVICES:
        return devices
    book = holdings.book
    is_routine = book.incoming.any() and not book.unsupplied and holdings.downloads.used_share > BUSY_ORIGIN
    return rng.sample(devices, SAMPLED_FOR_ROLLOUT if is_routine else SAMPLED_DEVICES)


def bring_home(holdings: FleetHoldings, volunteers: Volunteers, now: float) -> None:
    """Devices give up their slices away from home that are no longer scarce. Many take turns."""
    work = 0
    for device in list(itertools.islice(holdings.spanning, HOLDINGS_PER_ROUND)):
        if (work := work + len(device.holdings)) > HOLDINGS_PER_ROUND + len(device.holdings):
            break
        del holdings.spanning[device]
        abroad = [holding for holding in device.holdings.values() if holding.slot.cell != device.cell]
        if not abroad or device.is_guest:
            continue
        holdings.spanning[device] = None
        if _steady(device) and not placement.stands_in(holdings, device):
            for holding in abroad:
                if not holdings.book.scarce_without(device, holding.slot):
                    holdings.remove(device, holding)
            if not device.holdings:
                holdings.release(device, now)
            holdings.recount(device, now)
            volunteers.offer(device)


def reclaim_staged(holdings: FleetHoldings, devices: list[Device], rng: random.Random) -> Iterator[Move]:
    """The caller makes each move before it asks for the next."""
    for device in rng.sample(devices, min(len(devices), SAMPLED_FOR_ROLLOUT)):
        if not holdings.downloads.admits(holdings.rules.urgent_price):
            return
        if reclaimed := sparing.reclaim(holdings, device):
            yield Move(device, *reclaimed)


def gather_hot_slices(holdings: FleetHoldings, rng: random.Random) -> Iterator[Move]:
    """Large devices come first, and fill up with first copies. Once those are spare, they make way for the
    slots that are so hot that every such device should hold them: it then sends one sum for all of those.
    """
    book, catalogue = holdings.book, holdings.catalogue
    hot = defaultdict(list)
    for slot in sorted(catalogue.slots, key=lambda slot: -slot.heat):
        if slot.heat > HOT and slot.takes_requests and not slot.outgoing:
            hot[slot.cell].append(slot)
    large = list(holdings.spread.large) if hot else []
    for device in rng.sample(large, min(len(large), SAMPLED_LARGE)):
        lacked = next((slot for slot in hot[device.cell or 0] if slot.info.hash not in device.holdings), None)
        if not lacked or lacked.heat * len(device.holdings) < catalogue.layer_slices:
            continue
        spares = [
            holding
            for holding in device.holdings.values()
            if holding.slot.heat < 1
            and holding.slot.takes_requests
            and holding.slot.info.size_bytes >= lacked.info.size_bytes > device.free_bytes
        ]
        worth = {holding: book.staying(device, holding) for holding in spares[:SAMPLED_SPARES]}
        is_free = device.computes(lacked) and device.fit and _steady(device)
        if is_free and min(worth.values(), default=math.inf) < holdings.rules.urgent_price:
            yield Move(device, [min(worth, key=worth.__getitem__)], lacked)


def emigrants(holdings: FleetHoldings) -> Iterator[tuple[Device, int]]:
    """For each cell that is waited for, the fastest device that the strongest cell can spare.

    Prompts queue at the first layer however strong it is, and load makes devices seem slower. So the
    numbers of holders, which have no such error, must be uneven too.
    """
    by_cell, gain = holdings.catalogue.by_cell, holdings.rules.cell_gain
    for target in holdings.book.demand.weak_cells:
        holders = {cell: sum(slot.present + slot.away for slot in slots) for cell, slots in by_cell.items()}
        capacity = {
            cell: sum(slot.capacity + slot.away_capacity for slot in slots) for cell, slots in by_cell.items()
        }
        source = max(by_cell, key=lambda cell: (holders[cell] > gain * holders[target], capacity[cell]))
        if holders[source] <= gain * holders[target]:
            continue
        most = (capacity[source] - gain * capacity[target]) / (1 + gain)
        residents = dict.fromkeys(device for slot in by_cell[source] for device in slot.live)
        fitting = [
            device for device in residents if device.cell == source and 0 < device.pieces_per_s <= most
        ]
        fitting.sort(key=lambda device: -device.pieces_per_s)
        if device := next((device for device in fitting if _spare(holdings, device)), None):
            yield device, target


def _steady(device: Device) -> bool:
    return all(holding.standing is LIVE for holding in device.holdings.values())


def _spare(holdings: FleetHoldings, device: Device) -> bool:
    slots = [holding.slot for holding in device.holdings.values()]
    needed = any(
        holdings.book.scarce_without(device, slot) or holdings.book.demand.waited_s(slot) for slot in slots
    )
    return device.size_class > 0 and _steady(device) and not needed
