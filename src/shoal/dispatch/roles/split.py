"""The primary's side: when a cell is split, and the rows whose proofs are with its standby."""

import logging
from math import inf

import numpy as np

from shoal.dispatch.outbox import Link
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.roles.bookings import Bookings
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Move, Tables
from shoal.wire.proof_messages import Booked, FromProver, Prove, Proved, Unproved
from shoal.wire.row_messages import Attach, CellHealth, Health

log = logging.getLogger(__name__)


class Split:
    """One cell's, for as long as the link to its standby lasts."""

    def __init__(
        self, link: Link, offer: tuple[int, bytes], tables: Tables, bookings: Bookings, rules: Rules
    ) -> None:
        """`offer` is what the standby must say: terms under other keys would convict honest devices."""
        self.cell, self.is_on = offer[0], False
        # By number: each row's slot, and the bundle's bytes and the offset that show it is still that row's.
        self.away: dict[int, tuple[int, bytes, int]] = {}
        self._link, self._offer, self._tables, self._bookings = link, offer, tables, bookings
        self._rules, self._sent = rules, 0
        self._theirs: CellHealth | None = None  # While it offers to prove.
        self._heard_at = self._needed_at = self._failed_at = -inf
        link.send(Attach())

    def take(self, message: FromProver, now: float) -> None:
        match message:
            case Booked():
                self._bookings.take(message, now)
            case Proved(numbers, packed):
                rows, (known, slots) = self._tables.rows, self._recall(numbers)
                terms = np.frombuffer(packed, np.uint64).reshape(len(numbers), -1)
                rows.terms[slots, : terms.shape[1]] = terms[known]
                self._tables.move(slots, Move.PROVED)
            case Unproved():
                self._failed_at = now
                self.end("its standby lacks a holder")
            case Health(cells):
                offered = cells if message.offer == self._offer else []
                self._theirs = next((each for each in offered if each.cell == self.cell), None)
                self._heard_at = now

    def review(self, pools: list[Pool], busy: float, now: float) -> None:
        """Two processes use more than one would, so the same limit can begin a split and end it."""
        rules, theirs = self._rules, self._theirs
        pools = [pool for pool in pools if pool.key[0] == self.cell]
        strength = max((pool.ranking.strength for pool in pools), default=0)
        if now > self._heard_at + rules.split_timeout_s:
            self.end("its standby is silent")
            return
        if not theirs or theirs.strength < rules.split_strength * strength:
            self._merge("its standby is not free, or lacks devices")
            return
        if not self.is_on and busy >= rules.split_busy and now > self._failed_at + rules.split_hold_s:
            self.is_on = True
            log.info("cell %d is split: its standby takes proofs and prompts", self.cell)
        if busy + theirs.busy >= rules.split_busy:
            self._needed_at = now
        elif now > self._needed_at + rules.split_hold_s:
            self._merge("its load has fallen")

    def add_standby(self, health: CellHealth) -> None:
        """Engines judge a cell's room by its primary's word."""
        if self.is_on and (theirs := self._theirs) and health.cell == self.cell:
            health.is_split, health.busy = True, max(health.busy, theirs.busy)
            health.queue_s = max(health.queue_s, theirs.queue_s)
            health.backlog_s += theirs.backlog_s
            health.fullness = min(health.fullness + theirs.fullness, 1.0)

    def hand_over(self, pool: Pool, now: float) -> None:
        rows, (cell, version), size = self._tables.rows, pool.key, pool.layer.row_bytes
        slots = np.flatnonzero(rows.queued == np.uint64((1 << pool.layer.top_k) - 1))
        slots = slots[(rows.pool[slots] == pool.number) & rows.is_reply[rows.head[slots]]]
        if not len(slots):
            return
        self._tables.move(slots, Move.PROOF_PLACED)
        sent = list(zip(slots.tolist(), rows.data[slots].tolist(), rows.offset[slots].tolist(), strict=True))
        self._link.send(self._bookings.describe(self._tables.seats.replies_until > now, now))
        packed = b"".join([data[offset : offset + size] for _, data, offset in sent])
        self._link.send(Prove(self._sent, version, cell, packed, pool.booked_per_s.item(0)))
        self.away.update(enumerate(sent, self._sent))
        self._sent += len(sent)

    def end(self, why: str) -> None:
        """All proofs that are away are queued here again."""
        _, slots = self._recall(list(self.away))
        self._tables.move(slots, Move.PROOF_LOST)
        self._merge(why)

    def _merge(self, why: str) -> None:
        """The standby gets no more work, but may finish what it has."""
        if self.is_on:
            self.is_on = False
            log.info("cell %d is no longer split: %s", self.cell, why)

    def _recall(self, numbers: list[int]) -> tuple[list[int], list[int]]:
        """Those that were away and have not been freed: their places in the list, and their slots."""
        data_of, offset_of = self._tables.rows.data, self._tables.rows.offset.item
        known, slots = [], []
        for at, number in enumerate(numbers):
            if row := self.away.pop(number, None):
                slot, data, offset = row
                if slot < len(data_of) and data_of[slot] is data and offset_of(slot) == offset:
                    known.append(at)
                    slots.append(slot)
        return known, slots
