"""Decides which holder gets which picks, and when. It does no I/O."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from shoal.dispatch import lanes
from shoal.dispatch.backlog import Backlog, Send
from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Call, Item, Job, Row, by_slice
from shoal.dispatch.pool import Holding, Pool
from shoal.dispatch.spread import CALL_COST_S, Plan, spread
from shoal.model.work import BOTH, PROOFS, SUMS
from shoal.wire.row_messages import Priority

CATCH_UP_CALL_S = 0.07
PROMPT_CALL_S = 0.13
BACKGROUND_CALL_S = 0.35
PROOF_CALL_S, PROOF_LINGER_S = 0.2, 0.02
STARVED_S = 2.0
# Splitting computes two thirds of each expert twice, and stops while proofs wait this long.
LEAST_SAVING_S, PROOF_WAIT_S = 0.003, 0.08
# Holders with this many times the replies' load are kept free of other work.
RESERVE_FACTOR = 2.0
RATE_WEIGHT = 0.3


class Order(NamedTuple):
    """Picks to be sent at once. `after` is the call that had them before, if any."""

    wants: int
    items: list[Item]
    after: Call | None
    since: float

    @property
    def attempt(self) -> int:
        return self.after.attempt + 1 if self.after else 1

    @property
    def avoid(self) -> Device | None:
        """The device that still owes them."""
        call = self.after
        return call.holding.device if call and call.id in call.holding.device.calls else None


class Planner:
    def __init__(self, pool: Pool, send: Send) -> None:
        self.pool, self._send = pool, send
        self.prompts = Backlog(pool, send, BOTH, PROMPT_CALL_S)
        self.background = Backlog(pool, send, BOTH, BACKGROUND_CALL_S)
        self.proofs = Backlog(pool, send, PROOFS, PROOF_CALL_S, PROOF_LINGER_S)
        catch_up = Backlog(pool, send, BOTH, CATCH_UP_CALL_S)
        self._backlogs = {
            Priority.CATCH_UP: catch_up,
            Priority.PROMPT: self.prompts,
            Priority.BACKGROUND: self.background,
        }
        self._by_urgency = [self.proofs, *self._backlogs.values()]
        self.parked: list[Order] = []  # No holder could take them.
        self.splitting = False  # Whether replies get their sums ahead of their proofs.
        self._worth_splitting = False
        self.reply_s = 0.0  # What a reply's row would take if nothing queued.
        self._grouped_s = math.inf  # What it takes when spread over holders of single slices.
        self._whole_rows = self._grouped_rows = 0
        self._whole_rows_per_s = self._grouped_rows_per_s = 0.0
        self._reviewed_at = -math.inf

    def place(self, job: Job, now: float) -> bool:
        """Returns whether some of it waits to be served."""
        all_picks = self.pool.layer.all_picks
        if job.priority == Priority.REPLY:
            for row in job.rows:
                self._place_reply(Order(BOTH, [(row, all_picks)], None, now), now)
            return self.splitting
        backlog = self._backlogs[job.priority]
        backlog.add([(row, all_picks) for row in job.rows], now)
        return backlog is self.background or backlog.serve(now)

    def place_again(self, order: Order, now: float) -> None:
        """For picks whose call is overdue or has failed: at once, wherever they finish first."""
        row, picks = order.items[0]
        is_reply = order.wants != PROOFS and row.job.priority == Priority.REPLY
        if is_reply and picks == self.pool.layer.all_picks:
            self._place_reply(order._replace(wants=BOTH), now)
            return
        rows = len(order.items) if order.wants & SUMS else 0
        pieces = sum(picks.bit_count() for _, picks in order.items)
        whole, whole_s = lanes.earliest(self.pool.whole, rows, pieces, now, order.avoid, not is_reply)
        if whole is None:
            whole, whole_s = lanes.earliest(self.pool.whole, rows, pieces, now, order.avoid)
        plan = self._spread(order, not is_reply, now)
        if whole and whole_s <= plan.takes_s:
            self._send(whole, order.wants, order.items, order.attempt, now)
        else:
            self._carry_out(order, plan, now)

    def serve(self, now: float) -> bool:
        """Returns whether work still waits."""
        waiting = [backlog.serve(now) for backlog in self._by_urgency]
        self.splitting = self._worth_splitting and self.proofs.waited_s(now) < PROOF_WAIT_S
        return any(waiting)

    def stuck(self, since: float) -> Iterator[tuple[Row, int]]:
        """The rows that have waited since then for a holder, each with the slice that it needs."""
        for backlog in self._by_urgency:
            yield from backlog.stuck(since)
        for order in self.parked:
            if order.since < since:
                for slice_at, items in by_slice(order.items, self.pool.layer).items():
                    yield from ((row, slice_at) for row, _ in items)

    def review(self, now: float) -> None:
        """A few times a second: ranks the holders, and reserves the nearest for replies."""
        pool, top_k = self.pool, self.pool.layer.top_k
        pool.sort()
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        self._whole_rows_per_s = _follow(self._whole_rows_per_s, self._whole_rows / elapsed_s)
        self._grouped_rows_per_s = _follow(self._grouped_rows_per_s, self._grouped_rows / elapsed_s)
        self._whole_rows = self._grouped_rows = 0
        for lane in (pool.whole, *pool.lanes):
            for holding in lane:
                holding.reserved = False
        self.splitting = self._worth_splitting = self.is_worth_splitting()
        proved = 0 if self.splitting else top_k
        lanes.reserve(pool.whole, RESERVE_FACTOR * self._whole_rows_per_s, 1, proved)
        for lane in pool.lanes:
            lanes.reserve(lane, RESERVE_FACTOR * self._grouped_rows_per_s * top_k / len(pool.lanes), 1, 1)
        self._grouped_s = max(_unloaded_s(lane, 1) for lane in pool.lanes) + CALL_COST_S * min(
            top_k, len(pool.lanes)
        )
        self.reply_s = min(self._grouped_s, _unloaded_s(pool.whole, proved))
        self._by_urgency = [self.proofs, *self._backlogs.values()]
        if self.background.waited_s(now) > STARVED_S:
            self._by_urgency.reverse()

    def is_worth_splitting(self) -> bool:
        """Proofs cost the nearest holders of the whole layer real time, and others can give them all."""
        pool = self.pool
        nearest = pool.whole[:3]
        saved_s = pool.layer.top_k * sum(holding.pace.piece_s for holding in nearest) / max(len(nearest), 1)
        return saved_s > LEAST_SAVING_S and all(
            _unloaded_s(lane, 1) < PROOF_CALL_S * 2 for lane in pool.lanes
        )

    def _place_reply(self, order: Order, now: float) -> None:
        row, layer = order.items[0][0], self.pool.layer
        alone = row.split or (self.splitting and row.job.may_run_ahead)
        whole, whole_s = lanes.earliest(self.pool.whole, 1, 0 if alone else layer.top_k, now, order.avoid)
        if whole is None or whole_s > self._grouped_s:
            plan = self._spread(order, False, now)
            if whole is None or plan.takes_s < whole_s:
                self._grouped_rows += 1
                self._carry_out(order, plan, now)
                return
            # Planning a spread is dear, so it is not tried again until the whole layer takes as long.
            self._grouped_s = plan.takes_s
        self._whole_rows += 1
        if alone and not row.split:
            row.split, row.unproved = True, layer.all_picks
            self.proofs.add_picks(row, now)
        self._send(whole, SUMS if alone else BOTH, order.items, order.attempt, now)

    def _spread(self, order: Order, spare: bool, now: float) -> Plan:
        return spread(self.pool, order.wants, order.items, order.avoid, spare, now)

    def _carry_out(self, order: Order, plan: Plan, now: float) -> None:
        for holding, items in plan.calls.items():
            self._send(holding, order.wants, items, order.attempt, now)
        if plan.unplaced:
            self.parked.append(order._replace(items=plan.unplaced))


def _unloaded_s(lane: list[Holding], pieces: int) -> float:
    paces = (holding.pace for holding in lane if holding.device.benched_at is None)
    return next((pace.rtt_s + pace.row_s + pieces * pace.piece_s for pace in paces), math.inf)


def _follow(average: float, rate: float) -> float:
    """Rises at once and falls slowly, to zero within seconds."""
    average = max(rate, average + RATE_WEIGHT * (rate - average))
    return average if average > 0.1 else 0.0
