"""Looks after devices, a few at a time, so that no visit holds up calls.

A device is visited once a heartbeat, and in every round while it is restless or unusually quiet.
"""

import math

import numpy as np

from shoal.dispatch import limits
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.health import COUNTING, IN_DOUBT, TAKING_CALLS, Event, State, Timeouts
from shoal.dispatch.judging.results import Results
from shoal.dispatch.lease_manager import LeaseManager
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.reports import Reports
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.tables import Floats, Seats


class Rounds:
    def __init__(
        self,
        seats: Seats,
        lease_manager: LeaseManager,
        planner: Planner,
        results: Results,
        reports: Reports,
        timeouts: Timeouts,
        rules: Rules,
    ) -> None:
        self._seats, self._lease_manager, self._planner = seats, lease_manager, planner
        self._results, self._reports, self._timeouts, self._rules = results, reports, timeouts, rules
        self._greeting: dict[Session, None] = {}
        self._sessions: dict[ConnectedDevice, Session] = {}
        self._unvisited: list[ConnectedDevice] = []
        self._rounds, self._round_ends_at, self._roll_call_until = 0, -math.inf, -math.inf

    @property
    def connections(self) -> int:
        return len(self._greeting) + len(self._sessions)

    def on_session(self, session: Session) -> None:
        """It has opened, been admitted or closed."""
        self._greeting.pop(session, None)
        if session.device and session.closed:
            del self._sessions[session.device]
        elif session.device:
            self._sessions[session.device] = session
        elif not session.closed:
            self._greeting[session] = None

    def visit(self, next_in_s: float, now: float) -> None:
        seats, rules = self._seats, self._rules
        quiet_s = now - np.maximum(seats.heard_at, self._timeouts.stalled_until)
        are_late = np.abs(quiet_s - self._lease_manager.heartbeat_s - rules.round_s) < rules.round_s / 2
        if np.count_nonzero(are_late & seats.taken) > max(3, rules.roll_call_share * len(self._sessions)):
            if now > self._roll_call_until:
                self._round_ends_at, self._unvisited = now, []
            self._roll_call_until = now + rules.most_timeout_s + rules.round_s
        if now >= self._round_ends_at and not self._unvisited:
            self._begin_round(quiet_s, now)
        share = next_in_s / max(self._round_ends_at - now, next_in_s)
        for _ in range(math.ceil(share * len(self._unvisited))):
            if (device := self._unvisited.pop()).connected:
                self._look_after(device, now)

    def _begin_round(self, quiet_s: Floats, now: float) -> None:
        rules, seats, heartbeat_s = self._rules, self._seats, self._lease_manager.heartbeat_s
        self._rounds, self._round_ends_at = self._rounds + 1, now + rules.round_s
        for session in [each for each in self._greeting if each.opened_at < now - rules.greeting_timeout_s]:
            session.refuse("the greeting took too long", limits.RETRY_AFTER_S, now)
        seat = np.flatnonzero(seats.taken)
        units_s = (seats.trip_s + seats.proof_s + seats.expert_s)[seat[seats.trip_s[seat] < math.inf]]
        if len(units_s):
            timeout_s = rules.timeout_units * float(np.median(units_s))
            self._timeouts.seconds = min(max(timeout_s, rules.least_timeout_s), rules.most_timeout_s)

        pools = (policy.pool for policy in self._planner.policies.values())
        watches_all = now < self._roll_call_until or any(map(self._is_thin, pools))
        is_due = quiet_s[seat] > (rules.thin_quiet_s - rules.round_s if watches_all else heartbeat_s)
        is_due |= (seat + self._rounds) % math.ceil(heartbeat_s / rules.round_s) == 0
        self._unvisited = seats.device[seat[is_due | seats.restless[seat]]].tolist()

    def _look_after(self, device: ConnectedDevice, now: float) -> None:
        # A connection outlives its leases, so that a device that wakes learns what became of its calls.
        heard_at = self._seats.heard_at.item(device.seat)
        if now - heard_at > max(3 * self._lease_manager.lease_s, self._rules.call_timeout_s):
            self._sessions[device].refuse("the device was silent for too long", 0.0, now)
        elif not device.pace.timed:
            if device.ping and now - device.ping[1] > self._rules.call_timeout_s:
                self._sessions[device].refuse("the device's first pings were not answered", 0.0, now)
        elif self._is_stranded(device, now):
            reason = "this dispatcher can't reach the market, which gives out slices"
            self._sessions[device].refuse(reason, limits.RETRY_AFTER_S, now)
        else:
            self._results.review_owed(device, now)
            leases = device.leases
            unproven = len(device.proven) < len(leases.by_hash)
            device.outdated |= device.was_barred and not self._lease_manager.bars.left_s(device.id, now)
            can_prove = unproven and not self._planner.caller.owed[device.seat]
            if device.outdated or can_prove or (leases.expired(now) and leases.by_hash):
                device.outdated = False
                self._lease_manager.reconcile(device, now)
            self._watch_silence(device, now - max(heard_at, self._timeouts.stalled_until), now)
            device.grade(now)
            is_probed = device.state in TAKING_CALLS and self._keep_measured(device, now)
            self._reports.notice(device, now)
            is_pending = (
                unproven or is_probed or device.ping or device.slice_cache.loading or device.conduct.misses
            )
            self._seats.restless[device.seat] = bool(is_pending) or device.state is not State.SERVING

    def _is_stranded(self, device: ConnectedDevice, now: float) -> bool:
        """A device looks for no other dispatcher while one keeps it, unless it is told of its cells'."""
        waited_s = now - max(
            self._reports.led_at, self._sessions[device].opened_at, self._timeouts.stalled_until
        )
        is_placed = device.leases.by_hash or (device.assignment and device.assignment.slices)
        return waited_s > limits.UNPLACED_S and not is_placed and not self._planner.caller.owed[device.seat]

    def _watch_silence(self, device: ConnectedDevice, quiet_s: float, now: float) -> None:
        rules, lags = self._rules, device.conduct.pong_s
        is_unheard = quiet_s > 1.5 * self._lease_manager.heartbeat_s + rules.round_s
        if is_unheard:
            device.on(Event.SILENT, now)
        if not lags and self._is_watched(device, quiet_s, now):
            if device.ping and min(now - device.ping[1], quiet_s) > self._timeouts.seconds:
                device.on(Event.LOST, now)
            device.send_ping(now)
        if device.state not in TAKING_CALLS:
            silent_s = now - max(device.state_since, self._timeouts.stalled_until)
            if device.ping is None:  # One that is doubted waits for this, and so gets few calls to miss.
                self._results.resume(device, now)
                self._ask_if_lost(device, now)
            elif silent_s > rules.most_timeout_s and (is_unheard or not lags):
                device.on(Event.LOST, now)

    def _ask_if_lost(self, device: ConnectedDevice, now: float) -> None:
        """A probe queues behind calls that are being computed, and overtakes those that were dropped."""
        if (call := self._results.stuck_at(device)) and self._lease_manager.holders[device]:
            called_at = self._seats.called_at.item(device.seat)
            if now - called_at > max(self._timeouts.seconds, called_at - self._results.sent_at(call)):
                if self._timeouts.is_over(
                    called_at, 0.0, now
                ):  # Or one that only pongs would go on counting.
                    device.conduct.on_missed(call.wants, called_at, now)
                self._probe(device, now)

    def _probe(self, device: ConnectedDevice, now: float) -> None:
        holder = next(iter(self._lease_manager.holders[device].values()))
        self._lease_manager.probe(holder, sorted(holder.slices)[: holder.pool.layer.max_pieces], now)

    def _is_watched(self, device: ConnectedDevice, quiet_s: float, now: float) -> bool:
        """Whether the market should hear of its loss before its heartbeat is missed."""
        if device.slice_cache.loading and quiet_s > self._rules.loading_quiet_s:
            return True
        if quiet_s <= self._rules.thin_quiet_s:
            return False
        return now < self._roll_call_until or any(map(self._is_thin, self._lease_manager.holders[device]))

    def _is_thin(self, pool: Pool) -> bool:
        return pool.ranking.strength < self._rules.thin_holders * len(pool.layer.slices) and bool(
            pool.ranking.holders
        )

    def _keep_measured(self, device: ConnectedDevice, now: float) -> bool:
        """Returns whether it has probes to come."""
        holders, idle_s = self._lease_manager.holders[device], now - self._seats.called_at.item(device.seat)
        if device.state in IN_DOUBT and idle_s > self._lease_manager.heartbeat_s * (
            2 << min(device.conduct.pardons, 4)
        ):
            # There has been no work to try it on, and there might be none while it does not count.
            device.conduct.pardon()
            device.pace.start_afresh()
            if not holders:  # No probe can show that it is faster now, and a slow device gets no slices.
                device.pace.forget_probes()
            device.on(Event.FIT, now)
            device.grade(now)
        if device.state not in COUNTING:
            for pool, holder in holders.items():
                if policy := self._planner.policy_of(pool):
                    policy.canaries.press(holder)
        if not (holders and device.pace.wants_probe):
            return False
        if idle_s > self._rules.least_timeout_s:
            device.pace.probes_left -= 1
            self._probe(device, now)
        return True
