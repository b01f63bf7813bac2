"""Decides which holder gets which work, and when: for one pool. A baseline is a subclass."""

from array import array
from collections import deque
from math import inf
from typing import Union

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.planning.calls import BATCH, CANARY, REPLY, Call, Caller, Purpose
from shoal.dispatch.planning.canaries import Canaries
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Ints, Move, Tables, Words, each_pick, pack_items
from shoal.model.experts.work import BOTH, PROOFS, SUMS

NOBODY = -1  # In place of a seat.

Slots = Union[Ints, "array[int]"]
Plan = tuple[list[tuple[int, bytes]], int]  # Each call's holder and items, and how many rows those are of.


class Policy:
    def __init__(self, pool: Pool, tables: Tables, caller: Caller, rules: Rules) -> None:
        self.pool, self.tables, self.caller, self.rules = pool, tables, caller, rules
        self.canaries = Canaries(pool, tables, rules)
        self.new_replies, self.new_prompts = array("q"), array("q")  # The rows of this tick.
        self.dealt: deque[tuple[Holder, bytes]] = deque()  # Batches of proofs that are about to be sent.
        self.is_cut_short = False  # Rows were left only to let the event loop turn.

    def serve_new(self, now: float, prompts_may_go: bool = True) -> None:
        """Rows that come together share calls. They leave at once, unless others already wait."""
        pool = self.pool
        if replies := self.new_replies:
            pool.waiting_replies += len(replies) if pool.waiting_replies else self.serve_replies(replies, now)
            del replies[:]
        if prompts := self.new_prompts:
            are_next = prompts_may_go and not (pool.waiting_replies or pool.waiting_prompts)
            pool.waiting_prompts += self.serve_prompts(prompts, now) if are_next else len(prompts)
            del prompts[:]

    def serve_replies(self, rows: Slots, now: float) -> int:
        """Returns how many are left."""
        calls, placed = self.plan_replies(rows, NOBODY, now)
        self.is_cut_short |= placed == self.caller.lag.most_replies < len(rows)
        self._send_sums(calls, REPLY, now)
        self.pool.rows_sent += placed
        return len(rows) - placed

    def serve_prompts(self, rows: Slots, now: float) -> int:
        calls, placed = self.plan_prompts(rows, now)
        self._send_sums(calls, BATCH, now)
        self.pool.rows_sent += placed
        self.is_cut_short |= placed == self.rules.most_rows_a_serve < len(rows)
        return len(rows) - placed

    def deal(self, rows: Ints, now: float) -> None:
        pool = self.pool
        # Large devices leave a standing queue to the small only while they have rows to sum. Otherwise a
        # long prompt's proofs would stay at its back, with devices idle.
        standing_share = 0.0 if pool.waiting_prompts else self.rules.standing_share
        now = self.caller.lag.clock() or now  # Or all that were called in this turn would seem to be busy.
        batches = _kernels.deal(self.tables.bound, pool.bound, rows, standing_share, now)
        self.dealt.extend([(pool.ranking.holders[place], items) for place, items in batches])

    def send_dealt(self, now: float) -> None:
        """One batch. Its holder may have stopped or left since the deal."""
        holder, items = self.dealt.popleft()
        if holder in self.pool and self.tables.seats.handicap_s.item(holder.seat) < inf:
            self.caller.send(holder, PROOFS, items, BATCH, now)
        else:
            _kernels.move(self.tables.bound, items, Move.PROOF_LOST)

    def employ_idle(self, now: float) -> None:
        """While work waits, holders on probation take some of it on, though nothing waits for them."""
        pool = self.pool
        is_behind = pool.queued.sum() > pool.ranking.pieces_per_s * pool.ranking.batch_s
        if is_behind or pool.waiting_replies or pool.waiting_prompts:
            for holder, items in self.canaries.proofs_ahead(self.caller.owed):
                self.caller.send(holder, PROOFS, items, CANARY, now)

    def place_again(self, call: Call, now: float) -> bool:
        """The call is overdue, or has failed. Returns whether rows are left waiting."""
        rows, items = self.tables.rows, np.frombuffer(call.items, ITEM)
        slots = items["row"].copy()
        if call.wants == PROOFS:
            picks = items["picks"] & rows.unproved[slots]
            if self.pool.ranking.lacks_holders:  # Then not for credit alone: a sum's device can claim that.
                picks &= rows.unchecked[slots]
            holds_up_a_token = picks & rows.unchecked[slots] * rows.is_reply[rows.head[slots]]
            self._queue_proofs(slots, picks ^ holds_up_a_token)
            self._hedge_proofs(slots, holds_up_a_token, call, now)
            return False
        _kernels.move(self.tables.bound, call.items, Move.SUM_LOST)
        if call.purpose is REPLY:
            calls, _ = self.plan_replies(slots, call.holder.seat, now)
            self._send_sums(calls, REPLY, now, call)
        return bool(rows.unplaced[slots].any())

    def plan_replies(self, rows: Slots, avoided_seat: int, now: float) -> Plan:
        lag = self.caller.lag
        return _kernels.cover(
            self.tables.bound, self.pool.bound, rows, lag.most_replies, avoided_seat, lag.clock() or now
        )

    def plan_prompts(self, rows: Slots, now: float) -> Plan:
        """Few rows are shared among more holders, since a call is computed whole before any of it is sent."""
        rules, most = self.rules, self.rules.most_rows_a_serve
        units = rules.batch_units * min(max(len(rows) / most, rules.least_batch_share), 1.0)
        return _kernels.fill(self.tables.bound, self.pool.bound, rows, most, units, now)

    def wants_of(self, holder: Holder) -> int:
        """Next door, sending a sum's proofs costs far less than computing them again."""
        return BOTH if holder.device.pace.is_next_door else SUMS

    def _queue_proofs(self, slots: Ints, picks: Words) -> None:
        if len(some := picks.nonzero()[0]):
            _kernels.move(self.tables.bound, pack_items(slots[some], picks[some]), Move.PROOF_LOST)

    def _hedge_proofs(self, slots: Ints, picks: Words, hedged: Call, now: float) -> None:
        """In a second batch they would double their check, and every first token waits for such checks."""
        rows, ranking = self.tables.rows, self.pool.ranking
        at, pick = np.nonzero(each_pick(picks, rows.width))
        slots, bits = slots[at], np.uint64(1) << pick.astype(np.uint64)
        slices = rows.slices[slots, pick]
        for wanted in set(slices.tolist()):
            its = np.flatnonzero(slices == wanted)
            bound = self.tables.bound, self.pool.bound
            if (place := _kernels.soonest_prover(*bound, wanted, len(its), hedged.holder.seat, now)) is None:
                self._queue_proofs(slots[its], bits[its])
            else:
                items = pack_items(slots[its], bits[its])
                self.caller.send(ranking.holders[place], PROOFS, items, BATCH, now, hedged)

    def _send_sums(
        self, calls: list[tuple[int, bytes]], purpose: Purpose, now: float, hedged: Call | None = None
    ) -> None:
        holders = self.pool.ranking.holders
        for place, items in calls:
            holder = holders[place]
            self.caller.send(holder, self.wants_of(holder), items, purpose, now, hedged)
        if calls and self.canaries.waiting and (canary := self.canaries.choose(holder, items)):
            holder, items = canary
            wants = PROOFS if holder.device.conduct.most_missed == PROOFS else self.wants_of(holder)
            self.caller.send(holder, wants, items, CANARY, now)
