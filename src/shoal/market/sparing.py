"""What the serving version can spare. Every way of granting a download asks `closed`.

- A version that is not wanted, and has no chats, gets nothing.
- A device deletes a slice when the next begins to come. So none gives up a serving slice for a slot whose
  downloads stand still, unless no chat can run without that slot, or a retest is due.
- A staged version may wait for days, and so may one whose downloads stand still. Each gets only room that the
  serving version would not miss, and a staged one gives that back once it is missed.
- In a rollout, a device that stalls on one version may be let off that version's downloads for a while.
"""

from collections.abc import Sequence

import numpy as np

from shoal.market.book import Mask, Prices
from shoal.market.catalogue import Slot
from shoal.market.devices import Device, Holding
from shoal.market.downloads import RETEST_S
from shoal.market.holdings import FleetHoldings


def closed(holdings: FleetHoldings, device: Device, dropped: Sequence[Holding] = ()) -> Mask:
    """By slot: whether the device may not take it, in place of `dropped` or else in its free room."""
    catalogue = holdings.catalogue
    stuck = _stuck(holdings)
    if holdings.downloads.wants_retest and _may_be_risked(holdings, dropped):
        stuck &= ~catalogue.filling
    waiting = catalogue.filling
    if not catalogue.offering.is_staged:  # While the origin is down, free room can only serve to test it.
        waiting = waiting & stuck & (not holdings.downloads.origin_down)
    refused = catalogue.unwanted
    if any(each.slot.takes_requests for each in dropped):
        refused = refused | stuck | (catalogue.filling & (device.id in holdings.downloads.unable))
    if let_off := holdings.downloads.let_off.get(device.id):
        lacked = np.array([slot.info.hash not in device.cached for slot in catalogue.slots], dtype=bool)
        refused = refused | (lacked & (catalogue.filling if let_off.filling else catalogue.outgoing))
    if waiting.any() and _would_be_missed(holdings, device, dropped):
        refused = refused | waiting
    return refused


def may_take(holdings: FleetHoldings, device: Device, dropped: Sequence[Holding], slot: Slot) -> bool:
    return not closed(holdings, device, dropped)[slot.index]


def reclaim(holdings: FleetHoldings, device: Device) -> tuple[list[Holding], Slot] | None:
    """The staged slices whose room the serving version needs, and the slot that it needs it for."""
    staged = [each for each in device.holdings.values() if each.slot.filling]
    if not staged or not device.fit or device.missing() not in (None, *staged):
        return None
    staged.sort(key=lambda each: (each.cached, -len(each.slot.live)))
    bids = _serving_bids(holdings, device, staged[:1], sum(each.slot.info.size_bytes for each in staged))
    bids[_stuck(holdings)] = 0.0
    if bids.max() < holdings.rules.urgent_price:
        return None
    slot = holdings.catalogue.slots[bids.argmax()]
    dropped = device.room_from(staged, slot.info.size_bytes)
    return (dropped, slot) if dropped else None


def unable(holdings: FleetHoldings, now: float) -> list[tuple[Device, Holding]]:
    """The stalled downloads of new slices that others have long since fetched."""
    return [
        (device, each.holding)
        for device, each in holdings.downloads.running.items()
        if each.holding.slot.filling
        and each.advanced_at < each.holding.slot.delivered_at < now - RETEST_S
        and still_served(holdings, device)
    ]


def tied_up(holdings: FleetHoldings, now: float) -> list[tuple[Device, Holding]]:
    """The stalled downloads of one version in a rollout, whose devices the other version could use."""
    catalogue, downloads = holdings.catalogue, holdings.downloads
    if not holdings.book.filling or catalogue.offering.is_staged:
        return []
    is_in_outage = bool(catalogue.uncovered(catalogue.offering.serving or ""))
    if not is_in_outage and any(slot.filling for slot in downloads.stuck):
        return []  # They could fetch nothing else, and their stalls warn others off.
    may_go_back = is_in_outage and not any(slot.filling for slot in downloads.advancing())
    return [
        (device, each.holding)
        for device, each in downloads.running.items()
        if device.stalled
        and (each.holding.slot.outgoing or (each.holding.slot.filling and may_go_back))
        and (each.holding.slot in downloads.stuck or each.advanced_at < now - RETEST_S)
    ]


def still_served(holdings: FleetHoldings, device: Device) -> list[Slot]:
    """What a stalled device has given up, but not yet deleted. It is granted last, and is in no book."""
    if not device.stalled:
        return []
    spares = (
        holdings.catalogue.by_hash.get(each) for each in sorted(device.cached) if each not in device.holdings
    )
    slots = (max(twins, key=lambda slot: slot.cell == device.cell) for twins in spares if twins)
    return [slot for slot in slots if slot.takes_requests and device.computes(slot)]


def _stuck(holdings: FleetHoldings) -> Mask:
    catalogue, downloads = holdings.catalogue, holdings.downloads
    stuck: Mask = ~holdings.book.takes_requests & downloads.stand_still
    for slot in downloads.stuck:
        twins = catalogue.by_hash.get(slot.info.hash, [])
        if not slot.takes_requests or slot.only_drafts or any(each.live for each in twins):
            stuck[[each.index for each in twins]] = True
    return stuck


def _may_be_risked(holdings: FleetHoldings, dropped: Sequence[Holding]) -> bool:
    """For a retest. That costs nothing if the devices that have stalled still have their old slices."""
    if holdings.downloads.retest_is_overdue:
        return True
    serving = (each for each in dropped if each.slot.takes_requests)
    worth = sum(holdings.book.usual_price(each.slot, without=each.capacity) for each in serving)
    stalled = (device for device in holdings.downloads.running if device.stalled)
    return worth < holdings.rules.urgent_price or all(still_served(holdings, each) for each in stalled)


def _would_be_missed(holdings: FleetHoldings, device: Device, dropped: Sequence[Holding]) -> bool:
    """The bar is lower than that of `reclaim`, so that no device goes back and forth."""
    book, rules = holdings.book, holdings.rules
    if dropped:
        serving = [each for each in dropped if each.slot.takes_requests]
        worth = sum(book.risk_without(device, each) for each in serving)
        if not _keeps_capacity(holdings, device, dropped):
            worth += sum(book.usual_price(each.slot, without=each.capacity) for each in serving)
        elif worth < _reserve_price(holdings):
            worth = 0.0
    else:
        worth = float(_serving_bids(holdings, device, (), 0).max())
    return worth >= rules.urgent_price / rules.move_gain or not book.demand.is_known


def _serving_bids(
    holdings: FleetHoldings, device: Device, dropped: Sequence[Holding], freed_bytes: int
) -> Prices:
    """What the serving slots within the device's reach offer for its room."""
    catalogue, book = holdings.catalogue, holdings.book
    bids = book.risk_prices(device.network)
    if not _keeps_capacity(holdings, device, dropped):
        bids += book.usual_load
    elif dropped:
        bids[bids < _reserve_price(holdings)] = 0.0
    within = book.takes_requests & (catalogue.sizes <= device.free_bytes + freed_bytes)
    within &= catalogue.arithmetic <= device.arithmetic
    if len(device.holdings) > len(dropped):
        within &= catalogue.cells == device.cell
    within[[slot.index for digest in device.holdings for slot in catalogue.by_hash[digest]]] = False
    return np.where(within, bids, 0.0)


def _reserve_price(holdings: FleetHoldings) -> float:
    """Only a slot that lacks its reserve, or any holder, offers so much for its risk."""
    return holdings.rules.risk_weight / 2


def _keeps_capacity(holdings: FleetHoldings, device: Device, dropped: Sequence[Holding]) -> bool:
    """A device gives its whole uplink to the serving slices that it keeps. So it can spare room for one
    other, unless a bottleneck shows that it matters which it keeps."""
    kept = [each.slot for each in device.holdings.values() if each not in dropped]
    is_first = any(slot.takes_requests for slot in kept) and not any(slot.filling for slot in kept)
    return is_first and not holdings.book.demand.is_in_wave
