"""What is on offer: one slot for each slice in each cell, over all versions in service."""

from __future__ import annotations

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from shoal.model.format import Manifest, SliceInfo
from shoal.model.picks import Picks
from shoal.wire.cluster_map import ClusterMap, cells_by_id, layer_of

if TYPE_CHECKING:
    from shoal.market.devices import Device

Layers = list[list[SliceInfo]]
RETIRED = -1  # The index of a slot that is no longer on offer, though devices may still name it.


class Offering(NamedTuple):
    """The part of the cluster's map that the market follows."""

    cells: list[int]
    versions: dict[str, Layers]
    serving: str | None
    arithmetic: Mapping[str, int] = {}  # The level that each version needs, or 1 if it is left out.
    picks: Mapping[str, Picks] = {}  # By version, layer and slice: what its calibration counted, if any.
    is_staged: bool = False  # The wanted version is not to serve yet.
    drafting: frozenset[str] = frozenset()  # The versions whose last layer only drafts.
    successor: str | None = None  # The version that is to replace the serving one.
    unused: frozenset[str] = frozenset()  # Versions that are neither of these, and have no chats.

    @property
    def wanted(self) -> str:
        """A successor that coordinators are still copying is not on offer yet."""
        return (self.successor if self.successor in self.versions else self.serving) or ""

    def needed_layers(self, version: str) -> Layers:
        layers = self.versions.get(version, [])
        return layers[:-1] if version in self.drafting else layers

    @classmethod
    def of(cls, cluster_map: ClusterMap, manifests: dict[str, Manifest]) -> Offering:
        versions = {name: manifests[name].slices for name in cluster_map.versions if name in manifests}
        arithmetic = {name: manifests[name].arithmetic for name in versions}
        drafting = frozenset(name for name in versions if manifests[name].draft_layers)
        cells = list(cells_by_id(cluster_map.cells))
        return cls(cells, versions, cluster_map.serving, arithmetic, drafting=drafting)


@dataclass(eq=False, slots=True)
class Slot:
    """A slice in a cell, with the supply that the book keeps for it. Capacities are pieces a second."""

    index: int
    cell: int
    info: SliceInfo
    key: tuple[int, str]  # As in a grant.
    arithmetic: int = 1  # No device that knows only an earlier level may hold it.
    only_drafts: bool = False  # Then no chat and no rollout waits for it.

    incoming: bool = False  # A rollout adds it.
    outgoing: bool = False  # A rollout takes it away.
    filling: bool = False  # It is incoming, and its version takes no requests yet.
    draining: bool = False  # It is outgoing, and its version takes no more requests.
    unwanted: bool = False  # It is draining, and no chat needs it.

    live: dict[Device, None] = field(default_factory=dict)
    live_capacity: float = 0.0
    devoted_capacity: float = 0.0  # The same, if they gave all their time to incoming slots.
    present: int = 0  # Live holders and those on the way. The next three are theirs.
    independence: float = 0.0
    networks: int = 0
    capacity: float = 0.0
    away: int = 0
    away_capacity: float = 0.0
    delivered_at: float = 0.0  # When a download of it last ended well,
    stalls: int = 0  # and how many of proven devices have stalled since.
    seems_lost: bool = False  # Since then, a device was let off fetching it, and none its successor.

    heat: float = 1.0  # Its demand over the mean: as expected at first, and then as measured.
    coming_heat: float = 0.0  # Under the wanted version, if that shares it and would overload it. Else 0.
    asked: float = 0.0  # Pieces since the last repricing.
    draining_asked: float = 0.0  # Those of them that a replaced version asked for.
    measured_demand: float = 0.0
    draining_demand: float = 0.0  # That version's part of it.
    demand: float = 0.0  # What the price assumes.
    wait: float = 0.0  # The longest since the last repricing, in round trips.

    @property
    def takes_requests(self) -> bool:
        return not (self.filling or self.draining)


class Catalogue:
    """Slots are numbered cell by cell. A slice that two versions share is one slot."""

    def __init__(self, offering: Offering, old: Catalogue | None = None) -> None:
        """It takes over the `old` one's slots that stay on offer, and retires the others."""
        self.slots: list[Slot] = []
        self.by_key: dict[tuple[int, str], Slot] = {}
        self.by_hash: dict[str, list[Slot]] = {}
        self.by_cell: dict[int, list[Slot]] = {}
        self.by_version: dict[str, list[Slot]] = {version: [] for version in offering.versions}
        for cell in offering.cells:
            for version, layers in offering.versions.items():
                for info in layers[layer_of(cell)] if layer_of(cell) < len(layers) else ():
                    slot = self.by_key.get((cell, info.hash)) or self._add(cell, info, old)
                    slot.arithmetic = offering.arithmetic.get(version, 1)
                    self.by_version[version].append(slot)
        self._before = _renumber(self.slots, old.slots if old else [])
        needed = {
            info.hash
            for name in offering.versions
            for layer in offering.needed_layers(name)
            for info in layer
        }
        for slot in self.slots:
            slot.only_drafts = slot.info.hash not in needed
        self.serve(offering)
        self.cells = np.array([slot.cell for slot in self.slots])
        self.cell_starts = np.array([slots[0].index for slots in self.by_cell.values()])
        self.sizes = np.array([slot.info.size_bytes for slot in self.slots])
        self.arithmetic = np.array([slot.arithmetic for slot in self.slots])
        self.newest_arithmetic = max(offering.arithmetic.values(), default=1)
        self.slice_bytes = max((slot.info.size_bytes for slot in self.slots), default=1)
        self.smallest_bytes = min((slot.info.size_bytes for slot in self.slots), default=1)
        self.model_bytes = max(map(_bytes, self.by_version.values()), default=1)
        self.version_slots = max(map(len, self.by_version.values()), default=1)
        self.layer_slices = max((len(each) for v in offering.versions.values() for each in v), default=1)

    def lists_the_same(self, offering: Offering) -> bool:
        mine = self.offering
        return mine.cells == offering.cells and mine.versions.keys() == offering.versions.keys()

    def serve(self, offering: Offering) -> None:
        """Note each slot's part in a rollout, for an offering that lists the same slots."""
        self.offering = offering
        members = {version: set(self.by_version[version]) for version in offering.versions}
        wanted = members.get(offering.wanted, set())
        serving = members.get(offering.serving or "", wanted)
        used = {slot for version in members.keys() - offering.unused for slot in members[version]}
        for slot in self.slots:
            slot.outgoing = slot not in wanted
            slot.incoming = slot in wanted and any(slot not in slots for slots in members.values())
            slot.filling = slot.incoming and slot not in serving
            slot.draining = slot.outgoing and slot not in serving
            slot.unwanted = slot not in used
        self.filling = np.array([slot.filling for slot in self.slots], dtype=bool)
        self.outgoing = np.array([slot.outgoing for slot in self.slots], dtype=bool)
        self.unwanted = np.array([slot.unwanted for slot in self.slots], dtype=bool)

    def size_class(self, budget_bytes: int) -> int:
        """1 for room for one slice, 2 for two or three, and so on, up to a whole layer."""
        return min(budget_bytes // self.slice_bytes, self.layer_slices).bit_length()

    def carried(self, counts: NDArray[np.int32]) -> NDArray[np.int32]:
        """Renumbers the last axis, from the old catalogue's slots to these. What is new starts at zero."""
        renumbered = np.zeros((*counts.shape[:-1], len(self.slots)), counts.dtype)
        kept = self._before != RETIRED
        renumbered[..., kept] = counts[..., self._before[kept]]
        return renumbered

    def uncovered(self, version: str) -> list[SliceInfo]:
        """The version's slices that lack a live holder in their layer's best cell. Rows need just one."""
        layers = self.offering.needed_layers(version)
        fewest = dict(enumerate(layers))
        for cell in self.offering.cells:
            if (layer := layer_of(cell)) < len(layers):
                lacking = [info for info in layers[layer] if not self.by_key[cell, info.hash].live]
                fewest[layer] = min(fewest[layer], lacking, key=len)
        return [info for lacking in fewest.values() for info in lacking]

    def _add(self, cell: int, info: SliceInfo, old: Catalogue | None) -> Slot:
        key = cell, info.hash
        slot = self.by_key[key] = (old and old.by_key.get(key)) or Slot(RETIRED, cell, info, key)
        self.slots.append(slot)
        self.by_hash.setdefault(info.hash, []).append(slot)
        self.by_cell.setdefault(cell, []).append(slot)
        return slot


def _renumber(new: list[Slot], old: list[Slot]) -> NDArray[np.intp]:
    """Returns each slot's index before, or RETIRED if it is new."""
    before = np.array([each.index for each in new], dtype=np.intp)
    for each in old:
        each.index = RETIRED
    for index, each in enumerate(new):
        each.index = index
    return before


def _bytes(slots: list[Slot]) -> int:
    return sum(slot.info.size_bytes for slot in slots)
