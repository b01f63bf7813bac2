"""A holder that looks bad gets no work, so it could never show that it has mended. It gets copies.

They are not marked as hedges. Holders on probation get them too, and idle ones a few.
"""

import logging
from collections import OrderedDict
from math import inf

import numpy as np

from shoal.dispatch.devices.health import TAKING_CALLS
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Tables, pack_items

log = logging.getLogger(__name__)

LOGGED_EVERY_S = 10.0


class Canaries:
    def __init__(self, pool: Pool, tables: Tables, rules: Rules) -> None:
        self.waiting: OrderedDict[Holder, None] = OrderedDict()
        self._pool, self._tables, self._rules = pool, tables, rules
        self._rows = 0.0  # Since an idle holder was tried.
        self._logged_at = -inf

    def press(self, holder: Holder) -> None:
        """It gets a copy of the next row that it can work on."""
        self.waiting[holder] = None

    def review(self, idle_since: float, now: float) -> None:
        """Of those that are idle, the one that has been quickest is tried, once in so many rows."""
        pool, seats = self._pool, self._tables.seats
        self._rows += pool.rows_per_s * self._rules.review_s
        if self._rows >= self._rules.rows_a_canary:
            seat = pool.ranking.seats
            idle = np.flatnonzero((seats.called_at[seat] < idle_since) & (seats.handicap_s[seat] == 0))
            if len(idle):
                self.press(pool.ranking.holders[idle[seats.quickest_s[seat[idle]].argmin()]])
                self._rows = 0.0
        for holder in pool.on_probation:
            self.press(holder)
        aside, others = len(pool.on_probation), pool.ranking.holder_count
        if aside > others and pool.has_work and now >= self._logged_at + LOGGED_EVERY_S:
            self._logged_at = now
            log.warning("cell %d has %d of its %d holders on probation", pool.key[0], aside, aside + others)
        self.waiting = OrderedDict.fromkeys(holder for holder in self.waiting if holder in self._pool)

    def choose(self, summed_by: Holder, items: bytes) -> tuple[Holder, bytes] | None:
        """The next holder that waits, and its copy of the first of these rows, if it can work on that."""
        holder, _ = self.waiting.popitem(last=False)
        if holder is summed_by or holder not in self._pool or holder.device.state not in TAKING_CALLS:
            return None
        row = int(np.frombuffer(items, ITEM, 1)["row"][0])
        slices = self._tables.rows.slices[row, : self._pool.layer.top_k].tolist()
        if picks := sum(1 << at for at, slice_at in enumerate(slices) if slice_at in holder.slices):
            return holder, pack_items([row], [picks])
        self.press(holder)
        return None
