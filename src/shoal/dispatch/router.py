"""Sees to it that every pick is answered, by one holder or another, and learns from the answers."""

from collections.abc import Callable
from math import inf

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.engines.jobs import EngineClient, Job, JobRow
from shoal.dispatch.engines.layer import PoolKey
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.judging.gather import Gatherer
from shoal.dispatch.planning.calls import Call, Calls, Purpose
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Holder
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import PROOFS
from shoal.wire.row_messages import Keep, Rows, Stuck

CALL_TIMEOUT_S = 60.0
MENDING_SHARE = 0.75  # A trial that takes less of its prediction is followed by another at once.


class Router:
    def __init__(
        self,
        credit: Credit,
        rules: Rules,
        on_proven: Callable[[Holder, float], None],
        on_lie: Callable[[ConnectedDevice, float], None],
    ) -> None:
        self.policies: dict[PoolKey, Policy] = {}
        self.calls = Calls(credit.issue, rules)
        self.gatherer = Gatherer(credit, on_lie, self._sum_again)
        self.patience_s = rules.most_patience_s
        self.stalled_until = -inf  # Calls from before then were held up by this process itself.
        self._credit, self._rules, self._on_proven = credit, rules, on_proven

    def submit(self, client: EngineClient, request: Rows, now: float) -> float:
        """Returns when a tick should plan the job, with all that came with it."""
        policy, rules = self.policies.get((request.cell, request.version)), self._rules
        if policy is None:
            client.outbox.send(Stuck(request.job, "", dropped=True))
            return inf
        pool, order = policy.pool, now
        if request.sent_at:
            queued_s = client.transit.queued_s(request.sent_at, now)
            # From this machine a frame waits only for this process, and platoons would make that worse.
            if not 0 <= client.transit.quickest_s < rules.next_door_s:
                pool.strain.on_transit(queued_s)
        if request.prompt_tokens:
            length = min(request.prompt_tokens / rules.long_prompt_tokens, 1.0)
            order += length * rules.long_prompt_units * pool.unit_s
        job = client.jobs[request.job] = Job(client, request, pool.layer, pool, order, now)
        for row in job.rows:
            pool.asked += row.slices
            pool.recent_rows.append(row.data)
        policy.place(job)
        return policy.due_at

    def keep(self, client: EngineClient, request: Keep, now: float) -> None:
        job = client.jobs.get(request.job)
        if job and job.answered:
            policy = self.policies[job.pool_key]
            last = job.arrived_at + self._rules.long_prompt_units * policy.pool.unit_s
            for row in self.gatherer.keep(job, request.rows, now):
                if row.unproved:
                    policy.proofs.postpone(row, last)

    def tick(self, overdue_by: float, now: float) -> float:
        """Returns when the next one is due."""
        for call in self.calls.take_overdue(overdue_by):
            self._on_overdue(call, now)
        due_at = inf
        for policy in self.policies.values():
            if policy.due_at <= now:
                policy.serve(now)
            if policy.due_at < due_at:
                due_at = policy.due_at
        return min(due_at, self.calls.next_alarm_at)

    def on_result(
        self, device: ConnectedDevice, call_id: int, sums: bytes, proofs: bytes, now: float
    ) -> bool:
        """Returns False if the device owed no such result."""
        call = self.calls.owed[device].pop(call_id, None)
        if call is None:
            self._credit.on_stray(device, call_id)
            return False
        if call.is_probe:
            self._time_probe(call, now)
        else:
            self._time_call(call, now)
        usable = self.gatherer.take(call, sums, proofs, now)
        if usable and call.is_probe:
            self._on_proven(call.holder, now)
        elif not usable or (call.wants != PROOFS and any(row.unsummed & picks for row, picks in call.items)):
            self._pass_on(call, now)
        # The call may be kept a while for its credit, and its rows are cheaper to free now.
        call.items, call.work = [], b""
        return True

    def on_pong(self, device: ConnectedDevice, pinged_at: float, now: float) -> None:
        """It is there, so it has missed whatever was overdue when it was pinged."""
        for call in self.calls.owed[device].values():
            if call.overdue and self.stalled_until < call.sent_at < pinged_at:
                device.standing.on_missed(call.wants, call.sent_at, now)
        if not device.standing.doubted:
            device.resume()

    def on_decline(self, device: ConnectedDevice, call_id: int, now: float) -> None:
        if call := self.calls.owed[device].get(call_id):
            self._credit.decline(call)
            device.standing.on_missed(call.wants, call.sent_at, now)
            device.stop(now)
            self._withdraw(call, now)

    def pass_on_unleased(self, device: ConnectedDevice, now: float) -> None:
        """Calls whose leases have ended can't be used. If they are answered, they are still credited."""
        for call in list(self.calls.owed[device].values()):
            if not device.leases.honours(call.holder.lease_ids, now):
                self._pass_on(call, now)

    def review_old_calls(self, device: ConnectedDevice, now: float) -> None:
        for call in list(self.calls.owed[device].values()):
            if call.sent_at < now - CALL_TIMEOUT_S:
                self._credit.give_up(call)
                self._withdraw(call, now)
            elif call.overdue and device.takes_calls and self._is_missed(call, now):
                device.standing.on_missed(call.wants, call.sent_at, now)

    def _time_probe(self, call: Call, now: float) -> None:
        device = call.device
        if device.probes_left:
            device.pace.on_probe(now - call.sent_at, call.pieces, call.holder.pool.layer.proofs_a_sum)
        device.pace.on_answer(call, now, teaches=False)

    def _time_call(self, call: Call, now: float) -> None:
        device, fair = call.device, call.sent_at > self.stalled_until
        standing, device.probes_left = device.standing, 0
        newest = call.number > device.pace.newest_answered
        device.pace.on_answer(call, now, teaches=fair, lag_s=call.holder.pool.strain.lag_s)
        counted = standing.counts
        if call.overdue and self._is_missed(call, now):
            standing.on_missed(call.wants, call.sent_at, now)
        else:
            standing.on_served(call.wants)
        if device.stopped_at is not None:
            if newest and call.overdue:
                device.resume()
        elif counted != standing.counts:
            device.publish()
        if call.purpose is Purpose.TRIAL and call.holder in call.holder.pool:
            mending = (
                standing.doubted and not call.overdue
            ) or now - call.sent_at < call.expected_s * MENDING_SHARE
            if mending and (policy := self.policies.get(call.holder.pool.key)):
                policy.trials.press(call.holder)

    def _is_missed(self, call: Call, now: float) -> bool:
        return call.sent_at > self.stalled_until and now > call.sent_at + call.expected_s + self.patience_s

    def _on_overdue(self, call: Call, now: float) -> None:
        device = call.device
        if device.connected:
            device.pace.on_overdue(call)
            if device.pace.newest_answered < call.number:
                device.stop(now)
        self._pass_on(call, now)

    def _withdraw(self, call: Call, now: float) -> None:
        self.calls.owed.get(call.device, {}).pop(call.id, None)
        call.device.pace.cancel(call)
        self._pass_on(call, now)
        call.items = []

    def _pass_on(self, call: Call, now: float) -> None:
        if not call.passed_on:
            call.passed_on = True
            if policy := self.policies.get(call.holder.pool.key):
                policy.place_again(call, now)

    def _sum_again(self, job: Job, row: JobRow, picks: int, now: float) -> None:
        policy = self.policies[job.pool_key]
        policy.sum_again(row, picks, now)
        policy.send_replies(now, hedge=True)
