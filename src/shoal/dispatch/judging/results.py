"""What becomes of each call: it is answered, declined, overdue or given up. Its device's health follows."""

from collections.abc import Callable
from itertools import islice

import numpy as np

from shoal.dispatch._kernels import note_answer, note_proofs, note_sums
from shoal.dispatch.bundles import Bundles
from shoal.dispatch.devices.codec import Answer
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import COUNTING, IN_DOUBT, TAKING_CALLS, Event, State, Timeouts
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.planning.calls import CANARY, PROBE, Call
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.planning.pool import Holder
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Fate, Tables
from shoal.model.experts.proof import P
from shoal.model.experts.work import PROOFS

# Plain names and numbers, since an enum's members are slow to look up and to store.
USED, LATE, STALE, PROBES = int(Fate.USED), int(Fate.LATE), int(Fate.STALE), int(Fate.PROBES)
SERVING = State.SERVING


def _agree(items: bytes, terms: list[int], parts: list[tuple[bytes, int]]) -> bool:
    rest, picks = iter(terms), np.frombuffer(items, ITEM)["picks"].tolist()
    return [sum(islice(rest, each.bit_count())) % P for each in picks] == [residue for _, residue in parts]


class Results:
    def __init__(
        self,
        tables: Tables,
        planner: Planner,
        bundles: Bundles,
        credit: Credit,
        timeouts: Timeouts,
        rules: Rules,
        on_proven: Callable[[Holder, float], None],
    ) -> None:
        self._tables, self._planner, self._caller, self._bundles = tables, planner, planner.caller, bundles
        self._credit, self._timeouts, self._rules, self._on_proven = credit, timeouts, rules, on_proven
        self._lag, self._owed = planner.caller.lag, planner.caller.owed

    def take(self, device: ConnectedDevice, call_id: int, result: bytes | Answer, now: float) -> bool:
        """Proofs are checked at once, and sums when their proofs are in. False if it was not owed."""
        call = self._owed[device.seat].pop(call_id, None)
        if call is None:
            self._credit.on_stray(device, call_id)
            return False
        tables, slot, holder, purpose = self._tables, call.slot, call.holder, call.purpose
        unread_s = self._lag.unread_s
        if not isinstance(result, bytes):
            unread_s = self._lag.on_carried(now - result.came_at, call.wants != PROOFS)
            if call.wants == PROOFS and holder.carried:
                held_s = now - result.came_at - self._lag.unread_s
                self._planner.intake.on_proofs(holder.carried.carrier_number, held_s)
        # Nothing can be expected of a device before its probes.
        is_newest = note_answer(tables.bound, slot, 0.0 if purpose is PROBE else unread_s, now)
        is_copy = purpose is CANARY or purpose is PROBE
        if is_copy or call.overdue or device.state is not SERVING or device.conduct.misses:
            self._appraise(call, is_newest, now)

        items = call.items
        if isinstance(result, bytes):
            terms, parts = holder.codec.check(result, call.wants, items, call.work, call.binding)
        else:
            terms, parts = result.terms, result.parts
        live = device.leases.honours(holder.lease_ids, now)  # The fence.
        if terms and parts and not live:  # Its proofs may vouch for nothing but its own credit.
            parts = [] if _agree(items, terms, parts) else None
        if terms is None or parts is None:
            self._credit.refuse(slot, now, is_probe=purpose is PROBE)
            self._planner.pass_on(call, now)
            return True
        used = lacking = False
        if terms and live:
            used = note_proofs(tables.bound, items, terms)
        if parts:
            first = tables.sums.claim(len(parts))
            summed, used, lacking = note_sums(tables.bound, slot, first, items, parts, live and not is_copy)
            for bundle in summed:
                if bundle.may_run_ahead:
                    self._bundles.answer(bundle, False, now)
        if purpose is PROBE:
            tables.calls.fate[slot] = PROBES
            if live:
                self._on_proven(holder, now)
        elif not live:
            tables.calls.fate[slot] = STALE
            device.needs_a_visit()
        elif not used:
            tables.calls.fate[slot] = LATE
        if lacking or not live:
            self._planner.pass_on(call, now)
        return True

    def owed_call(self, device: ConnectedDevice, call_id: int) -> Call | None:
        return self._owed[device.seat].get(call_id)

    def hedge_overdue(self, by: float, now: float) -> None:
        seats, calls = self._tables.seats, self._tables.calls
        overdue = self._caller.take_overdue(by)
        for call in overdue:
            device, call.overdue = call.holder.device, True
            device.pace.on_overdue(calls.in_flight.item(call.slot))
            if seats.answered[device.seat] < calls.number[call.slot]:
                device.on(Event.SILENT, now)
            device.needs_a_visit()
        for call in overdue:
            self._planner.pass_on(call, now)

    def on_pong(self, device: ConnectedDevice, pinged_at: float, now: float) -> None:
        """It is there, so it has missed whatever was overdue when it was pinged."""
        if device.state in COUNTING:
            self._tables.seats.worked_at[device.seat] = now
        for call in list(self._owed[device.seat].values()):
            if call.overdue and self._timeouts.stalled_until < self.sent_at(call) < pinged_at:
                self._on_missed(call, now)
        is_late = self._timeouts.is_over(pinged_at, 0.0, now) and not device.slice_cache.loading
        device.conduct.pong_s = now - pinged_at if is_late else 0.0
        if device.state is not State.SUSPENDED or not device.conduct.misses:  # Or it waits for its round.
            self.resume(device, now)
        if is_late:  # If it only stalled, the next pong clears it.
            device.send_ping(now)

    def resume(self, device: ConnectedDevice, now: float) -> None:
        """It answers pings. So does one that is still computing, and it would be given what it owes."""
        if device.state is State.ABSENT or self.stuck_at(device) is None:
            device.on(Event.BACK, now)

    def stuck_at(self, device: ConnectedDevice) -> Call | None:
        """Its oldest overdue call. One that a later call has overtaken is taken for lost."""
        answered, numbers = self._tables.seats.answered[device.seat], self._tables.calls.number
        owed = self._owed[device.seat].values()
        return next((call for call in owed if call.overdue and numbers[call.slot] > answered), None)

    def awaits(self, device: ConnectedDevice) -> bool:
        """Whether it owes a call that is not yet overdue."""
        return any(
            not call.overdue and call.purpose is not PROBE for call in self._owed[device.seat].values()
        )

    def on_path_pong(self, device: ConnectedDevice, took_s: float) -> None:
        self._caller.lag.on_path_pong(device.seat, took_s - self._tables.seats.quickest_s.item(device.seat))

    def on_decline(self, device: ConnectedDevice, call_id: int, now: float) -> bool:
        """Returns False if no such call is owed."""
        if (call := self.owed_call(device, call_id)) is None:
            return False
        self._on_missed(call, now)
        device.on(Event.SILENT, now)
        self._withdraw(call, now)
        return True

    def review_owed(self, device: ConnectedDevice, now: float) -> None:
        """Calls whose leases have ended can't be used. If they are answered, they are still credited."""
        for call in list(self._owed[device.seat].values()):
            if not device.connected:
                self._withdraw(call, now)
            elif self.sent_at(call) < now - self._rules.call_timeout_s:
                self._withdraw(call, now)
                self._credit.give_up(device, call.id)
            elif not device.leases.honours(call.holder.lease_ids, now):
                self._planner.pass_on(call, now)
            elif device.state in TAKING_CALLS and self._is_missed(call, now):
                self._on_missed(call, now)

    def _appraise(self, call: Call, is_newest: bool, now: float) -> None:
        """For any answer but a serving device's punctual one to real work."""
        calls, slot, holder, device = self._tables.calls, call.slot, call.holder, call.holder.device
        took_s = calls.took_s.item(slot)
        # An overdue call that a later one overtook was lost on the way.
        calls.misleads[slot] = call.purpose is PROBE or (call.overdue and not is_newest)
        if call.purpose is PROBE:
            device.pace.on_probe(took_s, calls.pieces.item(slot), holder.pool.layer.proofs_a_sum)
            if device.state not in TAKING_CALLS:
                self.resume(device, now)
            return
        self._tables.seats.worked_at[device.seat] = now
        if self._is_missed(call, now):
            self._on_missed(call, now)
        else:
            device.conduct.on_served(call.wants)
        if is_newest and (call.overdue or device.state is State.STOPPED):
            self.resume(device, now)
        if device.state not in COUNTING:
            device.grade(now)
        is_mending = device.state in IN_DOUBT and device.conduct.misses and not call.overdue
        if call.purpose is CANARY and is_mending and (policy := self._planner.policy_of(holder.pool)):
            policy.canaries.press(holder)

    def sent_at(self, call: Call) -> float:
        return self._tables.calls.sent_at.item(call.slot)

    def _is_missed(self, call: Call, now: float) -> bool:
        expected_s = self._tables.calls.expected_s.item(call.slot)
        return call.overdue and self._timeouts.is_over(self.sent_at(call), expected_s, now)

    def _on_missed(self, call: Call, now: float) -> None:
        call.holder.device.conduct.on_missed(call.wants, self.sent_at(call), now)
        call.holder.device.grade(now)
        call.holder.device.has_missed_a_call = True

    def _withdraw(self, call: Call, now: float) -> None:
        is_excused = call.holder.carried and self.sent_at(call) <= self._timeouts.stalled_until
        if call.purpose is not PROBE and not is_excused:
            self._planner.probation.on_unanswered(call.holder.device, now)
        self._caller.withdraw(call)
        self._planner.pass_on(call, now)
