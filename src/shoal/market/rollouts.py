"""When a new version can take over, and what it is still waiting for.

The largest devices take the new slices first, in free room or in place of the old ones. The old version keeps
its reserve and what its chats need, until it leaves the map.
"""

from statistics import fmean

from shoal.market.catalogue import Slot
from shoal.market.holdings import FleetHoldings

TAKEOVER_UTILISATION = 0.25  # Any new slice may be a hot one, and chats lose their cached prefixes.
TAKEOVER_SHARE = 0.4  # Of what the old and new slices have together: a full fleet has no more to give.
WEAKEST_SHARE = 0.5  # Of what the new slices need on average.


def lack(holdings: FleetHoldings, slots: list[Slot]) -> str:
    """What these slots of a new version lack before it can serve. Empty if nothing."""
    filling = [slot for slot in slots if slot.filling]
    outgoing = [slot for slot in holdings.catalogue.slots if slot.outgoing]
    holders = holdings.book.rollout_holders
    if short := sum(not slot.live for slot in filling):
        return f"{short} of {len(filling)} new slices have no holder"
    if short := sum(len(slot.live) < holders for slot in filling):
        return f"{short} of {len(filling)} new slices have fewer than {holders} holders"
    if not filling or not outgoing:
        return ""
    available = fmean(slot.capacity for slot in outgoing) + fmean(slot.capacity for slot in filling)
    needed = min(holdings.book.demand.usual / TAKEOVER_UTILISATION, available * TAKEOVER_SHARE)
    if not needed:
        return ""
    capacities = [_capacity(slot) for slot in filling]
    reached = min(fmean(capacities), min(capacities) / WEAKEST_SHARE) / needed
    return f"the new slices have {reached:.0%} of the capacity that the load needs" if reached < 1 else ""


def is_idle(holdings: FleetHoldings) -> bool:
    """Whether the origin has room, and yet no new slice is on its way: the fleet has given what it can."""
    coming = any(slot.filling and slot.present > len(slot.live) for slot in holdings.catalogue.slots)
    downloads = holdings.downloads
    return not coming and not downloads.origin_down and downloads.admits(holdings.rules.urgent_price)


def explain(holdings: FleetHoldings, idle: bool) -> str:
    """Why the wanted version does not serve yet, for the operator. Empty if none is waiting."""
    downloads = holdings.downloads
    filling = [slot for slot in holdings.catalogue.slots if slot.filling]
    if not (lacking := lack(holdings, filling)):
        return ""
    if downloads.origin_down:
        return f"{lacking}; no download advances, so the origin seems to be down"
    moving = sum(each.holding.slot.filling and not each.holding.paused for each in downloads.running.values())
    if not moving and any(each.first for each in downloads.running.values()):
        return f"{lacking}; the origin is first sending slices that the serving version has lost"
    if idle:
        return f"{lacking}; no device has room for them beside the serving version"
    origin = f"the origin is {downloads.used_share:.0%} busy"
    return f"{lacking}; {moving} downloads of them are running, and {origin}"


def _capacity(slot: Slot) -> float:
    """A holder can give its new slices all of its time, since others hold the rest."""
    return sum(
        device.share * len(device.holdings) / sum(held.slot.filling for held in device.holdings.values())
        for device in slot.live
    )
