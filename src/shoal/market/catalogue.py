"""What is on offer: one slot for each slice in each cell, over all versions in service."""

from __future__ import annotations

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from shoal.model.format import Manifest, SliceInfo
from shoal.wire.cluster_map import ClusterMap, cells_by_id, layer_of

if TYPE_CHECKING:
    from shoal.market.devices import Device

_Number = TypeVar("_Number", np.int32, np.float64)

Layers = list[list[SliceInfo]]
RETIRED = -1  # The index of a slot or shelf that is no longer on offer, though devices may still name it.


class Offering(NamedTuple):
    """The part of the cluster's map that the market follows."""

    cells: list[int]
    versions: dict[str, Layers]  # Oldest first: those before `serving` drain, those after it fill.
    serving: str | None

    @classmethod
    def of(cls, cluster_map: ClusterMap, manifests: dict[str, Manifest]) -> Offering:
        versions = {name: manifests[name].slices for name in cluster_map.versions if name in manifests}
        return cls(list(cells_by_id(cluster_map.cells)), versions, cluster_map.serving)


@dataclass(eq=False, slots=True)
class Slot:
    """A slice in a cell, with the supply that the book keeps for it. Capacities are pieces a second."""

    index: int
    cell: int
    info: SliceInfo
    key: tuple[int, str]  # As in a grant.
    draining: bool = True
    live: dict[Device, None] = field(default_factory=dict)
    live_capacity: float = 0.0
    present: int = 0  # Live holders and those on the way. The next three are theirs.
    independence: float = 0.0
    networks: int = 0
    capacity: float = 0.0
    away: int = 0
    away_capacity: float = 0.0
    asked: float = 0.0  # Pieces since the last repricing.
    measured_demand: float = 0.0
    demand: float = 0.0  # What the price assumes.


@dataclass(eq=False, slots=True)
class Shelf:
    """All that one version has in one cell: what a device takes if it fits a whole layer."""

    index: int
    cell: int
    slots: list[Slot]


class Catalogue:
    """Slots are numbered cell by cell. A slice that two versions share is one slot."""

    def __init__(self, offering: Offering, old: Catalogue | None = None) -> None:
        """It takes over the `old` one's slots and shelves that stay on offer, and retires the others."""
        self.offering = offering
        self.slots: list[Slot] = []
        self.by_key: dict[tuple[int, str], Slot] = {}
        self.by_hash: dict[str, list[Slot]] = {}
        self.by_cell: dict[int, list[Slot]] = {}
        self.by_version: dict[str, list[Slot]] = {version: [] for version in offering.versions}
        self.shelves: list[Shelf] = []
        self.shelves_by_cell: dict[int, list[Shelf]] = {}
        for cell in offering.cells:
            layer = layer_of(cell)
            for version, layers in offering.versions.items():
                if layer < len(layers):
                    self._stock(cell, version, layers[layer], old)
        # For the books' arrays: each one's index before, or RETIRED if it is new.
        self.slots_before = _renumber(self.slots, old.slots if old else [])
        self.shelves_before = _renumber(self.shelves, old.shelves if old else [])
        self.serve(offering)
        self.sizes = np.array([slot.info.size_bytes for slot in self.slots])
        self.cell_starts = np.array([slots[0].index for slots in self.by_cell.values()])
        self.cell_sizes = np.array([len(slots) for slots in self.by_cell.values()])
        self.slice_bytes = max((slot.info.size_bytes for slot in self.slots), default=1)
        self.smallest_bytes = min((slot.info.size_bytes for slot in self.slots), default=1)
        self.layer_bytes = max((_bytes(shelf.slots) for shelf in self.shelves), default=1)
        self.model_bytes = max(map(_bytes, self.by_version.values()), default=1)
        self.layer_slices = max((len(shelf.slots) for shelf in self.shelves), default=1)
        self.version_slots = max(map(len, self.by_version.values()), default=1)

    def lists_the_same(self, offering: Offering) -> bool:
        mine = self.offering
        return mine.cells == offering.cells and mine.versions.keys() == offering.versions.keys()

    def serve(self, offering: Offering) -> None:
        """Note which versions drain, in an offering that lists the same slots."""
        self.offering = offering
        versions = list(offering.versions)
        first_wanted = versions.index(offering.serving) if offering.serving in versions else 0
        wanted = {slot for version in versions[first_wanted:] for slot in self.by_version[version]}
        for slot in self.slots:
            slot.draining = slot not in wanted

    def uncovered(self, version: str) -> list[SliceInfo]:
        """The version's slices that lack a live holder in their layer's best cell. Rows need just one."""
        layers = self.offering.versions.get(version, [])
        fewest = dict(enumerate(layers))
        for cell in self.offering.cells:
            if (layer := layer_of(cell)) < len(layers):
                lacking = [info for info in layers[layer] if not self.by_key[cell, info.hash].live]
                fewest[layer] = min(fewest[layer], lacking, key=len)
        return [info for lacking in fewest.values() for info in lacking]

    def _stock(self, cell: int, version: str, slices: list[SliceInfo], old: Catalogue | None) -> None:
        slots = [self.by_key.get((cell, info.hash)) or self._add(cell, info, old) for info in slices]
        self.by_version[version] += slots
        shelves = self.shelves_by_cell.setdefault(cell, [])
        if all(shelf.slots != slots for shelf in shelves):
            former = old.shelves_by_cell.get(cell, []) if old else []
            kept = [shelf for shelf in former if shelf.slots == slots]
            shelves.append(kept[0] if kept else Shelf(RETIRED, cell, slots))
            self.shelves.append(shelves[-1])

    def _add(self, cell: int, info: SliceInfo, old: Catalogue | None) -> Slot:
        key = cell, info.hash
        slot = self.by_key[key] = (old and old.by_key.get(key)) or Slot(RETIRED, cell, info, key)
        self.slots.append(slot)
        self.by_hash.setdefault(info.hash, []).append(slot)
        self.by_cell.setdefault(cell, []).append(slot)
        return slot


def carried(values: NDArray[_Number], before: NDArray[np.intp]) -> NDArray[_Number]:
    """Renumbers the last axis of one of the books' arrays. What is new starts at zero."""
    renumbered = np.zeros((*values.shape[:-1], len(before)), values.dtype)
    kept = before != RETIRED
    renumbered[..., kept] = values[..., before[kept]]
    return renumbered


def _renumber(new: Sequence[Slot | Shelf], old: Sequence[Slot | Shelf]) -> NDArray[np.intp]:
    before = np.array([each.index for each in new], dtype=np.intp)
    for each in old:
        each.index = RETIRED
    for index, each in enumerate(new):
        each.index = index
    return before


def _bytes(slots: list[Slot]) -> int:
    return sum(slot.info.size_bytes for slot in slots)
