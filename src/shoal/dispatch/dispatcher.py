"""The one door to a dispatcher. Messages and the time come in; messages go out on the links that it is given.

It does no I/O. Whoever drives it calls `tick` when `due_at` has come, and `commit` about once a second.
"""

from collections.abc import Callable, Sequence
from math import inf

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.devices.table import PaceTable
from shoal.dispatch.duties import Duties
from shoal.dispatch.engines.jobs import EngineClient
from shoal.dispatch.engines.layer import PoolKey
from shoal.dispatch.engines.outbox import Link, Outbox
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.lessor import Lessor
from shoal.dispatch.planning.calls import Calls
from shoal.dispatch.planning.gauge import PoolGauge
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.reports import Reports
from shoal.dispatch.rounds import Rounds
from shoal.dispatch.router import Router
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.strain import Strain
from shoal.ledger.writer import CreditWriter
from shoal.wire.connection import Connection
from shoal.wire.market_messages import FromMarket, Grants, Lead
from shoal.wire.row_messages import Attach, CellHealth, Drop, Health, Keep, Rows, Stuck, ToDispatcher

# Housekeeping comes in small steps. Each pool is reviewed, and engines and the market hear, every so many.
STEP_S = 0.025
STEPS_A_REVIEW, STEPS_A_ROUND = 8, 40
IDLE_REVIEWS = 5  # A pool without work or news is arranged only this often.

MakePolicy = Callable[[Pool, Calls, Rules], Policy]


class Dispatcher:
    def __init__(
        self,
        writer: CreditWriter,
        keyring: Keyring,
        ticket_secrets: Sequence[bytes],
        venue: Venue,
        lease_s: float,
        rules: Rules,
        make_policy: MakePolicy = Policy,
        cpu_clock: Callable[[], float] = float,
    ) -> None:
        self.due_at = -inf
        self._keyring, self._venue, self._rules, self._make_policy = keyring, venue, rules, make_policy
        self._table, self._strain = PaceTable(), Strain(cpu_clock, rules)
        self._credit = Credit(writer, keyring, ticket_secrets)
        self._router = Router(self._credit, rules, self._on_proven, self._on_lie)
        self._lessor = Lessor(self._router, self._table, ticket_secrets[0], lease_s, rules)
        self._reports = Reports(self._lessor, self._router)
        self._rounds = Rounds(self._lessor, self._router, self._reports, rules)
        self._clients: dict[Link, EngineClient] = {}
        self._gauges: dict[PoolKey, PoolGauge] = {}
        self._health: dict[PoolKey, CellHealth] = {}
        self._steps, self._step_at = 0, -inf
        self._ticked_at = 0.0
        self._timer_at = inf  # When the last tick asked for this one.

    @property
    def connections(self) -> int:
        return len(self._rounds.sessions)

    def connect(self, connection: Connection, domain: str, now: float) -> Session:
        """A device has dialled. Its frames, and the connection's end, go to the session."""
        parts = self._lessor, self._router, self._credit, self._venue
        session = Session(connection, domain, *parts, self._rounds.sessions.pop, now)
        self._rounds.sessions[session] = None
        return session

    def on_message(self, link: Link, message: ToDispatcher | FromMarket, now: float) -> None:
        if isinstance(message, Rows):
            self.due_at = min(self.due_at, self._router.submit(self._clients[link], message, now))
            return
        match message:
            case Keep():
                self._router.keep(self._clients[link], message, now)
            case Drop(job_id):
                if job := self._clients[link].jobs.get(job_id):
                    job.close()
            case Attach():
                self._clients[link] = EngineClient(Outbox(link, self._rules.platoon_jobs))
                link.send(self._strongest_pools())
            case Lead(epoch):
                self._reports.follow(link, epoch, now)
            case Grants():
                self._reports.take_grants(link, message, now)

    def on_link_closed(self, link: Link) -> None:
        if link is self._reports.market:
            self._reports.market = None
        elif client := self._clients.pop(link, None):
            for job in list(client.jobs.values()):
                job.close()

    def follow(self, duties: Duties, now: float) -> None:
        """The cluster's map has changed, or keys that were missing may be back."""
        self._lessor.duties = duties
        if retired := self._router.policies.keys() - duties.pool_keys():
            self._retire(retired)
        self._open_pools(duties, now)
        for device in self._lessor.devices.values():
            device.outdated = True

    def tick(self, now: float) -> None:
        overdue_by, late_s = now, now - self._timer_at
        self._strain.on_tick(late_s, now - self._ticked_at)
        self._ticked_at = now
        if late_s > 2 * self._rules.tick_s:
            # Results may lie unread in the sockets, and their calls are not late.
            overdue_by = self._timer_at - self._rules.tick_s
            if late_s > 4 * STEP_S:
                self._router.stalled_until = now
        if now >= self._step_at:
            self._step_at = now + STEP_S
            self._step(now)
        self.due_at = min(self._router.tick(overdue_by, now), self._flush_outboxes(now), self._step_at)
        self._timer_at = max(self.due_at, now)

    async def commit(self) -> None:
        """Makes credit durable. Raises StoreAway, and loses nothing by it."""
        await self._credit.commit()

    def tell_fates(self) -> None:
        """Before stopping, so that devices need not claim what was checked here."""
        for device in self._lessor.devices.values():
            self._credit.flush(device)

    def barred_s(self, device_id: str, now: float) -> float:
        return self._lessor.bars.left_s(device_id, now)

    def metrics(self) -> dict[str, float]:
        pieces = self._router.gatherer.pieces
        by_fate = {f"pieces_{fate}_total": float(pieces[fate]) for fate in ("used", "late", "stale", "wrong")}
        jammed = sum(gauge.jammed_at is not None for gauge in self._gauges.values())
        jobs = sum(len(client.jobs) for client in self._clients.values())
        return {"devices": len(self._lessor.devices), "jobs": jobs, "jammed_cells": jammed, **by_fate}

    def _flush_outboxes(self, now: float) -> float:
        """Returns when to look again. An answer may begin to wait before then, and must not wait too long."""
        holds_s = (policy.pool.hold_s for policy in self._router.policies.values())
        due_at = now + min(filter(None, holds_s), default=inf)
        for client in self._clients.values():
            if client.outbox.due_at <= now:
                client.outbox.flush()
            elif client.outbox.due_at < due_at:
                due_at = client.outbox.due_at
        return due_at

    def _step(self, now: float) -> None:
        self._steps += 1
        self._strain.measure(now)
        review, turn = divmod(self._steps, STEPS_A_REVIEW)
        self._rounds.visit(1 / STEPS_A_ROUND, now)
        for at, (key, policy) in enumerate(self._router.policies.items()):
            pool = policy.pool
            if at % STEPS_A_REVIEW == turn or (
                pool.has_changed and (pool.uncovered or policy.replies.is_blocked)
            ):
                if pool.has_changed or pool.asked or pool.uncovered or (review + at) % IDLE_REVIEWS == 0:
                    pool.arrange(now)
                policy.review(now)
                self._health[key] = self._gauges[key].read(self._router.patience_s, now)
        if not turn:
            self._review(now)

    def _review(self, now: float) -> None:
        self._router.gatherer.give_up_old_sums(now)
        self._reports.send(now)
        health = self._strongest_pools()
        for client in self._clients.values():
            client.outbox.send(health)
        if any(policy.pool.uncovered for policy in self._router.policies.values()):
            for client in self._clients.values():
                self._tell_stuck(client, now)

    def _strongest_pools(self) -> Health:
        """One for each cell that is covered, of whichever version."""
        rising = sorted(self._health.values(), key=lambda health: health.strength)
        return Health(list({health.cell: health for health in rising if health.strength}.values()))

    def _tell_stuck(self, client: EngineClient, now: float) -> None:
        for job in client.jobs.values():
            if job.arrived_at > now - self._rules.least_patience_s:
                return
            pool = self._router.policies[job.pool_key].pool
            if pool.uncovered and not job.stuck and (lacking := job.lacking_slices() & pool.uncovered):
                job.stuck = True
                client.outbox.send(Stuck(job.id, pool.layer.slices[min(lacking)].name))

    def _open_pools(self, duties: Duties, now: float) -> None:
        policies = self._router.policies
        for key in sorted(duties.pool_keys() - policies.keys()):
            if layer := duties.load_layer(*key, self._keyring):
                pool = Pool(key, layer, self._table, self._strain, self._rules)
                policies[key] = self._make_policy(pool, self._router.calls, self._rules)
                self._gauges[key] = PoolGauge(policies[key], now)

    def _retire(self, keys: set[PoolKey]) -> None:
        self._keyring.forget()
        for key in keys:
            del self._router.policies[key], self._gauges[key]
            self._health.pop(key, None)
        for client in self._clients.values():
            for job in [job for job in client.jobs.values() if job.pool_key in keys]:
                job.close()
                client.outbox.send(Stuck(job.id, "", dropped=True))

    def _on_proven(self, holder: Holder, now: float) -> None:
        self._lessor.on_proven(holder, now)

    def _on_lie(self, device: ConnectedDevice, now: float) -> None:
        self._lessor.on_lie(device, now)
