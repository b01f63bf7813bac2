"""When a new version can take over, and what it is still waiting for.

Each device takes one new slice before any takes a second, the largest first, in free room or in place of an
old one. The old version keeps its reserve and what its chats need, until it leaves the map.
"""

from shoal.market.catalogue import Slot
from shoal.market.devices import COMING, Holding
from shoal.market.expectation import could_carry
from shoal.market.holdings import FleetHoldings

TAKEOVER_UTILISATION = 0.25  # Any new slice may be a hot one, and chats lose their cached prefixes.
TAKEOVER_SHARE = 0.48  # Of what the old and new slices have together: a full fleet has no more to give.
EARLY_SHARE, EARLY_UTILISATION = 0.4, 0.6  # That share is enough, if the load would fill no more of it.
WEAKEST_SHARE = 0.5  # Of what the new slices need on average.
CHURN_SHARE = 0.25  # If more of the new holders are on the way, they are making up for a large loss.
IDLE_S = 4.0  # Longer than the allocator rests between reviews.


def lack(holdings: FleetHoldings, slots: list[Slot]) -> str:
    """What these slots of a new version lack before it can serve. Empty if nothing."""
    filling = [slot for slot in slots if slot.filling and not slot.only_drafts]
    outgoing = [slot for slot in holdings.catalogue.slots if slot.outgoing]
    holders = holdings.book.rollout_holders
    if short := sum(not slot.live for slot in filling):
        return f"{short} of {len(filling)} new slices have no holder"
    if short := sum(len(slot.live) < holders for slot in filling):
        return f"{short} of {len(filling)} new slices have fewer than {holders} holders"
    if not filling or not outgoing:
        return ""
    heat = holdings.book.demand.assumed_heat
    available = sum(
        sum(slot.capacity for slot in each) / sum(map(heat, each)) for each in (outgoing, filling)
    )
    needed = needed_capacity(holdings.book.demand.usual, available)
    if not needed:
        return ""
    mean = sum(slot.devoted_capacity for slot in filling) / sum(map(heat, filling))
    weakest = min(slot.devoted_capacity / heat(slot) for slot in filling)
    # A weak cell is as weak for the serving version, and no wait would mend that.
    scarcest = sum(min(slot.capacity / heat(slot) for slot in each) for each in (outgoing, filling))
    reached = min(mean / needed, weakest / min(WEAKEST_SHARE * needed, TAKEOVER_SHARE * scarcest))
    return f"the new slices have {reached:.0%} of the capacity that the load needs" if reached < 1 else ""


def unready(holdings: FleetHoldings) -> list[Slot]:
    """The slots that the wanted version shares with the serving one, and is expected to overload."""
    usual = holdings.book.demand.usual
    return [
        slot
        for slot in holdings.catalogue.slots
        if slot.coming_heat and not could_carry(slot, slot.coming_heat * usual)
    ]


def needed_capacity(demand: float, available: float) -> float:
    enough = max(available * EARLY_SHARE, demand / EARLY_UTILISATION)
    return min(demand / TAKEOVER_UTILISATION, enough, available * TAKEOVER_SHARE)


class Plateau:
    """Whether the fleet has given a new version what it can: its slices have stopped gaining holders.

    A fleet is never still. So a holder that returns, or takes the place of one that left, is not waited for.
    """

    def __init__(self) -> None:
        self._most_holders = 0  # Of all new slots together, live or on the way, at any tick so far.
        self._awaited: list[Holding] = []  # The downloads that were among those, and have not ended.
        self._level_s = 0.0  # For how long the market has been free to order more, and has gained none.

    @property
    def is_reached(self) -> bool:
        return self._level_s > IDLE_S

    def tick(self, holdings: FleetHoldings, deciding_s: float) -> None:
        """`deciding_s` is the time since the last tick in which the market could move holders."""
        filling, downloads = [slot for slot in holdings.catalogue.slots if slot.filling], holdings.downloads
        holders, live = sum(slot.present for slot in filling), sum(len(slot.live) for slot in filling)
        if holders > self._most_holders:
            self._most_holders, self._level_s = holders, 0.0
            self._awaited = [each for device in downloads.running for each in device.holdings.values()]
        self._awaited = [
            each
            for each in self._awaited
            if each.standing is COMING and each.slot.filling and not each.cached
        ]
        origin_has_room = not downloads.origin_down and downloads.admits(holdings.rules.urgent_price)
        is_awaited = self._awaited or downloads.stand_still or any(slot.filling for slot in downloads.stuck)
        is_level = origin_has_room and not is_awaited and holders - live <= CHURN_SHARE * holders
        self._level_s = self._level_s + deciding_s if is_level and holdings.book.demand.is_known else 0.0


def explain(holdings: FleetHoldings, idle: bool) -> str:
    """Why the wanted version does not serve yet, for the operator. Empty if none is waiting."""
    downloads = holdings.downloads
    filling = [slot for slot in holdings.catalogue.slots if slot.filling]
    if not (lacking := lack(holdings, filling)):
        return ""
    stalled = [each.holding.slot for device, each in downloads.running.items() if device.stalled]
    lost = [slot for slot in stalled if slot in downloads.stuck and not slot.filling]
    if lost := lost or [slot for slot in holdings.catalogue.slots if slot.seems_lost and slot.takes_requests]:
        lacking += f"; downloads of the serving version's file {lost[0].info.hash} stand still"
    if downloads.origin_down:
        return f"{lacking}; no download advances, so the origin seems to be down, or the slice store if any"
    if stuck := next((slot.info for slot in stalled if slot.filling and slot.stalls), None):
        return (
            f"{lacking}; downloads of {stuck.name} stand still: check that the origin or the slice store "
            f"sends the file {stuck.hash} whole, and that its devices can fetch it"
        )
    moving = sum(each.holding.slot.filling and not each.holding.paused for each in downloads.running.values())
    if not moving and any(each.first and not device.stalled for device, each in downloads.running.items()):
        return f"{lacking}; the origin is first sending slices that the serving version has lost"
    if idle and holdings.catalogue.offering.is_staged:
        return f"{lacking}; the serving version needs the other devices until the switch"
    if idle:
        is_held = any(slot.draining and not slot.unwanted for slot in holdings.catalogue.slots)
        replaced = " and a replaced one, which chats or jobs still need" * is_held
        return f"{lacking}; no device has room for them beside the serving version{replaced}"
    origin = f"the origin is {downloads.used_share:.0%} busy"
    return f"{lacking}; {moving} downloads of them are running, and {origin}"
