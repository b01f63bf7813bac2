"""The holders of one version's layer, in one cell."""

import struct
from bisect import insort
from collections import Counter
from itertools import chain

from shoal.dispatch.device import Device
from shoal.dispatch.tickets import Tickets
from shoal.model.experts import work
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.model.format import Manifest
from shoal.wire.frames import MAX_FRAME_BYTES, pack_lease_ids

MAX_PIECES_A_CALL = 256
WIDEST_VALUE_BYTES = 8
SORTS_A_ROUND = 4


class Layer:
    """The shape of one version's layer, and the keys that check it."""

    def __init__(self, manifest: Manifest, index: int, checker: Checker, keys: list[SliceKeys]) -> None:
        shape = manifest.architecture
        self.slices, self.floor = manifest.slices[index], manifest.floors[index]
        self.checker, self.keys = checker, keys
        self.hidden, self.top_k = shape.hidden, shape.top_k
        self.expert_weights = 3 * shape.hidden * shape.intermediate
        self.slice_of = [at for at, info in enumerate(self.slices) for _ in range(info.experts)]
        self.input_bytes = work.input_bytes(shape.hidden)
        self.picks_at = work.row_bytes(shape.hidden, 0)
        self.row_bytes = work.row_bytes(shape.hidden, shape.top_k)
        self.all_picks = (1 << shape.top_k) - 1
        self.pick_starts = {1 << at: self.picks_at + at * work.PICK.size for at in range(shape.top_k)}
        self.read_experts = struct.Struct(f"<{self.picks_at}x" + "H4x" * shape.top_k).unpack
        # So that the widest result, and a claim of it, fits a frame.
        piece_bytes = self.row_bytes + WIDEST_VALUE_BYTES * (shape.hidden + shape.intermediate)
        self.max_pieces = max(shape.top_k, min(MAX_PIECES_A_CALL, MAX_FRAME_BYTES // piece_bytes - 1))
        self.max_rows = self.max_pieces // shape.top_k

    def count_pieces(self, rows: int, size_bytes: int) -> int:
        return (size_bytes - rows * self.picks_at) // work.PICK.size


class Holding:
    """A device's leases on some of a layer's slices. A call is made, and fenced, under all of them."""

    __slots__ = (
        "device",
        "keys",
        "layer",
        "lease_ids",
        "pace",
        "packed_ids",
        "reserved",
        "slices",
        "tickets",
    )

    def __init__(self, device: Device, layer: Layer, slices: list[int], secret: bytes) -> None:
        hashes = [layer.slices[at].hash for at in slices]
        ids = [device.leases.by_hash[slice_hash] for slice_hash in hashes]
        self.device, self.pace, self.layer = device, device.pace, layer
        self.slices = frozenset(slices)
        self.lease_ids, self.packed_ids = frozenset(ids), pack_lease_ids(ids)
        self.keys = tuple(layer.keys[at] for at in slices)
        self.tickets = Tickets(secret, device.id, bytes.fromhex("".join(hashes)))
        self.reserved = False  # Kept free for replies.


def _quickest_call_s(holding: Holding) -> float:
    return holding.pace.rtt_s + holding.pace.row_s


class Pool:
    """Holders stand in lanes, nearest first: one lane for each slice, and one for the whole layer."""

    def __init__(self, layer: Layer) -> None:
        self.layer = layer
        self.whole: list[Holding] = []
        self.lanes: list[list[Holding]] = [[] for _ in layer.slices]
        self.asked: list[int] = []  # The expert of each piece since the last report.
        self.frames_are_scarce = False  # The dispatcher is short of CPU, so it keeps rows whole if it can.
        self._sorts = 0

    def add(self, holding: Holding) -> None:
        for lane in self._lanes_of(holding):
            insort(lane, holding, key=_quickest_call_s)

    def remove(self, holding: Holding) -> None:
        for lane in self._lanes_of(holding):
            lane.remove(holding)

    def sort(self) -> None:
        """The whole layer's lane, and by turns some of the others."""
        self._sorts += 1
        for lane in (self.whole, *self.lanes[self._sorts % SORTS_A_ROUND :: SORTS_A_ROUND]):
            lane.sort(key=_quickest_call_s)

    def has_live_holder(self, slice_at: int, besides: Device | None = None) -> bool:
        devices = (holding.device for holding in chain(self.lanes[slice_at], self.whole))
        return any(device.benched_at is None and device is not besides for device in devices)

    def strength(self) -> int:
        if not self.whole and not all(self.lanes):
            return 0
        return len(self.whole) * len(self.lanes) + sum(map(len, self.lanes))

    def take_demand(self) -> Counter[str]:
        demand: Counter[str] = Counter()
        for expert, pieces in Counter(self.asked).items():
            demand[self.layer.slices[self.layer.slice_of[expert]].hash] += pieces
        self.asked.clear()
        return demand

    def _lanes_of(self, holding: Holding) -> list[list[Holding]]:
        if len(holding.slices) == len(self.lanes):
            return [self.whole]
        return [self.lanes[at] for at in holding.slices]
