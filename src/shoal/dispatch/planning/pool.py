"""The holders of one version's layer, in one cell, and what they can carry together."""

from bisect import bisect_right
from collections import Counter, deque
from math import inf

import numpy as np
from numpy.typing import NDArray

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.pace import Pace
from shoal.dispatch.devices.table import Column, PaceTable
from shoal.dispatch.devices.tickets import Tickets
from shoal.dispatch.engines.layer import PoolKey, ServedLayer
from shoal.dispatch.planning import kernels
from shoal.dispatch.rules import Rules
from shoal.dispatch.strain import Strain
from shoal.wire.frames import pack_lease_ids

KEPT_S = 0.25  # A little longer than from one arrangement to the next.
RECENT_ROWS = 8
SCARCITY_WEIGHT = 0.2
DEMAND_MEMORY_PIECES = 20_000
EVEN_DEMAND = 0.1  # No slice's share of the demand is taken as less than this much of an even one.


class Holder:
    """A device, with its leases on some of a pool's slices. A call is made, and fenced, under them all."""

    __slots__ = ("device", "holds", "keys", "lease_ids", "packed_ids", "pool", "slices", "tickets")

    def __init__(self, device: ConnectedDevice, pool: "Pool", slices: list[int], secret: bytes) -> None:
        layer = pool.layer
        hashes = [layer.slices[at].hash for at in slices]
        ids = [device.leases.by_hash[slice_hash] for slice_hash in hashes]
        self.device, self.pool, self.slices = device, pool, frozenset(slices)
        self.holds = bytes(at in self.slices for at in range(len(layer.slices)))
        self.lease_ids, self.packed_ids = frozenset(ids), pack_lease_ids(ids)
        self.keys = tuple(layer.keys[at] for at in slices)
        self.tickets = Tickets(secret, device.id, bytes.fromhex("".join(hashes)))


class Pool:
    """A holder that leaves is out at once. The rest of what is known here dates from the last `arrange`.

    Work is measured in pieces: a device's time, over the time that a proof keeps it busy.
    """

    lineup: kernels.Lineup

    def __init__(
        self, key: PoolKey, layer: ServedLayer, table: PaceTable, strain: Strain, rules: Rules
    ) -> None:
        self.key, self.layer, self.strain = key, layer, strain
        self.unit_s = self.reply_s = rules.tick_s
        self.asked: list[int] = []  # The slice of each piece since `arrange`.
        self.demand: Counter[int] = Counter()  # Pieces by slice, until the market is told.
        self.recent_rows: deque[bytes] = deque(maxlen=RECENT_ROWS)  # What probes are made like.
        self.scarcity = np.zeros(len(layer.slices))  # How often, lately, no holder of each slice was idle.
        self.booked_pieces = 0.0
        self.has_changed = False
        self._table, self._rules = table, rules
        self._places: dict[Holder, int | None] = {}  # In the lineup.
        self._recent_demand = np.ones(len(layer.slices))
        self.arrange(0.0)

    def add(self, holder: Holder) -> None:
        self._places[holder], self.has_changed = None, True

    def remove(self, holder: Holder) -> None:
        place, slices = self._places.pop(holder), len(self.layer.slices)
        if place is not None:
            self.lineup.holds[place * slices : (place + 1) * slices] = bytes(slices)
        self.has_changed = True

    def __contains__(self, holder: Holder) -> bool:
        return holder in self._places

    def proofs_a_batch(self, pace: Pace, now: float) -> int:
        batch_s = self.lineup.proof_batch_s
        if now < pace.short_until:
            batch_s = min(self.lineup.short_units * max(pace.unit_s, self._rules.least_unit_s), batch_s)
        return min(round(batch_s / max(pace.proof_s, pace.expert_s)) or 1, self.layer.max_pieces)

    def size_prompt_batches(self, waiting_rows: int) -> None:
        """Few rows are shared among more holders, since a call is computed whole before any of it is sent."""
        rules = self._rules
        share = min(max(waiting_rows / rules.most_rows_a_serve, rules.least_batch_share), 1.0)
        self.lineup = self.lineup._replace(long_units=share * rules.batch_units * self.strain.thrift)

    def free_prover(self, slice_at: int, waited_s: float, now: float) -> Holder | None:
        """The longer a slice's proofs wait, the larger the devices that take them."""
        most_rank = self._lowest_rank[slice_at] + waited_s / (self._rules.rank_units * self.unit_s)
        most_handicap_s = self._rules.most_patience_s if slice_at in self.uncovered else 0.0
        among = bisect_right(self._ranks, most_rank)
        place = kernels.first_free(self.lineup, slice_at, among, most_handicap_s, now)
        return self.holders[place] if place >= 0 else None

    def arrange(self, now: float) -> None:
        rules, slices, holders = self._rules, len(self.layer.slices), list(self._places)
        seats = np.array([holder.device.pace.seat for holder in holders], np.int32)
        columns = self._table.read(seats)
        # One that is stopped keeps its place, since it may be back long before the next arrangement.
        handicap_s = np.where(columns[Column.HANDICAP_S] == inf, 0.0, columns[Column.HANDICAP_S])
        idle_s = columns[Column.TRIP_S] + columns[Column.SUM_S] + handicap_s
        nearest = np.argsort(idle_s, kind="stable")
        self.holders = [holders[at] for at in nearest.tolist()]
        self._places = {holder: place for place, holder in enumerate(self.holders)}
        holds = bytearray().join([holder.holds for holder in self.holders])
        matrix, columns = np.frombuffer(holds, np.bool_).reshape(-1, slices), columns[:, nearest]
        sizes = matrix.sum(1)
        serves_replies = self._keep_nearest_for_replies(sizes, now)
        idle = np.maximum(columns[Column.CPU_AT], columns[Column.UPLINK_AT]) < now
        self.scarcity += SCARCITY_WEIGHT * (
            ~matrix[idle & (columns[Column.HANDICAP_S] == 0)].any(0) - self.scarcity
        )
        by_size = np.lexsort((serves_replies, sizes))
        self._measure(matrix, columns, sizes, by_size)
        proof_batch_s = self._proof_batch_units() * self.unit_s
        self.linger_s = rules.linger_batches * proof_batch_s
        hold_s = min(rules.hold_queues * self.strain.queued_s, rules.most_hold_rows * self.reply_s)
        self.hold_s = hold_s if hold_s >= rules.tick_s else 0.0
        self.lineup = kernels.Lineup(
            table=self._table.data,
            seats=bytearray(seats[nearest]),
            idle_s=bytearray(idle_s[nearest].tobytes()),
            holds=holds,
            by_size=bytearray(by_size.astype(np.int32)),
            slices=slices,
            short_units=rules.short_batch_units * self.strain.thrift,
            long_units=rules.batch_units * self.strain.thrift,
            least_unit_s=rules.least_unit_s,
            proof_batch_s=proof_batch_s,
            queue_weight=rules.queue_weight,
        )
        self.has_changed = False

    def _keep_nearest_for_replies(self, sizes: NDArray[np.int64], now: float) -> NDArray[np.bool_]:
        """Otherwise a near holder that once took a long batch would always be busy with the next."""
        serving = np.array([now < holder.device.pace.replies_until for holder in self.holders], np.bool_)
        for size in np.unique(sizes[serving]).tolist():
            peers = np.flatnonzero(sizes == size)
            nearest = peers[: round(self._rules.kept_for_replies * serving[peers].sum())]
            for place in nearest.tolist():
                pace = self.holders[place].device.pace
                pace.short_until = max(pace.short_until, now + KEPT_S)
                pace.publish()
        return serving

    def _proof_batch_units(self) -> float:
        """Long batches save calls, and delay checks. Chats run only so many tokens ahead of those."""
        rules, gap_units = self._rules, self.layer.depth * self.reply_s / self.unit_s
        wanted = max(rules.proof_batch_units * self.strain.thrift, rules.batch_gaps * gap_units)
        return max(
            min(wanted, rules.most_batch_gaps * gap_units, rules.most_batch_units), rules.proof_batch_units
        )

    def _measure(
        self,
        holds: NDArray[np.bool_],
        columns: NDArray[np.float64],
        sizes: NDArray[np.int64],
        by_size: NDArray[np.intp],
    ) -> None:
        ready = columns[Column.HANDICAP_S] == 0
        counts = np.array([holder.device.counts for holder in self.holders], np.bool_)
        self.uncovered = _slices_without(holds[ready])  # No holder that counts takes calls now.
        self.unserved = _slices_without(holds[columns[Column.HANDICAP_S] < inf])  # Nor any other.
        self.strength = 0 if _slices_without(holds[counts]) else int(sizes[counts].sum())

        pieces_per_s = (counts if counts.any() else 1.0) / np.maximum(
            columns[Column.PROOF_S], columns[Column.EXPERT_S]
        )
        self.pieces_per_s = float(pieces_per_s.sum()) or 1.0
        # Learned round trips take in a batch's download, so batches and units would feed each other.
        trips_s = np.array([holder.device.pace.quickest_s for holder in self.holders])
        units_s = trips_s + columns[Column.PROOF_S] + columns[Column.EXPERT_S]
        self.unit_s = max(float(units_s @ pieces_per_s) / self.pieces_per_s, self._rules.least_unit_s)
        shares = self._demand_shares()
        # What a slice is owed by its demand, unless its own holders can't give that much.
        held_per_s = (pieces_per_s / np.maximum(sizes, 1)) @ holds
        self.slice_pieces_per_s: list[float] = np.minimum(shares * self.pieces_per_s, held_per_s + 1).tolist()

        # A holder's rank is the share of the pool's capacity that belongs to those with fewer slices.
        below = np.concatenate(([0.0], np.cumsum(np.bincount(sizes, pieces_per_s)))) / self.pieces_per_s
        ranks = below[sizes[by_size]]
        self._ranks: list[float] = ranks.tolist()
        self._lowest_rank = [1.0] * len(shares)
        self.reply_s = self.unit_s
        if ready.any():
            serving = holds & ready[:, None]
            lowest = ranks[serving[by_size].argmax(0)]
            self._lowest_rank = np.where(serving.any(0), lowest, 1.0).tolist()
            pieces = np.maximum(self.layer.top_k * sizes / len(shares), 1)
            row_s = columns[Column.TRIP_S] + columns[Column.SUM_S] + pieces * columns[Column.EXPERT_S]
            self.reply_s = _mean_slowest(row_s[serving.argmax(0)], shares, self.layer.top_k)

    def _demand_shares(self) -> NDArray[np.float64]:
        asked = Counter(self.asked)
        self.demand.update(asked)
        recent = self._recent_demand
        recent *= DEMAND_MEMORY_PIECES / (DEMAND_MEMORY_PIECES + len(self.asked))
        recent[list(asked)] += list(asked.values())
        self.asked.clear()
        shares: NDArray[np.float64] = recent / recent.sum()
        return shares.clip(EVEN_DEMAND / len(recent))


def _slices_without(holds: NDArray[np.bool_]) -> frozenset[int]:
    return frozenset(np.flatnonzero(~holds.any(0)).tolist())


def _mean_slowest(takes_s: NDArray[np.float64], shares: NDArray[np.float64], draws: int) -> float:
    """The expected longest of so many draws."""
    order = np.argsort(takes_s)
    none_longer = (np.cumsum(shares[order]) / shares.sum()) ** draws
    return float(np.diff(none_longer, prepend=0.0) @ takes_s[order])
