"""The holders of one version's layer, in one cell, and what they can carry together."""

from collections import deque
from math import exp, inf

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.tickets import Tickets
from shoal.dispatch.planning.layer import PoolKey, ServedLayer
from shoal.dispatch.planning.lineup import Lineup
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Flags, Floats, Ints, Seats
from shoal.model.experts.work import input_bytes
from shoal.wire.frames import pack_lease_ids


class Holder:
    """A device, with its leases on some of a pool's slices. A call is made, and fenced, under them all."""

    __slots__ = ("device", "holds", "keys", "lease_ids", "packed_ids", "pool", "seat", "slices", "tickets")

    def __init__(self, device: ConnectedDevice, pool: "Pool", slices: list[int], secret: bytes) -> None:
        layer = pool.layer
        hashes = [layer.slices[at].hash for at in slices]
        ids = [device.leases.by_hash[slice_hash] for slice_hash in hashes]
        self.device, self.seat, self.pool, self.slices = device, device.seat, pool, frozenset(slices)
        self.holds = bytes(at in self.slices for at in range(len(layer.slices)))
        self.lease_ids, self.packed_ids = frozenset(ids), pack_lease_ids(ids)
        self.keys = tuple(layer.keys[at] for at in slices)
        self.tickets = Tickets(secret, device.id, bytes.fromhex("".join(hashes)))


class Pool:
    """A holder that leaves is out at once. The rest of what is known here dates from the last `arrange`.

    Work is measured in pieces: a device's time, over the time that a proof keeps it busy.
    """

    def __init__(self, number: int, key: PoolKey, layer: ServedLayer, seats: Seats, rules: Rules) -> None:
        self.number, self.key, self.layer = number, key, layer
        slices = len(layer.slices)
        self.recent_jobs: deque[bytes] = deque(maxlen=layer.top_k + rules.probe_pieces)  # For probes' looks.
        self.demand = np.zeros(slices, np.int64)  # Pieces by slice, until the market is told.
        self.queued = np.zeros(slices, np.int64)  # Proofs.
        self.served_at, self._emptied_at = np.zeros(slices), np.zeros(slices)
        self.waiting_replies = self.waiting_prompts = 0  # Rows.

        # Lately: pieces a second that were asked of each slice, and that were booked for sums and for proofs;
        # and how often no holder of each slice was idle.
        self.asked_per_s, self.booked_per_s, self.scarcity = np.zeros(slices), np.zeros(2), np.zeros(slices)
        self.rows_sent, self.rows_per_s = 0, 0.0
        self._sum_pieces = 0.0  # What a row's sums cost.
        self._asked, self._booked = np.zeros(slices, np.int64), np.zeros(2)

        self._seats, self._rules, self._members = seats, rules, dict[Holder, None]()
        self._arranged_at, self.unit_s, self.has_changed = 0.0, rules.least_unit_s, True
        self.arrange(0.0)

    def add(self, holder: Holder) -> None:
        self._members[holder], self.has_changed = None, True

    def remove(self, holder: Holder) -> None:
        del self._members[holder]
        self._holds[self._lined_up == holder.seat] = False
        self.has_changed = True

    def __contains__(self, holder: Holder) -> bool:
        return holder in self._members

    def age_s(self, now: float) -> float:
        return now - self._arranged_at

    def arrange(self, now: float) -> None:
        seats = self._seats
        if self.has_changed:
            self._all = np.fromiter(self._members, object, len(self._members))
            self._all_seats = np.array([holder.seat for holder in self._members], np.int32)
            holds = b"".join([holder.holds for holder in self._members])
            self._all_holds = np.frombuffer(holds, np.bool_).reshape(-1, len(self.layer.slices))
            self._all_sizes, self.has_changed = self._all_holds.sum(1), False
        # One that is stopped keeps its place, since it may be back long before the next arrangement.
        handicap_s = np.nan_to_num(seats.handicap_s[self._all_seats], posinf=0.0)
        idle_s = seats.trip_s[self._all_seats] + seats.sum_s[self._all_seats] + handicap_s
        nearest = np.argsort(idle_s, kind="stable")
        self.holders: list[Holder] = self._all[nearest].tolist()
        self._lined_up, self._holds = self._all_seats[nearest], self._all_holds.take(nearest, 0)
        seat, sizes = self._lined_up.astype(np.intp), self._all_sizes[nearest]
        self._note_rates(seat, now)
        pieces_per_s = self._measure(seat, sizes)
        self._keep_nearest_for_replies(seat, sizes, now)
        self._line_up(idle_s[nearest], *self._rank_provers(seat, sizes, pieces_per_s, now))

    def _note_rates(self, seat: Ints, now: float) -> None:
        seats, elapsed_s = self._seats, max(now - self._arranged_at, self._rules.tick_s)
        weight = 1 - exp(-elapsed_s / (self._rules.patience_units * self.unit_s))
        self.asked_per_s += weight * (self._asked / elapsed_s - self.asked_per_s)
        self.booked_per_s += weight * (self._booked / elapsed_s - self.booked_per_s)
        idle = (np.maximum(seats.cpu_at[seat], seats.uplink_at[seat]) < now) & (seats.handicap_s[seat] == 0)
        self.scarcity += weight * (self._slices_without(idle) - self.scarcity)
        self.rows_per_s += weight * (self.rows_sent / elapsed_s - self.rows_per_s)
        if self.rows_sent:
            self._sum_pieces = self.booked_per_s.item(0) / self.rows_per_s
        self.demand += self._asked
        self._asked[:], self._booked[:], self.rows_sent, self._arranged_at = 0, 0.0, 0, now

    def _measure(self, seat: Ints, sizes: Ints) -> Floats:
        """Returns what each holder can carry."""
        seats, layer = self._seats, self.layer
        handicap_s, counts = seats.handicap_s[seat], seats.counts[seat]
        proof_s, expert_s = seats.proof_s[seat], seats.expert_s[seat]
        self.uncovered, self._unserved = map(self._slices_without, (handicap_s == 0, handicap_s < inf))
        self.lacks_holders = bool(self.uncovered.any())
        self.strength = 0 if self._slices_without(counts).any() else int(sizes[counts].sum())

        pieces_per_s: Floats = (counts if counts.any() else 1.0) / np.maximum(proof_s, expert_s)
        self.pieces_per_s = float(pieces_per_s.sum()) or 1.0
        # Next door, a row's proofs come with its sums.
        proofs = layer.top_k * (1 - float(pieces_per_s @ seats.next_door[seat]) / self.pieces_per_s)
        self.row_pieces = proofs + (self._sum_pieces or layer.proofs_a_sum + layer.top_k - proofs)
        # Learned round trips take in a batch's download, so batches and units would feed each other.
        units_s = seats.quickest_s[seat] + proof_s + expert_s
        self.unit_s = max(float(units_s @ pieces_per_s) / self.pieces_per_s, self._rules.least_unit_s)
        self.reply_s = self.unit_s
        demand = self.asked_per_s + self.asked_per_s.mean() / len(layer.slices) + 1
        shares = demand / demand.sum()
        # What a slice is owed by its demand, unless its own holders can't give that much.
        held_per_s = np.einsum("h,hs->s", pieces_per_s / sizes, self._holds)
        self.slice_pieces_per_s = np.minimum(shares * self.pieces_per_s, held_per_s + 1)
        if (ready := np.flatnonzero(handicap_s == 0)).size:
            pieces = np.maximum(layer.top_k * sizes / len(shares), 1)
            row_s = seats.trip_s[seat] + seats.sum_s[seat] + pieces * expert_s
            nearest = ready[self._holds.take(ready, 0).argmax(0)]
            self.reply_s = _mean_slowest(row_s[nearest], shares, layer.top_k)
        return pieces_per_s

    def _keep_nearest_for_replies(self, seat: Ints, sizes: Ints, now: float) -> None:
        """Otherwise a near holder that once took a long batch would always be busy with the next."""
        short_until, rules = self._seats.short_until, self._rules
        serving = np.bincount(sizes[now < self._seats.replies_until[seat]])
        for size in np.flatnonzero(serving):
            kept = seat[sizes == size][: round(rules.kept_for_replies * serving[size])]
            short_until[kept] = np.maximum(short_until[kept], now + rules.review_s * rules.kept_for_replies)

    def _rank_provers(self, seat: Ints, sizes: Ints, pieces_per_s: Floats, now: float) -> tuple[Ints, Floats]:
        """Proofs go first to the quickest holders that sums don't want, and then to the smallest others.

        A rank is the share of the pool's capacity that is asked before a holder.
        """
        seats, rules = self._seats, self._rules
        largest = np.argsort(-sizes, kind="stable")
        wanted_per_s = inf if self.waiting_prompts else rules.kept_for_sums * self.booked_per_s[0]
        sums = np.empty(len(seat), np.bool_)
        sums[largest] = pieces_per_s[largest].cumsum() - pieces_per_s[largest] < wanted_per_s
        serves_replies = now < seats.short_until[seat]
        tiers = np.where(sums | serves_replies, sizes, 0)
        first_s = seats.trip_s[seat] + rules.probe_pieces * (seats.proof_s[seat] + seats.expert_s[seat])
        provers = np.lexsort((first_s, serves_replies, tiers))
        below = np.concatenate(([0.0], np.bincount(tiers, pieces_per_s).cumsum())) / self.pieces_per_s
        return provers, below[tiers[provers]]

    def _line_up(self, idle_s: Floats, provers: Ints, ranks: Floats) -> None:
        rules, layer = self._rules, self.layer
        lowest_rank = np.ones(len(layer.slices))
        if (ready := np.flatnonzero(self._seats.handicap_s[self._lined_up[provers]] == 0)).size:
            first = ready[self._holds.take(provers[ready], 0).argmax(0)]
            lowest_rank = np.where(self.uncovered, 1.0, ranks[first])
        # Long batches save calls, and delay checks.
        batch_s = min(rules.batch_gaps * layer.depth * self.reply_s, rules.most_batch_units * self.unit_s)
        batch_s = max(batch_s, rules.proof_batch_units * self.unit_s)
        self.plain_lineup = Lineup(
            number=self.number,
            holders=len(self.holders),
            slices=len(layer.slices),
            experts=len(layer.slice_of),
            top_k=layer.top_k,
            input_bytes=input_bytes(layer.hidden),
            floor=layer.floor,
            max_pieces=layer.max_pieces,
            slice_of=layer.slice_of,
            seats=self._lined_up,
            idle_s=idle_s,
            holds=self._holds,
            provers=provers.astype(np.int32),
            ranks=ranks,
            uncovered=self.uncovered,
            unserved=self._unserved,
            lowest_rank=lowest_rank,
            pieces_per_s=self.slice_pieces_per_s,
            asked=self._asked,
            queued=self.queued,
            served_at=self.served_at,
            emptied_at=self._emptied_at,
            booked_pieces=self._booked,
            most_passed_over=rules.most_passed_over,
            stretch=rules.deadline_stretch,
            queue_weight=rules.queue_weight,
            longest_queue_s=rules.longest_queue_units * self.unit_s,
            call_cost_s=rules.call_cost_rows * self.reply_s,
            short_units=rules.short_batch_units,
            short_trips=rules.short_batch_trips,
            least_unit_s=rules.least_unit_s,
            batch_s=batch_s,
            linger_s=rules.linger_batches * batch_s,
            rank_s=rules.rank_units * self.unit_s,
            repeated_cost=rules.repeated_expert_cost,
            least_slack_s=rules.least_slack_s,
        )
        self.lineup = _kernels.bind_lineup(self.plain_lineup)

    def _slices_without(self, holders: Flags) -> Flags:
        return np.asarray(~self._holds.compress(holders, 0).any(0))


def _mean_slowest(takes_s: Floats, shares: Floats, draws: int) -> float:
    """The expected longest of so many draws."""
    order = np.argsort(takes_s)
    none_longer = np.cumsum(shares[order]) ** draws
    return float(np.diff(none_longer, prepend=0.0) @ takes_s[order])
