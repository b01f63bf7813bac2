"""Looks after each connection about once a second, a few at a time, so that no visit holds up calls."""

import math
from statistics import median

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.lessor import Lessor
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.reports import Reports
from shoal.dispatch.router import Router
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import RETRY_AFTER_S, Session

HELLO_TIMEOUT_S = 15.0
# A connection outlives its leases, so that a device that wakes learns what became of its calls.
SILENT_TERMS, LEAST_SILENCE_S = 3, 60.0
FIRST_PARDON_HEARTBEATS, LAST_PARDON_HEARTBEATS = 2, 32
# With fewer holders a slice, one outage can take them all. Those that are quiet for so long are then pinged.
THIN_HOLDERS, THIN_QUIET_S = 8, 1.5
LOADING_QUIET_S = 2.5  # A device reports its download more often than this.
# When so many heartbeats are a little late in one round, a network may be down, and all the quiet are pinged.
ROLL_CALL_SHARE, ROLL_CALL_DEVICES, LATE_HEARTBEAT_S, ROLL_CALL_S = 0.01, 4, (0.5, 1.5), 3.0


class Rounds:
    def __init__(self, lessor: Lessor, router: Router, reports: Reports, rules: Rules) -> None:
        self.sessions: dict[Session, None] = {}
        self._lessor, self._router, self._reports, self._rules = lessor, router, reports, rules
        self._unvisited: list[Session] = []
        self._units_s: list[float] = []
        self._late_heartbeats = 0
        self._roll_call_until = -math.inf

    def visit(self, share: float, now: float) -> None:
        if not self._unvisited:
            self._begin_round()
        for _ in range(min(math.ceil(share * len(self.sessions)), len(self._unvisited))):
            if (session := self._unvisited.pop()) in self.sessions:
                self._look_after(session, now)

    def _begin_round(self) -> None:
        rules, self._unvisited = self._rules, list(self.sessions)
        self._late_heartbeats = 0
        if self._units_s:
            patience_s = rules.patience_units * median(self._units_s)
            self._router.patience_s = min(max(patience_s, rules.least_patience_s), rules.most_patience_s)
            self._units_s.clear()

    def _look_after(self, session: Session, now: float) -> None:
        device = session.device
        if device is None:
            if now - session.opened_at > HELLO_TIMEOUT_S:
                session.refuse("the greeting took too long", RETRY_AFTER_S, now)
        elif now - device.heard_at > max(SILENT_TERMS * self._lessor.lease_s, LEAST_SILENCE_S):
            session.refuse("the device was silent for too long", 0.0, now)
        elif device.connected and device.timed:
            self._router.review_old_calls(device, now)
            if device.connected:
                self._watch_leases(device, now)
                self._watch_service(device, now)

    def _watch_leases(self, device: ConnectedDevice, now: float) -> None:
        leases = device.leases
        unproven = len(device.proven) < len(leases.by_hash) and not self._router.calls.owed[device]
        if device.outdated or unproven or (leases.expired(now) and leases.by_hash):
            device.outdated = False
            self._lessor.reconcile(device, now)

    def _watch_service(self, device: ConnectedDevice, now: float) -> None:
        router, pace = self._router, device.pace
        listening_s = now - router.stalled_until
        quiet_s = min(now - device.heard_at, listening_s)
        self._count_heartbeat(quiet_s, now)
        unheard = quiet_s > 1.5 * self._lessor.heartbeat_s + 1
        if unheard:
            device.stop(now)
        if not device.lags and self._is_watched(device, quiet_s, now):
            if device.ping and min(now - device.ping[1], quiet_s) > router.patience_s:
                device.stop(now)
                device.absent = True
            device.send_ping(now)
        if device.stopped_at is not None:
            if device.ping is None:
                device.resume()  # One that is doubted waits for this, and so gets few calls to miss.
            elif min(now - device.stopped_at, listening_s) > self._rules.most_patience_s:
                device.absent = unheard or not device.lags
        if pace.measured:
            self._units_s.append(pace.unit_s)
            device.standing.slow = device.lags or pace.unit_s > router.patience_s
        if device.takes_calls:
            self._keep_measured(device, now)
        device.publish()
        self._reports.notice(device, now)

    def _count_heartbeat(self, quiet_s: float, now: float) -> None:
        if LATE_HEARTBEAT_S[0] < quiet_s - self._lessor.heartbeat_s <= LATE_HEARTBEAT_S[1]:
            self._late_heartbeats += 1
            if self._late_heartbeats >= max(ROLL_CALL_DEVICES, ROLL_CALL_SHARE * len(self.sessions)):
                self._roll_call_until = now + ROLL_CALL_S

    def _is_watched(self, device: ConnectedDevice, quiet_s: float, now: float) -> bool:
        """Whether the market should hear of its loss before its heartbeat is missed."""
        if device.shelf.loading and quiet_s > LOADING_QUIET_S:
            return True
        if quiet_s <= THIN_QUIET_S:
            return False
        return now < self._roll_call_until or any(map(_is_thin, self._lessor.holders[device]))

    def _keep_measured(self, device: ConnectedDevice, now: float) -> None:
        holders, idle_s = self._lessor.holders[device], now - device.called_at
        heartbeats = min(FIRST_PARDON_HEARTBEATS << device.standing.pardons, LAST_PARDON_HEARTBEATS)
        if not device.standing.counts and idle_s > heartbeats * self._lessor.heartbeat_s:
            # There has been no work to try it on, and there might be none while it does not count.
            device.standing.pardon()
            device.probes_left = self._rules.first_probes
        for pool, holder in holders.items():
            policy = self._router.policies[pool.key]
            if not device.standing.counts:
                policy.trials.press(holder)
            elif idle_s > self._lessor.heartbeat_s:
                policy.trials.note_idle(holder)
        if holders and device.probes_left > 1 and idle_s > self._rules.least_patience_s:
            device.probes_left -= 1
            holder = next(iter(holders.values()))
            self._lessor.probe(holder, sorted(holder.slices)[: holder.pool.layer.max_pieces], now)


def _is_thin(pool: Pool) -> bool:
    return pool.strength < THIN_HOLDERS * len(pool.layer.slices)
