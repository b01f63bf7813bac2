"""Which slots a device should take: the dearest that fit, from as few layers as possible."""

from collections import Counter

import numpy as np

from shoal.market.book import Prices
from shoal.market.catalogue import RETIRED, Shelf, Slot
from shoal.market.devices import NONE, Device
from shoal.market.holdings import Holdings
from shoal.market.spread import distance_class

UNAVAILABLE = -1.0


def recall(holdings: Holdings, device: Device, now: float) -> None:
    """Grant a device without a home what needs no new download: its last grant, or else what it has."""
    catalogue = holdings.catalogue
    if not device.told:  # Only an earlier leader's grant is news.
        granted = next((r.granted for r in reversed(device.reports.values()) if r.granted), [])
        device.inherited = bool(device.cached)
        # A leader that was cut off may have reached the device last, through its own dispatchers alone.
        lacking = {digest for _, digest in granted if digest not in device.cached}
        followed = not lacking or device.loading in lacking
        if followed and (slots := [slot for key in granted if (slot := catalogue.by_key.get(key))]):
            _settle_among(holdings, device, slots)
            _add_all(holdings, device, slots, now)
            return
    at_hand = [*device.cached, device.loading] if device.loading else device.cached
    slots = sorted(
        (slot for digest in at_hand for slot in catalogue.by_hash.get(digest, ())),
        key=lambda slot: slot.index,
    )
    if slots:
        _settle_among(holdings, device, slots)
        scarce = holdings.book.scarce(device.network)
        home = set(home_slots(holdings, device))
        wanted = [slot for slot in slots if slot in home]
        _add_all(holdings, device, wanted + [slot for slot in slots if scarce[slot.index]], now)


def home_slots(holdings: Holdings, device: Device) -> list[Slot]:
    if device.shelf:
        return device.shelf.slots
    return [] if device.cell is None else holdings.catalogue.by_cell[device.cell]


def offers(holdings: Holdings, device: Device, room_bytes: int) -> Prices:
    """The device's prices, without the slots that it holds or cannot fit."""
    catalogue = holdings.catalogue
    prices = holdings.book.prices(device.network)
    if room_bytes < catalogue.slice_bytes:
        prices[catalogue.sizes > room_bytes] = UNAVAILABLE
    for digest in device.holdings:
        for slot in catalogue.by_hash[digest]:
            prices[slot.index] = UNAVAILABLE
    return prices


def best_home(holdings: Holdings, device: Device, prices: Prices) -> tuple[int, Shelf | None]:
    catalogue = holdings.catalogue
    if holdings.fits_layer(device):
        crowding = holdings.spread.crowding(distance_class(device.rtt_s))
        if holdings.book.unsupplied:
            # Coverage first: only shelves that still need a first copy.
            needy = [any(not slot.present for slot in shelf.slots) for shelf in catalogue.shelves]
            crowding = np.where(needy, crowding, np.inf)
        shelf = catalogue.shelves[crowding.argmin()]
        return shelf.cell, shelf
    places = device.budget_bytes // catalogue.slice_bytes
    if places <= 1:
        return catalogue.slots[prices.argmax()].cell, None
    dearest = np.maximum.reduceat(prices, catalogue.cell_starts)
    mean = np.add.reduceat(prices, catalogue.cell_starts) / catalogue.cell_sizes
    return catalogue.slots[catalogue.cell_starts[(dearest + (places - 1) * mean).argmax()]].cell, None


def ranked(slots: list[Slot], device: Device, prices: Prices) -> list[Slot]:
    """Those on offer, best first. A slice that the device has already goes before any download."""
    price = prices.item
    priced = {slot: price(slot.index) for slot in slots}
    on_offer = sorted(slots, key=priced.__getitem__, reverse=True)
    while on_offer and priced[on_offer[-1]] < 0:
        on_offer.pop()
    if device.cached:
        on_offer.sort(key=lambda slot: slot.info.hash not in device.cached)
    return on_offer


def scarce_slots(holdings: Holdings, device: Device, prices: Prices) -> list[Slot]:
    """Those that are worth a second layer, dearest first, and no more than the device could hold."""
    catalogue, book = holdings.catalogue, holdings.book
    on_offer = prices >= 0
    (indices,) = (
        on_offer if stands_in(holdings, device) else on_offer & book.scarce(device.network)
    ).nonzero()
    best = indices[(-prices[indices]).argsort(kind="stable")]
    return [catalogue.slots[index] for index in best[: device.budget_bytes // catalogue.smallest_bytes]]


def stands_in(holdings: Holdings, device: Device) -> bool:
    """Whether it holds every slot that is short of holders. Then any other slice that it takes may free
    a device that can help."""
    few = holdings.book.few
    count = int(few.sum())
    return 0 < count <= len(device.holdings) and count == sum(
        few[h.slot.index] for h in device.holdings.values()
    )


def carry_over(holdings: Holdings, device: Device, now: float) -> None:
    """Take from the device what is no longer on offer, and settle it among the rest."""
    catalogue, held = holdings.catalogue, list(device.holdings.values())
    at_home = device.shelf.index != RETIRED if device.shelf else device.cell in catalogue.by_cell
    if not held or (at_home and all(holding.slot.index != RETIRED for holding in held)):
        return
    for holding in held:
        holdings.book.enter(device, holding, NONE, 0.0)
        if slot := catalogue.by_key.get(holding.slot.key):
            holding.slot = slot
        else:
            holdings.remove(device, holding)
    holdings.settle(device, None)
    if device.holdings:
        _settle_among(holdings, device, [holding.slot for holding in device.holdings.values()])
    holdings.recount(device, now)


def _settle_among(holdings: Holdings, device: Device, slots: list[Slot]) -> None:
    catalogue = holdings.catalogue
    counts = Counter([slot.cell for slot in slots])
    if holdings.fits_layer(device):
        crowding = holdings.spread.crowding(distance_class(device.rtt_s))
        at_hand = set(slots)
        shelves = [shelf for cell in counts for shelf in catalogue.shelves_by_cell[cell]]
        shelf = max(shelves, key=lambda s: (len(at_hand.intersection(s.slots)), -crowding[s.index]))
        holdings.settle(device, shelf.cell, shelf)
    else:
        book = holdings.book
        best = max(slots, key=lambda s: (counts[s.cell], book.risk.item(s.index) + book.load.item(s.index)))
        holdings.settle(device, best.cell)


def _add_all(holdings: Holdings, device: Device, slots: list[Slot], now: float) -> None:
    for slot in slots:
        if slot.info.hash not in device.holdings and slot.info.size_bytes <= device.free_bytes:
            holdings.add(device, slot, now)
    holdings.recount(device, now)
