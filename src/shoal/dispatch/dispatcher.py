"""A dispatcher's interface. Messages and the time come in; messages go out on the links that it is given.

It does no I/O. When `due_at` has come, whoever drives it calls `tick`, and then `work` for as long as it
can spare. It calls `commit` about once a round.
"""

from collections.abc import Callable, Iterable, Sequence
from math import inf

import numpy as np

from shoal.dispatch import limits
from shoal.dispatch.bundles import Bundles, EngineClient
from shoal.dispatch.clock import earlier
from shoal.dispatch.devices.handshake import Venue
from shoal.dispatch.devices.health import Timeouts
from shoal.dispatch.devices.pace import learn
from shoal.dispatch.duties import Duties
from shoal.dispatch.judging.credit import Checked, Credit
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.judging.results import Results
from shoal.dispatch.judging.sums import give_up_sums, judge_sums
from shoal.dispatch.lag import Lag
from shoal.dispatch.lease_manager import LeaseManager
from shoal.dispatch.load import Load
from shoal.dispatch.outbox import Link
from shoal.dispatch.planning.calls import Caller
from shoal.dispatch.planning.gauge import Jams, read_health
from shoal.dispatch.planning.layer import PoolKey
from shoal.dispatch.planning.planner import MakePolicy, Parts, Planner
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.reports import Reports
from shoal.dispatch.rounds import Rounds
from shoal.dispatch.rules import Rules
from shoal.dispatch.session import Session
from shoal.dispatch.shared_memory import SharedRows
from shoal.dispatch.tables import Tables
from shoal.ledger.writer import CreditWriter
from shoal.runtime.allowance import Allowance
from shoal.wire.connection import Connection
from shoal.wire.listing_messages import ListDevices
from shoal.wire.market_messages import FromMarket, Grants, Lead
from shoal.wire.row_messages import Attach, Drop, Echo, Health, Keep, Rows, Stuck, ToDispatcher

FromPeer = ToDispatcher | FromMarket | ListDevices
CHORES_A_REVIEW = 8  # Housekeeping comes in small parts, so that no reply waits for it all.
CHORES_A_VISIT = 4  # But code that has rested is slow, so the parts are not too small.
LATE_REVIEWS = 1.25  # A full core is slow with its chores, and engines would take it for silent.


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
        past_secrets: Sequence[bytes] = (),
    ) -> None:
        self.due_at, self.load = -inf, Load(rules, cpu_clock)
        self.lag = Lag(rules, self.load)
        self._keyring, self._venue, self._rules = keyring, venue, rules
        tables, timeouts = self._tables, self._timeouts = Tables(), Timeouts(rules)
        self._bundles, self._jams = Bundles(tables, self.load, rules), Jams()
        planner = self._planner = Planner(tables, Caller(tables, writer.issue, self.lag), rules, make_policy)
        self._credit = Credit(
            tables, writer, keyring, ticket_secrets, lambda *its: lease_manager.on_lie(*its), past_secrets
        )
        results = self._results = Results(
            tables,
            planner,
            self._bundles,
            self._credit,
            timeouts,
            rules,
            lambda *its: lease_manager.on_proven(*its),
        )
        lease_manager: LeaseManager = LeaseManager(
            tables, planner, results, timeouts, ticket_secrets[0], lease_s, rules
        )
        self._lease_manager, self._reports = lease_manager, Reports(lease_manager, planner, rules)
        self.register, writer.connected = lease_manager.register, lease_manager.devices
        self._rounds = Rounds(tables.seats, lease_manager, planner, results, self._reports, timeouts, rules)

        self._chores = 0
        self._on_checked: Callable[[], None] | None = None
        self._work: Parts | None = None  # What is under way, of all that no reply waits for.
        self._step_at = self._learn_at = self._chore_at = -inf
        self._timer_at = inf  # When the last tick asked for this one.
        self._unit_s = rules.least_unit_s  # Of the quickest pool that has work.
        self._long_unit_s = self._unit_s  # It grows with the strain, as batches of proofs do.
        self._reported_at = 0.0

    @property
    def connections(self) -> int:
        return self._rounds.connections

    @property
    def engine_links(self) -> Iterable[Link]:
        return self._bundles.clients

    @property
    def widest_row_bytes(self) -> int:
        return max((policy.pool.layer.row_bytes for policy in self._planner.policies.values()), default=0)

    def connect(
        self, connection: Connection, domain: str, now: float, chatter: Allowance | None = None
    ) -> Session:
        """A device has dialled. Its frames, and the connection's end, go to the session.

        It shares `chatter` with the others from its address.
        """
        parts = self._lease_manager, self._results, self._credit, self._venue, self._rounds.on_session
        session = Session(connection, domain, chatter or Allowance(*limits.BLOCK_CHATTER, now), *parts, now)
        self._rounds.on_session(session)
        return session

    def on_message(self, link: Link, message: FromPeer, now: float) -> None:
        if type(message) is Rows:
            client = self._bundles.clients[link]
            if policy := self._planner.policies.get((message.cell, message.version)):
                opened = self._bundles.open(client, message, policy.pool, now)
                self._planner.place(policy, opened.head, opened.count, opened.is_reply)
                self.due_at = -inf
            else:
                client.send(Stuck(message.bundle, "", dropped=True))
            return
        match message:
            case Keep(bundle_id, rows) if bundle := self._bundles.clients[link].bundles.get(bundle_id):
                self._bundles.keep(bundle, rows)
            case Drop(bundle_id) if bundle := self._bundles.clients[link].bundles.get(bundle_id):
                self._bundles.drop(bundle)
            case Echo():
                link.send(message)
            case Attach():
                self._bundles.clients[link] = EngineClient(link)
                link.send(self._health())
            case Lead():
                self._reports.follow(link, message, now)
            case Grants():
                self._reports.take_grants(link, message, now)
            case ListDevices():
                self.register.send_page(link, message, now)

    def on_link_closed(self, link: Link) -> None:
        if link is self._reports.market:
            self._reports.market = None
        self._bundles.detach(link)
        self.register.on_link_closed(link)

    def follow(self, duties: Duties, now: float) -> None:
        """The cluster's map has changed, or keys that were missing may be back."""
        self._lease_manager.duties, policies = duties, self._planner.policies
        self.register.slice_names = duties.slice_names
        if retired := policies.keys() - duties.pool_keys():
            self._retire(retired)
        for key in sorted(duties.pool_keys() - policies.keys()):
            if layer := duties.load_layer(*key, self._keyring):
                self._planner.open(key, layer)
        for device in self._lease_manager.devices.values():
            device.outdated = True
            device.needs_a_visit()

    def tick(self, now: float) -> None:
        """What replies wait for: hedges, new rows, and answers that were held."""
        if now >= self._timer_at:
            self._hedge(now)
        self._planner.serve_new(now)
        self._set_timer(now)

    def work(self, now: float) -> bool:
        """One small part of all else. Returns whether more is due."""
        if not self._work:
            if now < self._work_at():
                return False
            self._work = self._due_work()
            next(self._work)
        try:
            self._work.send(now)
        except StopIteration:
            self._work = None
        self._set_timer(now)
        return self._work_at() <= now

    def sweep(self, now: float) -> None:
        """Records the credit of all that can be judged, at once."""
        while self._work:
            self.work(now)
        self._work = self._sweep()
        next(self._work)
        while self._work:
            self.work(now)

    async def commit(self) -> None:
        """Makes credit durable. Raises StoreAway, and loses nothing by it."""
        await self._credit.commit()

    @property
    def sweeps(self) -> int:
        """A commit covers all that was checked before the last of them."""
        return self._credit.sweeps

    def note_calls(self, on_asked: Callable[[str, bytes, int, int], None]) -> None:
        """It gets the device, run, first piece and count of each call for a chat, before that leaves."""
        self._planner.caller.on_asked = on_asked

    def chain_calls(self, link_of: Callable[[str, bytes, int, int], int]) -> None:
        """It gets the same, and gives the link for that call's ticket. A probe counts no pieces."""
        self._planner.caller.link_of = link_of

    def share_rows(self, shared: SharedRows, in_transit: Callable[[], bytes]) -> None:
        """Before the first carrier starts. `in_transit` gives ended calls' items that one may yet read."""
        pools = [policy.pool for policy in self._planner.policies.values()]
        self._tables.share(shared, {pool.number: pool.layer.row_bytes for pool in pools})
        self._tables.in_transit = in_transit

    def pool_numbers(self) -> set[int]:
        return {policy.pool.number for policy in self._planner.policies.values()}

    def on_carriers(self, busiest: float, is_late: bool, now: float) -> None:
        """`busiest` is a share of a core. While one is late, no device is blamed for a missed call."""
        self.load.carriers_busy = busiest
        if is_late:
            self._timeouts.stalled_until = now

    def hold_verdicts(self, on_checked: Callable[[], None] | None) -> None:
        """Engines then hear that a bundle is right only through `release_verdicts`. None ends that."""
        self._bundles.on_write()
        self._bundles.release_verdicts()
        self._on_checked, self._bundles.holds_verdicts = on_checked, bool(on_checked)
        self._credit.checked = [] if on_checked else None

    def take_checked(self) -> list[Checked]:
        """The calls that have earned credit since the last time, and the new ones that have yet to."""
        self._credit.note_checked()
        self._credit.list_unpaid(np.flatnonzero(self._credit.unlisted()))
        self._bundles.on_write()
        checked, self._credit.checked = self._credit.checked, []
        return checked or []

    def take_with_all_unpaid(self) -> list[Checked]:
        """For a new page of the log, since a call may wait for longer than the last page is kept."""
        self._tables.calls.is_listed.fill(False)
        return self.take_checked()

    def release_verdicts(self) -> None:
        """Those that rest on the calls that have been taken."""
        self._bundles.release_verdicts()

    def hang_up(self) -> None:
        """Before stopping. Devices hear their fates, and the ledger's writer gets all that they may claim."""
        for device in list(self._lease_manager.devices.values()):
            self._credit.flush(device)
            device.connection.close()
        self._credit.record_judged()
        self._credit.record_unpaid(self._tables.calls.taken)

    def barred_s(self, device_id: str, now: float) -> float:
        return self._lease_manager.bars.left_s(device_id, now)

    def metrics(self) -> dict[str, float]:
        bundles, pieces = self._bundles, self._credit.pieces
        fates = "used", "late", "stale", "probes", "wrong"
        return {
            "devices": len(self._lease_manager.devices),
            "jobs": sum(len(client.bundles) for client in bundles.clients.values()),
            "crowding": self.load.crowding,
            "strain": self.load.strain,
            "limp": self.load.starvation.grade,
            "on_probation": len(self._planner.on_probation()),
            "jammed_cells": len(self._jams.since),
            **{f"pieces_{fate}_total": float(pieces[fate]) for fate in fates},
            "reply_jobs_total": bundles.replies,
            "reply_seconds_total": bundles.replies_s + bundles.batcher.held_s,
            "reply_queued_seconds_total": self._planner.queued_s + bundles.batcher.held_s,
            "sum_calls_total": self._tables.sum_calls.item(0),
            "sum_call_seconds_total": self._tables.sum_calls.item(1),
        }

    def _hedge(self, now: float) -> None:
        rules, overdue_by = self._rules, now
        if now > self._timer_at + rules.least_slack_s:
            overdue_by = self._timer_at  # Results may lie unread, and their calls are not late.
            if now > self._timer_at + rules.review_s / 2:
                self._timeouts.stalled_until = now
        overdue_by = earlier(overdue_by, self.lag.read_until) - self.lag.grace_s
        if overdue_by >= self._planner.caller.alarm_at:
            self._results.hedge_overdue(overdue_by, now)

    def _set_timer(self, now: float) -> None:
        """Batches of answers that are due leave first. A tick or a step may have begun others."""
        due_at = self._bundles.batcher.release_due(now)
        if (alarm_at := self._planner.caller.alarm_at + self.lag.grace_s) < due_at:
            due_at = alarm_at
        if (work_at := self._work_at()) < due_at:
            due_at = work_at
        self.due_at, self._timer_at = due_at, due_at if due_at > now else now

    def _work_at(self) -> float:
        planner = self._planner
        if self._work or planner.is_cut_short:
            return -inf
        if not self._tables.rows.in_use:
            return self._chore_at
        work_at = earlier(self._chore_at, self._step_at)
        if planner.rows_wait:
            return earlier(work_at, planner.served_at + self._long_unit_s / self._rules.serves_a_unit)
        return work_at

    def _due_work(self) -> Parts:
        now = yield
        if now >= self._chore_at:
            yield from self._do_chore(now)
        elif now >= self._step_at:
            yield from self._step(now)
        else:
            yield from self._planner.serve_waiting(now)

    def _step(self, now: float) -> Parts:
        self._step_at = now + self._long_unit_s / self._rules.steps_a_unit
        if now >= self._learn_at:
            self._learn(now)
            now = yield
        judge_sums(self._tables, self._bundles, self._credit, now)
        now = yield
        self._bundles.close_checked(now)
        if self._on_checked and (
            self._credit.checked or self._bundles.has_unwritten() or self._credit.unlisted().any()
        ):
            self._on_checked()
        now = yield
        yield from self._planner.serve_waiting(now)

    def _sweep(self) -> Parts:
        """Records the credit of all that can be judged, and frees its slots."""
        now = yield
        yield from self._step(now)
        now = yield
        self._learn(now)  # No call may be freed before it has taught.
        give_up_sums(self._tables, self._credit, now - self._rules.proofs_timeout_s, self._bundles.has_stuck)
        self._credit.record_judged()
        yield
        self._tables.sweep()
        self._lease_manager.free_seats()
        self._planner.free_pools(now)

    def _learn(self, now: float) -> None:
        calls, self._learn_at = self._tables.calls, now + max(self._long_unit_s, self._rules.least_lesson_s)
        if len(answered := np.flatnonzero(calls.took_s > 0)):
            is_fair = (calls.sent_at[answered] > self._timeouts.stalled_until) & ~calls.misleads[answered]
            fair = answered[is_fair]
            self.lag.on_answers(calls.seat[fair], calls.took_s[fair] - calls.expected_s[fair])
            self.lag.sound(self._tables.seats.device[calls.seat[fair]], self._planner.caller.owed, now)
            learn(self._tables.seats, calls, fair, self._rules, self.lag.path_s)
            calls.took_s[answered], calls.misleads[answered] = 0.0, False

    def _do_chore(self, now: float) -> Parts:
        rules, probation = self._rules, self._planner.probation
        self._chores += 1
        self._chore_at = now + rules.review_s / CHORES_A_REVIEW
        if self._chores % CHORES_A_VISIT == CHORES_A_VISIT - 1:
            self._rounds.visit(rules.review_s * CHORES_A_VISIT / CHORES_A_REVIEW, now)
        for at, policy in enumerate(self._planner.policies.values(), self._chores):
            pool, lacks_holders = policy.pool, policy.pool.ranking.lacks_holders
            is_urgent = pool.has_changed and (lacks_holders or pool.waiting_replies)
            is_due = (
                (self._tables.rows.in_use and pool.is_busy)
                or pool.has_changed
                or now > pool.arranged_at + rules.round_s
            )
            if is_urgent or (at % CHORES_A_REVIEW == 0 and (is_due or lacks_holders)):
                pool.arrange(now, self.load.sharing, self.load.strain, probation)
                policy.canaries.review(now - self._lease_manager.heartbeat_s, now)
                if pool.on_probation and self.load.busy < rules.straining_busy[1]:
                    policy.employ_idle(now)
        if self._chores % CHORES_A_REVIEW == CHORES_A_REVIEW // 2:
            yield from self._sweep()
        elif self._chores % CHORES_A_REVIEW == 1 or now > self._reported_at + LATE_REVIEWS * rules.review_s:
            self._report(now)

    def _report(self, now: float) -> None:
        pools = [policy.pool for policy in self._planner.policies.values()]
        rules, held = self._rules, [pool for pool in pools if pool.ranking.holders]
        self._unit_s = min([rules.review_s, *(pool.ranking.unit_s for pool in held)])
        row_s = min((pool.ranking.reply_s for pool in held), default=0.0)
        self.load.review([client.trips for client in self._bundles.clients.values()], row_s, now)
        self.lag.review()
        self._planner.intake.review()
        self._reported_at = now
        self._long_unit_s = self._unit_s * (1 + rules.overloaded_steps * self.load.strain)
        self._reports.send(now)
        health = self._health()
        for client in self._bundles.clients.values():
            client.send_news(health)
        if self._bundles.has_stuck or any(pool.ranking.lacks_holders for pool in pools):
            self._bundles.tell_stuck(now)
        self._jams.watch(pools, self._tables.rows, self._timeouts.seconds, now)

    def _health(self) -> Health:
        """Of each covered cell. New chats meet the serving version's load, and a staged one has none."""
        serving = self._lease_manager.duties and self._lease_manager.duties.serving
        covered = [policy.pool for policy in self._planner.policies.values() if policy.pool.ranking.strength]
        covered.sort(key=lambda pool: pool.ranking.strength)
        strongest = {pool.key[0]: pool for pool in covered}
        told = strongest | {pool.key[0]: pool for pool in covered if pool.key[1] == serving}
        cells = read_health(list(told.values()), self.load.busy, self.load.queue_s)
        for cell in cells:
            cell.strength = strongest[cell.cell].ranking.strength
        return Health(cells, self.load.starvation.grade)

    def _retire(self, keys: set[PoolKey]) -> None:
        self._keyring.forget()
        for key in keys:
            self._planner.close(key)
        for client in self._bundles.clients.values():
            for bundle in [bundle for bundle in client.bundles.values() if bundle.pool.key in keys]:
                self._bundles.drop(bundle)
                client.send(Stuck(bundle.id, "", dropped=True))
