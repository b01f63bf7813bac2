"""Which slots a device should take, and which it can best give up.

A device takes the dearest slots of its home cell. Where prices are close, it takes those with the fewest
holders of its size for their demand, and ties fall at random, so that holdings overlap in many ways. It goes
abroad for a first copy, and as a last resort for a slot with under three holders or only one network, which
it gives up afterwards.
"""

from collections.abc import Sequence

import numpy as np

from shoal.market import sparing
from shoal.market.book import FIRST_COPY, RESERVE_WEIGHT, Mask, Prices
from shoal.market.catalogue import Slot
from shoal.market.devices import Device, Holding
from shoal.market.holdings import FleetHoldings

UNAVAILABLE = -1.0
EVENNESS = 0.5  # What the thinnest slot for a device's size adds to its price: less than makes it urgent.


def offers(holdings: FleetHoldings, device: Device, dropped: Sequence[Holding] = ()) -> Prices:
    """The device's prices for its free room, or for the room of slices that it would give up."""
    catalogue, book = holdings.catalogue, holdings.book
    room_bytes = device.free_bytes
    if not dropped:
        prices = book.prices(device.network)
    else:
        for_rollout = all(each.slot.outgoing for each in dropped)
        prices = book.moving_prices(device, for_rollout, is_spare=all(map(book.is_spare, dropped)))
        room_bytes += sum(each.slot.info.size_bytes for each in dropped)
    for slot, left_s in holdings.downloads.overtakes(device):
        prices[slot.index] = left_s + (RESERVE_WEIGHT / 2 if slot.filling else FIRST_COPY / 2)
    if room_bytes < catalogue.slice_bytes:
        prices[catalogue.sizes > room_bytes] = UNAVAILABLE
    if device.arithmetic < catalogue.newest_arithmetic:
        prices[catalogue.arithmetic > device.arithmetic] = UNAVAILABLE
    for digest in device.holdings:
        for slot in catalogue.by_hash[digest]:
            prices[slot.index] = UNAVAILABLE
    prices[sparing.closed(holdings, device, dropped)] = UNAVAILABLE
    return prices


def preferences(holdings: FleetHoldings, device: Device, prices: Prices, rng: np.random.Generator) -> Prices:
    """Where prices are close, it prefers the slots with the fewest holders of its size for their demand.

    Ties fall at random, so that holdings overlap in many ways, and each row has many ways to be covered.
    """
    book = holdings.book
    need = book.asked / (book.holders_by_size[device.size_class] + 0.5 + rng.random(len(prices)) / 2)
    return np.where(prices < 0, UNAVAILABLE, prices + need * (EVENNESS / (need.max() or 1.0)))


def best_home(holdings: FleetHoldings, device: Device, values: Prices) -> int:
    """The least crowded of the cells that are nearly the dearest."""
    catalogue, rules = holdings.catalogue, holdings.rules
    if device.size_class <= 1:
        return catalogue.slots[values.argmax()].cell
    dearest = np.maximum.reduceat(values, catalogue.cell_starts)
    top = dearest.max()
    bar = top / rules.move_gain if top > rules.move_gain * rules.urgent_price else min(top, 0.0)
    worth = {
        cell: value for cell, value in zip(catalogue.by_cell, dearest.tolist(), strict=True) if value >= bar
    }
    crowding = dict(zip(worth, holdings.spread.crowding(device, list(worth)), strict=True))
    return min(worth, key=lambda cell: (round(crowding[cell], 6), -worth[cell]))


def reach(holdings: FleetHoldings, device: Device, prices: Prices, may_span: bool) -> Mask:
    """The slots that it may take: those of its home, and first copies. As a last resort, scarce ones too."""
    within: Mask = (holdings.catalogue.cells == device.cell) | (prices >= FIRST_COPY / 2)
    if may_span:
        within |= stands_in(holdings, device) or holdings.book.scarce(device.network)
    return within & (prices >= 0)


def ranked(holdings: FleetHoldings, device: Device, values: Prices, within: Mask) -> list[Slot]:
    """Best first, with a margin for those at home. What the device has already goes before any download."""
    catalogue = holdings.catalogue
    (indices,) = within.nonzero()
    weights = np.where(catalogue.cells[indices] == device.cell, holdings.rules.move_gain, 1.0)
    best = indices[(-values[indices] * weights).argsort(kind="stable")]
    most = max(catalogue.layer_slices * 2, device.budget_bytes // catalogue.smallest_bytes)
    slots = [catalogue.slots[index] for index in best[:most].tolist()]
    return sorted(slots, key=lambda slot: slot.info.hash not in device.cached)


def stands_in(holdings: FleetHoldings, device: Device) -> bool:
    """Whether it holds every slot that is short of holders. Then any other slice that it takes may free
    a device that can help."""
    few = holdings.book.few
    count = int(np.count_nonzero(few))
    return 0 < count <= len(device.holdings) and count == sum(
        few[holding.slot.index] for holding in device.holdings.values()
    )


def spares(holdings: FleetHoldings, device: Device) -> list[tuple[float, list[Holding]]]:
    """What it could give up to make room, with the worth of keeping it: its cheapest slice that a rollout
    takes away, and its cheapest of all. If no one slice makes room for the largest, also several together.
    A device that is still downloading can only give up that."""
    needed_bytes = holdings.catalogue.slice_bytes - device.free_bytes
    loading = device.missing()
    held = [loading] if loading else list(device.holdings.values())
    roomy = [holding for holding in held if holding.slot.info.size_bytes >= needed_bytes]
    worth = {each: holdings.book.staying(device, each) for each in roomy or held}
    ranked = sorted(worth, key=worth.__getitem__)
    outgoing = [each for each in ranked[1:] if each.slot.outgoing and not ranked[0].slot.outgoing]
    options = [[each] for each in outgoing[:1] + ranked[:1]]
    if not roomy and (several := device.room_from(ranked, holdings.catalogue.slice_bytes)):
        options.append(several)
    return [(sum(worth[each] for each in option), option) for option in options]
