"""Grants that need no download: what a device had before, or has in its cache."""

from collections import Counter

from shoal.market.catalogue import RETIRED, Catalogue, Slot
from shoal.market.devices import NONE, Device
from shoal.market.holdings import FleetHoldings
from shoal.wire.cluster_map import layer_of


def recall(holdings: FleetHoldings, device: Device, now: float) -> None:
    """Give a device without a home its last grant, or else what it has."""
    catalogue = holdings.catalogue
    if slots := _inherited(catalogue, device):
        holdings.inherit(now)
        _settle_among(holdings, device, slots)
    else:
        loading = None if device.id in holdings.downloads.let_off else device.loading
        at_hand = [*device.cached, loading] if loading else device.cached
        found = [slot for digest in at_hand for slot in catalogue.by_hash.get(digest, ())]
        if not found:
            return
        found.sort(key=lambda slot: slot.index)
        _settle_among(holdings, device, found)
        scarce = holdings.book.scarce(device.network)
        slots = [slot for slot in found if slot.cell == device.cell]
        slots.sort(key=lambda slot: (not scarce[slot.index], slot.outgoing))
        # Their word leaves a slot scarce, so each of them would be granted the whole model.
        if device.trusted or not device.network.distrusted(holdings.rules.free_strikes):
            slots += [slot for slot in found if scarce[slot.index]]
    _add_what_fits(holdings, device, slots, now)


def count_guest(holdings: FleetHoldings, device: Device, now: float) -> None:
    """Books the slices that its dispatchers have confirmed, and that it has."""
    if not device.present or device.barred_until:
        return
    keys = (key for report in device.reports.values() for key in report.granted or ())
    slots = [slot for key in keys if key[1] in device.cached and (slot := holdings.catalogue.by_key.get(key))]
    if slots and device.cell is None:
        _settle_among(holdings, device, slots)
    _add_what_fits(holdings, device, slots, now)


def take_back_unknown(holdings: FleetHoldings, device: Device, now: float) -> None:
    """A device that has gone back to an earlier release loses the slices that it can no longer compute."""
    if unknown := [holding for holding in device.holdings.values() if not device.computes(holding.slot)]:
        for holding in unknown:
            holdings.remove(device, holding)
        if not device.holdings:
            holdings.settle(device, None)
        holdings.recount(device, now)


def carry_over(holdings: FleetHoldings, device: Device, now: float) -> None:
    """Take from the device what is no longer on offer, and deal it to the cell of its layer that needs it."""
    catalogue, held = holdings.catalogue, list(device.holdings.values())
    if device.cell is None:
        return
    cell = _neediest_twin(catalogue, device, device.cell)
    if cell == device.cell and all(holding.slot.index != RETIRED for holding in held):
        return
    for holding in held:
        holdings.book.enter(device, holding, NONE, 0.0)
        if twins := catalogue.by_hash.get(holding.slot.info.hash):
            if cell != device.cell or holding.slot.index == RETIRED:  # Or it may be a last holder.
                holding.slot = max(
                    twins, key=lambda slot: (slot.cell == cell, slot.cell == holding.slot.cell)
                )
        else:
            holdings.remove(device, holding)
            holdings.excuse(device)
    holdings.changed[device] = None
    holdings.settle(device, None)
    if device.holdings:
        _settle_among(holdings, device, [holding.slot for holding in device.holdings.values()])
    holdings.recount(device, now)


def _add_what_fits(holdings: FleetHoldings, device: Device, slots: list[Slot], now: float) -> None:
    for slot in filter(device.computes, slots):
        if slot.info.hash not in device.holdings and slot.info.size_bytes <= device.free_bytes:
            holdings.add(device, slot, now)
    holdings.recount(device, now)


def _inherited(catalogue: Catalogue, device: Device) -> list[Slot]:
    """An earlier leader's grant, if the device follows it."""
    if device.told:
        return []
    granted = next((report.granted for report in reversed(device.reports.values()) if report.granted), [])
    # A leader that was cut off may have reached the device last, through its own dispatchers alone.
    lacking = {digest for _, digest in granted if digest not in device.cached}
    if lacking and device.loading not in lacking:
        return []
    return [slot for key in granted if (slot := catalogue.by_key.get(key))]


def _neediest_twin(catalogue: Catalogue, device: Device, home: int) -> int:
    """Among the cells of its layer, the one with the fewest other holders of the device's slices."""
    others: Counter[int] = Counter()
    for digest, holding in device.holdings.items():
        if holding.slot.index != RETIRED and len(holding.slot.live) < 2:
            return home
        for slot in catalogue.by_hash.get(digest, ()):
            if layer_of(slot.cell) == layer_of(home):
                others[slot.cell] += slot.present - (slot is holding.slot)
    return min(others, key=lambda cell: (others[cell], cell != home), default=home)


def _settle_among(holdings: FleetHoldings, device: Device, slots: list[Slot]) -> None:
    counts = Counter([slot.cell for slot in slots])
    holdings.settle(device, max(slots, key=lambda slot: (counts[slot.cell], -slot.present)).cell)
