"""What the market knows of devices and of their networks."""

from __future__ import annotations

import math
from collections.abc import Collection
from dataclasses import dataclass, field
from enum import Enum

import numpy as np
from numpy.typing import NDArray

from shoal.market.catalogue import Slot
from shoal.market.rules import Rules
from shoal.wire.market_messages import DeviceReport
from shoal.wire.messages import MAX_SLICES

SHORT_LIST = 8  # Searching so few hashes costs less than making a set of them.


class SupplyKind(Enum):
    """How a holding counts as supply."""

    LIVE = "has answered a checked call for the slice, and still answers"
    COMING = "is downloading the slice, or about to prove it"
    AWAY = "vanished, and is expected back"
    NONE = "does not count"


# On Python 3.11 a member is slow to look up in its class, and the books do so for every holding.
LIVE, COMING, AWAY, NONE = SupplyKind.LIVE, SupplyKind.COMING, SupplyKind.AWAY, SupplyKind.NONE


@dataclass(eq=False, slots=True)
class Network:
    """A failure domain. It also answers for its newcomers, since identities cost nothing."""

    name: str
    holders: NDArray[np.int32]  # By slot: this network's holders that are live or on the way.
    members: int = 0
    present: int = 0
    trusted: int = 0
    newcomers_loading: int = 0
    claimed_bytes_per_s: float = 0.0  # The sum of its downloads' claims.
    strikes: float = 0.0  # Newcomers that took a slice and never served it. Decays.
    losses: float = 0.0  # Members that have just gone silent. Decays.
    lost_at: float = 0.0
    fell_at: float = -math.inf
    falling: bool = False  # So many have that the others, not yet missed, may be gone too.

    def distrusted(self, free_strikes: float) -> bool:
        return self.strikes > free_strikes + self.trusted + self.newcomers_loading / 2


@dataclass(eq=False, slots=True)
class Holding:
    slot: Slot
    cached: bool
    prove_by: float
    paused: bool = False  # Its download makes way for first copies, so it is left out of the grant.
    standing: SupplyKind = SupplyKind.NONE
    capacity: float = 0.0  # As booked,
    devoted_capacity: float = 0.0  # and likewise.


@dataclass(eq=False, slots=True)
class Device:
    id: str
    network: Network
    reports: dict[str, DeviceReport] = field(default_factory=dict)  # By dispatcher.

    # The reports, merged.
    budget_bytes: int = 0
    arithmetic: int = 1
    cached: Collection[str] = ()
    proven: Collection[str] = ()
    loading: str | None = None
    loaded_bytes: int = 0
    rtt_s: float = 0.0
    pieces_per_s: float = 0.0  # 0 until measured.
    present: bool = False
    leaving: bool = False
    slow: bool = False  # It answers too late to be of use.
    slow_since: float = -math.inf  # When it last turned so.

    # What the market has decided.
    is_guest: bool = False  # In a cut, the other side's market places it.
    holdings: dict[str, Holding] = field(default_factory=dict)  # By hash, in the order of the grant.
    held_bytes: int = 0
    grant: list[tuple[int, str]] = field(default_factory=list)  # The holdings, as of the last round.
    cell: int | None = None  # Its home. It holds slices elsewhere only while they are scarce.
    size_class: int = 0
    share: float = 0.0  # Its capacity, over the number of its holdings,
    devoted_share: float = 0.0  # and over that of the incoming ones. 0 if it has none.
    idle_reason: str = ""
    stock: int = 0  # The market's count of catalogues when it was last read.
    told: bool = False  # Whether this market has sent it a grant.
    told_through: frozenset[str] = frozenset()  # The dispatchers that heard it then.

    # Its record.
    trusted: bool = False
    struck: bool = False
    stalled: bool = False
    let_offs: int = 0  # How often it was let off a download since it last had a byte.
    # How far it has come with any slice since it last proved one, and by when it must come further.
    furthest_bytes: int = -1
    advance_by: float = math.inf
    link_bytes_per_s: float = 0.0  # 0 until a download has run at the pace of its own link.
    slow_link: bool = False  # Several times slower than most of the smallest devices.
    queued: Network | None = None  # The network under which it waits for a download.
    arrived_at: float = 0.0
    absent_since: float | None = None
    excused_until: float = 0.0
    orphaned_until: float = 0.0  # It is its dispatcher that vanished.
    barred_until: float = 0.0  # 0 unless it is barred.
    wake_at: float = float("inf")

    @property
    def free_bytes(self) -> int:
        """No room is left beside as many slices as a device may list."""
        free_bytes = self.budget_bytes - self.held_bytes
        return free_bytes if len(self.holdings) < MAX_SLICES else min(free_bytes, 0)

    @property
    def weight(self) -> int:
        """In a round's work. One with many slices takes as long as several."""
        return 1 + len(self.holdings) // 4

    @property
    def fit(self) -> bool:
        """Whether it may be given slices now."""
        return self.present and not (self.leaving or self.slow or self.barred_until or self.is_guest)

    @property
    def seems_unable(self) -> bool:
        """It has stalled on the versions in turn, which says nothing more about either."""
        return self.let_offs > 1

    @property
    def heard_by(self) -> frozenset[str]:
        return frozenset(name for name, report in self.reports.items() if report.answering or report.slow)

    def computes(self, slot: Slot) -> bool:
        return slot.arithmetic <= self.arithmetic

    def may_be_gone(self, now: float, rules: Rules) -> bool:
        """With its network. Dispatchers miss a holder sooner than a device that gets no calls."""
        fell_at = self.network.fell_at
        return self.network.falling if self.proven else self.arrived_at < fell_at > now - rules.roll_call_s

    def missing(self) -> Holding | None:
        """The holding that it should be downloading."""
        for holding in self.holdings.values():
            if not holding.cached:
                return holding
        return None

    def room_from(self, spares: list[Holding], size_bytes: int) -> list[Holding] | None:
        """The first of these that leave room for so large a slice. None if all of them would not."""
        count, room_bytes = 0, self.free_bytes
        while room_bytes < size_bytes:
            if count == len(spares):
                return None
            room_bytes += spares[count].slot.info.size_bytes
            count += 1
        return spares[:count]

    def merge_reports(self) -> None:
        """Dispatchers hear the device at different moments, and each proves only its own cells' slices."""
        newest: DeviceReport | None = None
        cached: Collection[str] = ()
        proven: Collection[str] = ()
        rtt_s = busy_s = 0.0
        for report in self.reports.values():
            if report.answering or report.slow:
                newest, speed = report, report.speed
                cached = {*cached, *report.cached} if cached else report.cached
                proven = {*proven, *report.proven} if proven else report.proven
                if speed.rtt_s > 0 and not 0 < rtt_s <= speed.rtt_s:
                    rtt_s = speed.rtt_s
                if speed.row_s and speed.row_s + speed.piece_s > busy_s:
                    busy_s = speed.row_s + speed.piece_s
        self.present, self.proven = newest is not None, proven if len(proven) <= SHORT_LIST else set(proven)
        if newest is None:
            return
        self.slow = any(report.slow for report in self.reports.values())
        self.budget_bytes, self.leaving = newest.budget_bytes, newest.leaving
        self.arithmetic = newest.arithmetic
        self.loading, self.loaded_bytes = newest.loading, newest.loaded_bytes
        self.cached, self.rtt_s = cached if len(cached) <= SHORT_LIST else set(cached), rtt_s
        if busy_s > 0:
            self.pieces_per_s = 1 / busy_s
