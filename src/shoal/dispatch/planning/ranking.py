"""A pool's holders in order, and what they can carry together, as of one moment. The kernels scan it.

Work is measured in pieces: a device's time, over the time that a proof keeps it busy.
"""

from functools import cached_property
from math import inf
from typing import NamedTuple

import numpy as np

from shoal.dispatch.planning.layer import ServedLayer
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Flags, Floats, Ints, Objects, Seats

ENOUGH_HOLDERS = 3  # With so many, the market no longer finds a slice urgent.


class Members(NamedTuple):
    """A line for each holder."""

    holders: Objects
    seats: Ints
    holds: Flags  # By slice.
    sizes: Ints  # In slices.

    def strength(self, seats: Seats) -> int:
        counts = seats.counts[self.seats]
        return int(self.sizes[counts].sum()) if self.holds.compress(counts, 0).any(0).all() else 0


class Ranking:
    def __init__(
        self,
        members: Members,
        seats: Seats,
        layer: ServedLayer,
        rules: Rules,
        demand: Floats,
        overload: float,
    ) -> None:
        self._table, self._layer, self._rules = seats, layer, rules
        # One that is stopped keeps its place, since it may be back long before the next ranking.
        handicap_s = seats.handicap_s[members.seats]
        idle_s = (seats.trip_s + seats.sum_s)[members.seats] + np.where(handicap_s < inf, handicap_s, 0.0)
        nearest = np.argsort(idle_s, kind="stable")
        self.idle_s, handicap_s = idle_s[nearest], handicap_s[nearest]  # What a sum takes if nothing queues.
        self.holders, self.holder_count = members.holders[nearest].tolist(), len(nearest)
        self.seats, self._sizes = members.seats[nearest], members.sizes[nearest]
        self.holds = members.holds.take(nearest, 0)

        counts, self._ready = seats.counts[self.seats], handicap_s == 0
        self.uncovered = self.slices_without(self._ready)  # No holder that counts takes calls now.
        self.unserved = self.slices_without(handicap_s < inf)  # Nor does any other.
        self.lacks_holders = bool(self.uncovered.any())
        self.takes_prompts = np.ones(self.holder_count, np.bool_)
        self.strength = members.strength(seats)
        self._measure(counts if counts.any() else ~counts, demand / demand.sum())

        # Long batches of proofs save calls, and delay checks.
        most_s = rules.most_batch_units * self.unit_s
        calm_s = min(rules.batch_gaps * layer.depth * self.reply_s, most_s)
        calm_s = max(calm_s, rules.proof_batch_units * self.unit_s)
        self.batch_s = calm_s + overload * max(min(most_s, rules.overloaded_batch_s) - calm_s, 0.0)

    @cached_property
    def well_held(self) -> frozenset[int]:
        """The slices that would have enough holders if one left."""
        holders = self.holds.compress(self._ready, 0).sum(0)
        return frozenset(np.flatnonzero(holders > ENOUGH_HOLDERS).tolist())

    @cached_property
    def worked_at(self) -> Floats:
        """For each slice, when a holder last gave a sign of work. It is infinite if one serves."""
        worked_at = np.where(self._ready, inf, self._table.worked_at[self.seats])
        return np.asarray(np.where(self.holds, worked_at[:, None], -inf).max(0, initial=-inf))

    def remove(self, seat: int) -> None:
        self.holds[self.seats == seat] = False
        vars(self).pop("well_held", None)

    def slices_without(self, holders: Flags) -> Flags:
        return np.asarray(~self.holds.compress(holders, 0).any(0))

    def keep_nearest_for_replies(self, now: float) -> None:
        """Under load, a near holder that once took a long batch would always get the next."""
        short_until, rules = self._table.short_until, self._rules
        serving = np.bincount(self._sizes[now < self._table.replies_until[self.seats]])
        for size in np.flatnonzero(serving):
            kept = self.seats[self._sizes == size][: round(rules.kept_for_replies * serving[size])]
            short_until[kept] = np.maximum(short_until[kept], now + rules.review_s * rules.kept_for_replies)

    def keep_rows_whole(self, rows_per_s: float) -> None:
        """Each part of a split row costs the dispatcher as much as a whole one. So prompts wait for the
        largest holders, if those can carry so many rows."""
        is_large = self._ready & (2 * self._sizes > self._sizes.max(initial=0))
        if is_large.any() and not self.slices_without(is_large).any():
            seat, top_k = self.seats[is_large], self._layer.top_k
            row_s = np.maximum(self._table.sum_s[seat], top_k * self._table.expert_s[seat])
            if (self._sizes[is_large] / len(self.uncovered) / row_s).sum() > rows_per_s:
                self.takes_prompts = is_large

    def rank_provers(self, kept_per_s: float, now: float) -> None:
        """Proofs go first to the quickest holders that sums don't want, and then to the smallest others.

        Sums want the largest, up to `kept_per_s`. A holder's rank is the share that is asked before it.
        """
        largest = np.argsort(-self._sizes, kind="stable")
        serves_replies = now < self._table.short_until[self.seats]
        is_kept = serves_replies.copy()
        sizes, ahead_per_s = self._sizes[largest], self.each_per_s[largest].cumsum()
        ahead_per_s -= self.each_per_s[largest]
        # The margin does not reach holders far smaller than any that sums have needed.
        is_needed = ahead_per_s < kept_per_s / self._rules.kept_for_sums
        is_large = 2 * sizes > sizes.min(where=is_needed, initial=sizes.max(initial=0))
        is_kept[largest] |= is_large & (ahead_per_s < kept_per_s)
        tiers = self._sizes * is_kept
        batch_s = self._table.trip_s[self.seats] + self._rules.probe_pieces * self.piece_s
        self.provers = np.lexsort((batch_s, serves_replies, tiers)).astype(np.int32)
        below = np.concatenate(([0.0], np.bincount(tiers, self.each_per_s).cumsum())) / self.pieces_per_s
        self.ranks = below[tiers[self.provers]]
        self.lowest_rank = np.ones(len(self.uncovered))
        if len(ready := np.flatnonzero(self._ready[self.provers])):
            first = ready[self.holds.take(self.provers[ready], 0).argmax(0)]
            self.lowest_rank = np.where(self.uncovered, 1.0, self.ranks[first])

    def _measure(self, counts: Flags, shares: Floats) -> None:
        table, seat, top_k = self._table, self.seats, self._layer.top_k
        proof_s, expert_s = table.proof_s[seat], table.expert_s[seat]
        self.piece_s = proof_s + expert_s
        per_s = self.each_per_s = counts / np.maximum(proof_s, expert_s)
        self.pieces_per_s = float(per_s.sum()) or 1.0
        self.next_door_share = float(per_s @ table.next_door[seat]) / self.pieces_per_s
        # What a slice is owed by its demand, unless its own holders can't give that much.
        held_per_s = np.einsum("h,hs->s", per_s / self._sizes, self.holds)
        self.slice_pieces_per_s = np.minimum(shares * self.pieces_per_s, held_per_s + 1)
        # Learned round trips take in a batch's download, so batches and units would feed each other.
        unit_s = float((table.quickest_s[seat] + self.piece_s) @ per_s) / self.pieces_per_s
        self.unit_s = self.reply_s = max(unit_s, self._rules.least_unit_s)
        if len(ready := np.flatnonzero(self._ready)):
            row_s = self.idle_s + np.maximum(top_k * self._sizes / len(shares), 1) * expert_s
            self.reply_s = _mean_slowest(row_s[ready[self.holds.take(ready, 0).argmax(0)]], shares, top_k)


def _mean_slowest(takes_s: Floats, shares: Floats, draws: int) -> float:
    """The expected longest of so many draws."""
    order = np.argsort(takes_s)
    none_longer = np.cumsum(shares[order]) ** draws
    return float(np.diff(none_longer, prepend=0.0) @ takes_s[order])
