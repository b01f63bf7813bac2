"""Looks over the devices that are already placed, for those that would be worth more elsewhere."""

import random
from collections.abc import Iterator

from shoal.market import placement
from shoal.market.devices import LIVE, Device, Network
from shoal.market.holdings import FleetHoldings
from shoal.market.volunteers import Volunteers

SAMPLED_DEVICES = 5000  # A larger fleet has enough to spare in any sample.


def dearest_move(holdings: FleetHoldings, network: Network | None = None) -> float:
    """The most that any slot offers to a holder of another."""
    if holdings.downloads.late:
        return float("inf")
    return float(holdings.book.moving_prices(network, for_rollout=True).max())


def movable(holdings: FleetHoldings, device: Device) -> bool:
    """It serves all that it was given. For a first copy, a download of less importance is given up too."""
    unproven = [holding for holding in device.holdings.values() if holding.standing is not LIVE]
    if not device.holdings or not device.fit or device.network.falling or len(unproven) > 1:
        return False
    return not unproven or (not unproven[0].cached and holdings.book.unsupplied > 0)


def find_movers(
    holdings: FleetHoldings, volunteers: Volunteers, devices: list[Device], rng: random.Random
) -> None:
    if len(devices) > SAMPLED_DEVICES:
        devices = rng.sample(devices, SAMPLED_DEVICES)
    dearest: dict[Network, float] = {}
    for device in devices:
        volunteers.offer(device)
        full = device.free_bytes < holdings.catalogue.slice_bytes or device.missing()
        if not full or not movable(holdings, device):
            continue
        if device.network not in dearest:
            dearest[device.network] = dearest_move(holdings, device.network)
        if dearest[device.network] >= holdings.rules.urgent_price:
            staying = min(value for value, _ in placement.spares(holdings, device))
            if dearest[device.network] > holdings.rules.move_gain * staying:
                volunteers.offer_move(device, staying)


def bring_home(holdings: FleetHoldings, volunteers: Volunteers, now: float) -> None:
    """Devices give up their slices away from home that are no longer scarce."""
    for device in list(holdings.spanning):
        abroad = [holding for holding in device.holdings.values() if holding.slot.cell != device.cell]
        if not abroad:
            del holdings.spanning[device]
        elif _steady(device) and not placement.stands_in(holdings, device):
            for holding in abroad:
                if not holdings.book.scarce_without(device, holding.slot):
                    holdings.remove(device, holding)
            if not device.holdings:
                holdings.release(device, now)
            holdings.recount(device, now)
            volunteers.offer(device)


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
