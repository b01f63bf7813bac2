"""A holder that looks bad gets no work, so it could never show that it has mended. It gets copies.

They are not marked as hedges. Holders on probation get them too, and idle ones a few.
A right proof is used whoever made it, so those on probation also prove rows that wait for other holders.
"""

import logging
from collections import OrderedDict
from collections.abc import Iterator, Mapping
from math import inf

import numpy as np

from shoal.dispatch.devices.health import TAKING_CALLS
from shoal.dispatch.planning.calls import Call
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import ITEM, Tables, each_pick, pack_items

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

    def proofs_ahead(self, owed: Mapping[int, Mapping[int, Call]]) -> Iterator[tuple[Holder, bytes]]:
        """For idle holders on probation: the proofs that others would come to last, and still would."""
        pool, rows, seats = self._pool, self._tables.rows, self._tables.seats
        wanted = (rows.queued | rows.unasked) & rows.unchecked * (rows.pool == pool.number)
        calls = [call for holder in pool.on_probation for call in owed[holder.seat].values()]
        asked = np.frombuffer(b"".join([call.items for call in calls if not call.overdue]), ITEM)
        np.bitwise_and.at(wanted, asked["row"], ~asked["picks"])
        slots = np.flatnonzero(wanted)
        slots = slots[np.argsort(-rows.order[slots])[: self._rules.most_rows_ahead]]
        at, pick = np.nonzero(each_pick(wanted[slots], rows.width))
        slots, slices, is_open = slots[at], rows.slices[slots[at], pick], np.ones(len(at), np.bool_)
        idle = [each for each in pool.on_probation if each in pool and not seats.handicap_s[each.seat]]
        idle = sorted((each for each in idle if not owed[each.seat]), key=lambda it: seats.called_at[it.seat])
        for holder in idle[: self._rules.most_batches_ahead]:
            fit = pool.ranking.batch_s / (seats.proof_s[holder.seat] + seats.expert_s[holder.seat] or inf)
            its = np.flatnonzero(is_open & np.frombuffer(holder.holds, np.bool_)[slices])
            if len(its := its[: int(min(max(fit, 1), pool.most_proofs))]):
                is_open[its], bits = False, np.uint64(1) << pick[its].astype(np.uint64)
                starts = np.flatnonzero(np.diff(slots[its], prepend=-1))
                yield holder, pack_items(slots[its[starts]], np.bitwise_or.reduceat(bits, starts))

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
