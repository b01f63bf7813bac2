"""The holders of one version's layer, in one cell, and the work that they have lately been given."""

from abc import ABC, abstractmethod
from collections import OrderedDict, deque
from math import exp, inf

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.devices.codec import CallCodec
from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.devices.tickets import Tickets
from shoal.dispatch.planning.layer import PoolKey, ServedLayer
from shoal.dispatch.planning.probation import Probation
from shoal.dispatch.planning.ranking import Members, Ranking
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Seats
from shoal.wire.frames import pack_lease_ids


class Carried(ABC):
    """A device's connection at a carrier, which writes its calls and checks their results."""

    carrier_number: int  # From 1, and below `CARRIER_NUMBERS`.

    @abstractmethod
    def ask(
        self,
        holder: "Holder",
        call: int,
        flags: int,
        wants: int,
        items: bytes,
        run: bytes,
        first: int,
        pieces: int,
        is_probe: bool,
        link: int,
        sent_at: float,
    ) -> None: ...

    @abstractmethod
    def forget(self, call: int, items: bytes) -> None:
        """The carrier may still read the call's rows, until it has heard this."""


class Holder:
    """A device, with its leases on some of a pool's slices. A call is made, and fenced, under them all."""

    __slots__ = (
        "carried",
        "codec",
        "device",
        "hashes",
        "holds",
        "lease_ids",
        "ordered_slices",
        "packed_ids",
        "pool",
        "seat",
        "slices",
    )

    def __init__(self, device: ConnectedDevice, pool: "Pool", slices: list[int], secret: bytes) -> None:
        layer = pool.layer
        hashes = [layer.slices[at].hash for at in slices]
        ids = [device.leases.by_hash[slice_hash] for slice_hash in hashes]
        self.device, self.seat, self.pool, self.slices = device, device.seat, pool, frozenset(slices)
        self.holds = bytes(at in self.slices for at in range(len(layer.slices)))
        self.lease_ids, self.packed_ids = frozenset(ids), pack_lease_ids(ids)
        self.ordered_slices, self.hashes = slices, bytes.fromhex("".join(hashes))
        keys, tickets = tuple(layer.keys[at] for at in slices), Tickets(secret, device.id, self.hashes)
        self.carried = device.connection if isinstance(device.connection, Carried) else None
        self.codec = CallCodec(layer.checker, keys, tickets, self.packed_ids)

    @property
    def is_replaceable(self) -> bool:
        return self.slices <= self.pool.ranking.well_held


class Pool:
    """A holder that leaves is out at once. One that comes waits for the next `arrange`."""

    def __init__(self, number: int, key: PoolKey, layer: ServedLayer, seats: Seats, rules: Rules) -> None:
        self.number, self.key, self.layer = number, key, layer
        slices = len(layer.slices)
        is_compact = rules.compact_proofs and layer.rounded
        self.compact_from = rules.least_compact_pieces if is_compact else inf  # Proofs in one call.
        self.proof_growth = 1.0  # A batch takes up to so many times its usual proofs, if they already wait.
        self.recent_bundles = deque[bytes](maxlen=layer.top_k + rules.probe_pieces)  # For probes' looks.
        self.waiting_replies = self.waiting_prompts = 0  # Rows.
        self.long_heads = OrderedDict[int, None]()  # Of long prompts' bundles, oldest first. Some have ended.
        self.passed_rows = 0  # Of shorter prompts, that have gone before the first of those.
        self.passed_replies = 0  # Rows that have come while prompts waited, beyond the replies' share.
        self.demand = np.zeros(slices, np.int64)  # Pieces, until the market is told.

        # For each slice: the proofs that the last deal left, and when it was last served, and last empty.
        self.queued, self.served_at, self.emptied_at = np.zeros(slices, np.int64), *np.zeros((2, slices))
        # Since `arrange`, and lately for a second: the rows sent, the pieces asked of each slice, and those
        # booked for sums and for proofs.
        self.rows_sent, self.asked, self.booked = 0, np.zeros(slices, np.int64), np.zeros(2)
        self.rows_per_s, self.asked_per_s, self.booked_per_s = 0.0, np.zeros(slices), np.zeros(2)
        self.scarcity = np.zeros(slices)  # How often, lately, no holder of each slice was idle.
        self.sum_pieces = 0.0  # What a row's sums have cost.

        self._seats, self._rules, self._holders = seats, rules, dict[Holder, None]()
        self.arranged_at, self.has_changed = 0.0, True
        self.arrange(0.0)

    @property
    def most_proofs(self) -> int:
        """In a batch."""
        if self.compact_from < inf:
            return min(self.layer.max_proofs, self._rules.most_compact_pieces)
        return self.layer.max_pieces

    @property
    def has_work(self) -> bool:
        """Now or lately. A standby's has none."""
        return bool(
            self.rows_sent
            or self.waiting_replies
            or self.waiting_prompts
            or self.booked_per_s.sum() > 1
            or self.queued.any()
        )

    @property
    def is_busy(self) -> bool:
        rows = max(self.rows_sent, self.rows_per_s * self._rules.review_s)
        return bool(
            rows >= self._rules.busy_rows or self.waiting_replies or self.waiting_prompts or self.queued.any()
        )

    @property
    def is_empty(self) -> bool:
        return not self._holders

    def add(self, holder: Holder) -> None:
        self._holders[holder], self.has_changed = None, True

    def remove(self, holder: Holder) -> None:
        del self._holders[holder]
        self.ranking.remove(holder.seat)
        self.has_changed = True

    def __contains__(self, holder: Holder) -> bool:
        return holder in self._holders

    def arrange(
        self,
        now: float,
        queueing_delay: float = 0.0,
        overload: float = 0.0,
        probation: Probation | None = None,
    ) -> None:
        rules, holders, slices = self._rules, self._holders, len(self.layer.slices)
        if self.has_changed:
            holds = np.frombuffer(b"".join([each.holds for each in holders]), np.bool_).reshape(-1, slices)
            seats = np.array([each.seat for each in holders], np.int32)
            self._members = Members(np.fromiter(holders, object, len(holders)), seats, holds, holds.sum(1))
            self.has_changed = False
        demand = self.asked_per_s + self.asked_per_s.mean() / slices + 1
        members, self.on_probation = self._members, list[Holder]()
        if probation and (aside := probation.set_aside(members, self._seats, now)).any():
            self.on_probation = members.holders[aside].tolist()
            members = Members._make(column[~aside] for column in members)
        ranking = self.ranking = Ranking(members, self._seats, self.layer, rules, demand, overload)
        if self.on_probation:  # Or engines would leave for a standby that has not met the liars.
            ranking.strength = self._members.strength(self._seats)
        self._note_rates(now)
        if overload == 1:
            ranking.keep_rows_whole(rules.whole_rows_margin * self.rows_per_s)
        if self.waiting_prompts or overload:
            ranking.keep_nearest_for_replies(now)
        sums_per_s = self.booked_per_s[0]
        ranking.rank_provers(inf if self.waiting_prompts else rules.kept_for_sums * sums_per_s, now)
        if self.compact_from < inf:
            fullness = (sums_per_s + self.booked_per_s[1]) / ranking.pieces_per_s
            self.proof_growth = float(
                np.interp(fullness, rules.growing_fullness, (1.0, rules.full_proof_growth))
            )
        self.bound = _kernels.bind_pool(self, ranking, self.layer, rules.under_load(queueing_delay, overload))

    def _note_rates(self, now: float) -> None:
        seats, seat, elapsed_s = (
            self._seats,
            self.ranking.seats,
            max(now - self.arranged_at, self._rules.tick_s),
        )
        weight = 1 - exp(-elapsed_s / (self._rules.memory_units * self.ranking.unit_s))
        idle = (np.maximum(seats.cpu_at, seats.uplink_at)[seat] < now) & (seats.handicap_s[seat] == 0)
        self.scarcity += weight * (self.ranking.slices_without(idle) - self.scarcity)
        self.asked_per_s += weight * (self.asked / elapsed_s - self.asked_per_s)
        self.booked_per_s += weight * (self.booked / elapsed_s - self.booked_per_s)
        self.rows_per_s += weight * (self.rows_sent / elapsed_s - self.rows_per_s)
        if self.rows_sent:
            self.sum_pieces = self.booked_per_s.item(0) / self.rows_per_s
        self.demand += self.asked
        self.asked[:], self.booked[:], self.rows_sent, self.arranged_at = 0, 0.0, 0, now
