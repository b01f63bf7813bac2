"""The standby's side: it has another dispatcher's rows proved, and tells their terms."""

from math import inf
from typing import NamedTuple

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.outbox import Link
from shoal.dispatch.planning.planner import Planner
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.roles.bookings import Bookings
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Ints, Move, Tables
from shoal.wire.proof_messages import Booked, Prove, Proved, Unproved


class Order(NamedTuple):
    """Its rows lie in a run, as a bundle's do. Each is `unchecked` until its terms are told."""

    pool: Pool
    first: int
    rows: int


class Prover:
    def __init__(self, tables: Tables, planner: Planner, bookings: Bookings, rules: Rules) -> None:
        self.primary: Link | None = None  # Whichever asked last. All orders are its.
        self.orders: dict[int, Order] = {}  # By head.
        self._tables, self._planner, self._bookings, self._rules = tables, planner, bookings, rules
        self._told_at = self._asked_at = -inf

    def take(self, link: Link, request: Prove, now: float) -> None:
        if link is not self.primary:
            self.resign()
        self.primary, self._asked_at = link, now
        if not (policy := self._planner.policies.get((request.cell, request.version))):
            link.close()  # The primary then takes all its rows back.
            return
        rows, pool = self._tables.rows, policy.pool
        pool.primarys_sums_per_s = request.sums_per_s
        count = len(request.rows) // pool.layer.row_bytes
        head = rows.claim(count)
        _kernels.load(
            self._tables.bound,
            pool.bound,
            head,
            self._tables.keep(head, request.rows, pool.layer.row_bytes),
            now,
            None,
            True,
        )
        _kernels.move_rows(self._tables.bound, head, count, Move.ORDERED)
        rows.is_head[head] = True
        self.orders[head] = Order(pool, request.first, count)

    def spare(self, booked: Booked, now: float) -> None:
        """Devices that serve replies get only short batches."""
        seats, named = self._tables.seats, self._bookings.take(booked, now)
        seats.replies_until[named] = until = now + self._rules.review_s / 4
        seats.short_until[named] = np.maximum(seats.short_until[named], until)

    def tell_bookings(self, now: float) -> None:
        called_at = self._tables.seats.called_at
        if self.primary and (latest := called_at.item(called_at.argmax())) > self._told_at:
            self.primary.send(self._bookings.describe(called_at > self._told_at, now))
            self._told_at = latest

    def tell_terms(self) -> None:
        if not (self.primary and self.orders):
            return
        rows = self._tables.rows
        is_order = np.zeros(rows.size, bool)
        is_order[list(self.orders)] = True
        untold = np.flatnonzero(is_order[rows.head] & (rows.unchecked != 0))
        is_proved = rows.unproved[untold] == 0
        proved = untold[is_proved]
        for pool in set(rows.pool[proved].tolist()):
            its = proved[rows.pool[proved] == pool]
            top_k = self.orders[rows.head.item(its[0])].pool.layer.top_k
            self.primary.send(Proved(self._numbers(its), rows.terms[its, :top_k].tobytes()))
        self._tables.move(proved, Move.SPARED)
        is_order[rows.head[untold[~is_proved]]] = False
        rows.is_head[is_order] = False
        for head in np.flatnonzero(is_order).tolist():
            del self.orders[head]

    def review(self, now: float) -> None:
        """The primary may have a holder that is missing here."""
        for head, (pool, _, _) in list(self.orders.items()):
            if pool.ranking.lacks_holders or not self._planner.policy_of(pool):
                self._hand_back(head)
        if not self.orders and now > self._asked_at + self._rules.round_s:
            self.primary = None

    def resign(self) -> None:
        for head in list(self.orders):
            self._hand_back(head)
        self.primary = None

    def _hand_back(self, head: int) -> None:
        rows = self._tables.rows
        untold = head + np.flatnonzero(rows.unchecked[head : head + self.orders[head].rows])
        if self.primary:
            self.primary.send(Unproved())
        self._tables.move(untold, Move.SPARED)
        self._tables.move(untold, Move.PROOF_PLACED)
        rows.is_head[head] = False
        del self.orders[head]

    def _numbers(self, slots: Ints) -> list[int]:
        pairs = zip(slots.tolist(), self._tables.rows.head[slots].tolist(), strict=True)
        return [self.orders[head].first + slot - head for slot, head in pairs]
