"""Sends calls, and knows which are owed and when each is overdue."""

import heapq
from collections.abc import Callable
from enum import Enum, auto
from math import inf

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.pace import Booking
from shoal.dispatch.engines.jobs import Item
from shoal.dispatch.planning import kernels
from shoal.dispatch.planning.pool import Holder
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import HEADER, PROOFS, SUMS
from shoal.wire import frames


class Purpose(Enum):
    """A device can tell only hedges from the rest."""

    REPLY = auto()
    BATCH = auto()
    TRIAL = auto()  # A copy of real work, to see how its holder does. Nothing waits for it.
    PROBE = auto()  # Made-up rows, which prove new leases.


class Call(Booking):
    __slots__ = (
        "device",
        "first",
        "holder",
        "id",
        "is_probe",
        "items",
        "passed_on",
        "pieces",
        "purpose",
        "run",
        "wants",
        "work",
    )

    id: int
    run: bytes
    first: int
    pieces: int
    work: bytes

    def __init__(self, holder: Holder, wants: int, items: list[Item], purpose: Purpose) -> None:
        self.holder, self.device = holder, holder.device
        self.wants, self.items, self.purpose = wants, items, purpose
        self.is_probe = purpose is Purpose.PROBE
        self.passed_on = self.is_probe or purpose is Purpose.TRIAL  # It is not responsible for its picks.


class Calls:
    def __init__(self, number_pieces: Callable[[str, int], tuple[bytes, int]], rules: Rules) -> None:
        self.owed: dict[ConnectedDevice, dict[int, Call]] = {}  # Oldest first, for each connected device.
        self._number_pieces, self._rules = number_pieces, rules
        self._alarms: list[tuple[float, int, Call]] = []
        self._sent = 0

    def send(
        self, holder: Holder, wants: int, items: list[Item], purpose: Purpose, now: float, hedge: bool = False
    ) -> None:
        pool, device, rules = holder.pool, holder.device, self._rules
        layer, pace = pool.layer, device.pace
        encoded, rows, pieces, experts = kernels.encode(items, layer.input_bytes, wants == PROOFS)
        if pieces > layer.max_pieces:
            for half in items[: len(items) // 2], items[len(items) // 2 :]:
                self.send(holder, wants, half, purpose, now, hedge)
            return
        call = Call(holder, wants, items, purpose)
        call.pieces = pieces
        work = call.work = HEADER.pack(rows, pieces, layer.floor, wants) + encoded
        call.id = device.last_call = (device.last_call + 1) & 0xFFFFFFFF
        call.run, call.first = self._number_pieces(device.id, pieces)
        ticket = holder.tickets.issue(call.run, call.first, pieces, work, call.is_probe)
        self.owed[device][call.id] = call
        device.called_at = now
        device.connection.send(
            frames.pack_call(call.id, frames.HEDGE * hedge, ticket, holder.packed_ids, work)
        )

        if purpose is Purpose.REPLY:
            pace.short_until = pace.replies_until = now + rules.short_batch_trips * pace.trip_s
        computed = experts + (pieces - experts) * rules.repeated_expert_cost
        pace.book(call, computed, rows if wants & SUMS else 0, pieces if wants & PROOFS else 0, now)
        if not call.is_probe:
            busy_s = call.send_s if call.send_s > call.compute_s else call.compute_s
            pool.booked_pieces += busy_s / (pace.proof_s if pace.proof_s > pace.expert_s else pace.expert_s)
            slack_s = pace.slack * call.expected_s
            overdue_at = (
                now + call.expected_s + (slack_s if slack_s > rules.least_slack_s else rules.least_slack_s)
            )
            self._sent += 1
            heapq.heappush(self._alarms, (overdue_at, self._sent, call))

    def take_overdue(self, by: float) -> list[Call]:
        alarms, overdue = self._alarms, []
        while alarms and (alarms[0][0] <= by or not alarms[0][2].items):
            if (call := heapq.heappop(alarms)[2]).items:
                overdue.append(call)
        return overdue

    @property
    def next_alarm_at(self) -> float:
        return self._alarms[0][0] if self._alarms else inf
