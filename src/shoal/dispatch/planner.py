"""Decides which holder gets which picks, and when. It does no I/O."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from shoal.dispatch import lanes
from shoal.dispatch.backlog import Backlog, Send
from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Call, Item, Job, by_slice
from shoal.dispatch.pool import Holding, Pool
from shoal.dispatch.proofs import Proofs, SendBatch
from shoal.dispatch.sharing import is_worth_sharing
from shoal.dispatch.spread import CALL_COST_S, Plan, spread
from shoal.model.experts.work import BOTH, SUMS
from shoal.wire.row_messages import Priority

CALL_S = {Priority.CATCH_UP: 0.07, Priority.PROMPT: 0.1, Priority.BACKGROUND: 0.1}
# Long prompts that have waited this long go before short ones for one review in so many.
STARVED_S, STARVED_TURN = 2.0, 4
# Splitting computes two thirds of each expert twice. It has to save a reply this much, needs
# provers this near, and stops while proofs wait this long.
LEAST_SAVING_S, FARTHEST_PROVER_S, PROOF_WAIT_S = 0.003, 0.4, 0.08
# Holders with this many times the replies' load are kept free of other work.
RESERVE_FACTOR = 1.5
RATE_WEIGHT = 0.3
STILL_CROWDED = 0.7  # Convoys make tokens a little slower, which must not undo them.
SUMS_A_CALL = 2  # Each more saves two frames, and waits for the others on the holder's uplink.


class Order(NamedTuple):
    """Picks to be sent at once. `after` is the call that had them before, if any."""

    items: list[Item]
    after: Call | None
    since: float

    @property
    def attempt(self) -> int:
        return self.after.attempt + 1 if self.after else 1

    @property
    def avoid(self) -> Device | None:
        return self.after.owed_by if self.after else None


class Planner:
    # When all of a dispatcher's layers get this many reply rows, it would rather have them in convoys.
    crowded_rows_per_s = 1500

    def __init__(self, pool: Pool, send: Send, send_batch: SendBatch) -> None:
        self.pool, self._send = pool, send
        self.proofs = Proofs(pool, send_batch)
        self.backlogs = {
            priority: Backlog(pool, send, call_s, priority is Priority.BACKGROUND)
            for priority, call_s in CALL_S.items()
        }
        self.parked: list[Order] = []  # No holder could take them.
        self.splitting = False  # Whether replies get their sums ahead of their proofs.
        self.sharing = False  # Whether a job's replies share their calls.
        self.crowded = False
        self.reply_s = 0.0  # What a reply's row would take if nothing queued.
        self._by_urgency = list(self.backlogs.values())
        self._worth_splitting = False
        self._reserved: list[Holding] = []
        self._grouped_s = math.inf  # What a row takes when spread over holders of single slices.
        self._reviews = self._whole_rows = self._grouped_rows = 0
        self._whole_rows_per_s = self._grouped_rows_per_s = 0.0
        self._reviewed_at = -math.inf

    def place(self, job: Job, now: float) -> bool:
        """Returns whether some of it waits to be served."""
        layer = self.pool.layer
        items = [(row, layer.all_picks) for row in job.rows]
        if job.priority is not Priority.REPLY:
            backlog = self.backlogs[job.priority]
            backlog.add(items, now)
            return job.priority is Priority.BACKGROUND or backlog.serve(now)
        if self.sharing:
            for some in _chunks(items, layer.max_rows):
                self.place_again(Order(some, None, now), now)
        elif self.splitting and job.may_run_ahead and len(items) > 1:
            for some in _chunks(items, min(SUMS_A_CALL, layer.max_rows)):
                self._place_sums(some, None, now, now)
        else:
            for item in items:
                self._place_reply([item], None, now, now)
        return self.splitting

    def place_again(self, order: Order, now: float) -> None:
        """Rows that share calls, and picks whose call is late or failed, go where they finish first."""
        row, picks = order.items[0]
        spare = row.job.priority is not Priority.REPLY
        if len(order.items) > 1 and order.after and order.after.wants == SUMS:
            self._place_sums(*order, now)
            return
        if not spare and len(order.items) == 1 and picks == self.pool.layer.all_picks:
            self._place_reply(*order, now)
            return
        rows, pieces = len(order.items), sum(picks.bit_count() for _, picks in order.items)
        whole, whole_s = lanes.earliest(self.pool.whole, rows, pieces, now, order.avoid, spare)
        if whole is None:
            whole, whole_s = lanes.earliest(self.pool.whole, rows, pieces, now, order.avoid)
        plan = spread(self.pool, order.items, order.avoid, spare, now)
        if whole and whole_s <= plan.takes_s:
            self._whole_rows += 0 if spare else rows
            self._send(whole, BOTH, order.items, order.attempt, now)
        else:
            self._grouped_rows += 0 if spare else rows
            self._carry_out(order, plan, now)

    def serve(self, now: float) -> bool:
        """Returns whether work still waits."""
        proofs_waited_s = self.proofs.serve(now)
        self.splitting = self._worth_splitting and (proofs_waited_s or 0.0) < PROOF_WAIT_S
        waiting = [backlog.serve(now) for backlog in self._by_urgency]
        return proofs_waited_s is not None or any(waiting)

    def stuck(self, since: float) -> Iterator[tuple[Job, int]]:
        """The jobs that have waited since then for a holder, each with the slice that it needs."""
        yield from self.proofs.stuck(since)
        for backlog in self._by_urgency:
            yield from backlog.stuck(since)
        for order in self.parked:
            if order.since < since:
                for slice_at, items in by_slice(order.items, self.pool.layer).items():
                    if not self.pool.has_live_holder(slice_at, order.avoid):
                        yield from ((row.job, slice_at) for row, _ in items)

    @property
    def rows_per_s(self) -> float:
        return self._whole_rows_per_s + self._grouped_rows_per_s

    def review(self, all_rows_per_s: float, now: float) -> None:
        """A few times a second: ranks the holders, and reserves the nearest for replies."""
        pool, top_k = self.pool, self.pool.layer.top_k
        pool.sort()
        self.splitting = self._worth_splitting = self.is_worth_splitting()
        crowded = all_rows_per_s > self.crowded_rows_per_s * (STILL_CROWDED if self.crowded else 1)
        self.sharing = not self.splitting and is_worth_sharing(pool, crowded)
        self.crowded = crowded and (self.splitting or self.sharing)
        proved = 0 if self.splitting else top_k
        self._reserve(proved, now)
        calls_s = CALL_COST_S * min(top_k, len(pool.lanes))
        self._grouped_s = max(lanes.unloaded_s(lane, 1) for lane in pool.lanes) + calls_s
        self.reply_s = min(self._grouped_s, lanes.unloaded_s(pool.whole, proved))
        self._by_urgency = list(self.backlogs.values())
        self._reviews += 1
        if self._reviews % STARVED_TURN == 0 and self._by_urgency[-1].waited_s(now) > STARVED_S:
            self._by_urgency[-2:] = reversed(self._by_urgency[-2:])

    def is_worth_splitting(self) -> bool:
        """Proofs cost the nearest holders of the whole layer real time, and others can give them all."""
        pool = self.pool
        nearest = pool.whole[:3]
        saved_s = pool.layer.top_k * sum(holding.pace.piece_s for holding in nearest) / max(len(nearest), 1)
        return saved_s > LEAST_SAVING_S and all(
            lanes.unloaded_s(lane, 1) < FARTHEST_PROVER_S for lane in pool.lanes
        )

    def _reserve(self, proved: int, now: float) -> None:
        pool = self.pool
        elapsed_s, self._reviewed_at = now - self._reviewed_at, now
        self._whole_rows_per_s = _follow(self._whole_rows_per_s, self._whole_rows / elapsed_s)
        self._grouped_rows_per_s = _follow(self._grouped_rows_per_s, self._grouped_rows / elapsed_s)
        self._whole_rows = self._grouped_rows = 0
        for holding in self._reserved:
            holding.reserved = False
        self._reserved = lanes.nearest(pool.whole, RESERVE_FACTOR * self._whole_rows_per_s, proved)
        for lane in pool.lanes:
            calls_per_s = self._grouped_rows_per_s * pool.layer.top_k / len(pool.lanes)
            self._reserved += lanes.nearest(lane, RESERVE_FACTOR * calls_per_s, 1)
        for holding in self._reserved:
            holding.reserved = True

    def _place_reply(self, items: list[Item], after: Call | None, since: float, now: float) -> None:
        row, pool, avoid = items[0][0], self.pool, after.owed_by if after else None
        alone = row.pledge or (self.splitting and row.job.may_run_ahead)
        whole, whole_s = lanes.earliest(pool.whole, 1, 0 if alone else pool.layer.top_k, now, avoid)
        if whole is None or (whole_s > self._grouped_s and not pool.frames_are_scarce):
            plan = spread(pool, items, avoid, False, now)
            if whole is None or plan.takes_s < whole_s:
                self._grouped_rows += 1
                self._carry_out(Order(items, after, since), plan, now)
                return
            # Planning a spread is dear, so it is not tried again until the whole layer takes as long.
            self._grouped_s = plan.takes_s
        self._send_whole(whole, SUMS if alone else BOTH, items, after, now)

    def _place_sums(self, items: list[Item], after: Call | None, since: float, now: float) -> None:
        whole, whole_s = lanes.earliest(self.pool.whole, len(items), 0, now, after.owed_by if after else None)
        if whole and (whole_s <= self._grouped_s or self.pool.frames_are_scarce):
            self._send_whole(whole, SUMS, items, after, now)
        else:
            for item in items:
                self.place_again(Order([item], after, since), now)

    def _send_whole(
        self, whole: Holding, wants: int, items: list[Item], after: Call | None, now: float
    ) -> None:
        self._whole_rows += len(items)
        self._send(whole, wants, items, after.attempt + 1 if after else 1, now)
        for row, _ in items:
            if wants == SUMS and not row.pledge:
                row.pledge = self.proofs.ask(row, now)

    def _carry_out(self, order: Order, plan: Plan, now: float) -> None:
        for holding, items in plan.calls.items():
            self._send(holding, BOTH, items, order.attempt, now)
        if plan.unplaced:
            self.parked.append(order._replace(items=plan.unplaced))


def _chunks(items: list[Item], size: int) -> list[list[Item]]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def _follow(average: float, rate: float) -> float:
    """Rises at once and falls slowly, to zero within seconds."""
    average = max(rate, average + RATE_WEIGHT * (rate - average))
    return average if average > 0.1 else 0.0
