"""Which dispatchers serve which cell. Pure functions of the last layout and the dispatchers there are.

Devices dial a cell's new dispatcher only after they hear of it, so each call changes at most one of a
cell's two, and makes a newcomer the standby first. A layout that is even stays as it is.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from shoal.wire.cluster_map import Cell, Process


def resize(cells: Sequence[Cell], layers: int, cells_per_layer: int, draft_layers: int = 0) -> list[Cell]:
    """Cells that exist keep their dispatchers, and new ones have none yet."""
    resized: list[Cell] = []
    for layer in range(layers + draft_layers):
        existing = [cell for cell in cells if cell.layer == layer]
        resized += (existing + [Cell(layer, ())] * cells_per_layer)[:cells_per_layer]
    return [replace(cell, only_drafts=cell.layer >= layers) for cell in resized]


def repair(cells: Sequence[Cell], dispatchers: Sequence[Process]) -> list[Cell]:
    """Drop the dispatchers that are gone, promote their standbys, and fill the vacancies."""
    layout = _Layout(cells, dispatchers)
    if dispatchers:
        for index, pair in enumerate(layout.pairs):
            if not pair:
                layout.assign(index, layout.best_primary())
        for index, pair in enumerate(layout.pairs):
            if len(pair) == 1:
                layout.assign(index, *pair, *layout.best_standby(pair[0]))
    return layout.cells(cells)


def rebalance(cells: Sequence[Cell], dispatchers: Sequence[Process]) -> list[Cell]:
    """One step from a repaired layout towards an even one. Devices need time to follow each step."""
    layout = _Layout(cells, dispatchers)
    if dispatchers and not (layout.promote_standbys() or layout.prepare_moves()):
        layout.spread_standbys()
    return layout.cells(cells)


class _Layout:
    def __init__(self, cells: Sequence[Cell], dispatchers: Sequence[Process]) -> None:
        self.home = dict(sorted((process.name, process.coordinator) for process in dispatchers))
        self.pairs: list[tuple[str, ...]] = [()] * len(cells)
        # Counts are arrays, by a process's or a coordinator's place, since each choice looks at them all.
        self.names = list(self.home)
        self.places = {name: place for place, name in enumerate(self.names)}
        coordinators, self.homes = np.unique(list(self.home.values()), return_inverse=True)
        self.primaries, self.duties = np.zeros((2, len(self.names)), int)
        self.primaries_by_home, self.lone_by_home = np.zeros((2, len(coordinators)), int)
        # By coordinator and process: cells, if the former dies.
        self.inherits = np.zeros((len(coordinators), len(self.names)), int)
        for index, cell in enumerate(cells):
            self.assign(index, *(name for name in cell.dispatchers if name in self.home))

    def cells(self, before: Sequence[Cell]) -> list[Cell]:
        return [replace(cell, dispatchers=pair) for cell, pair in zip(before, self.pairs, strict=True)]

    def assign(self, index: int, *pair: str) -> None:
        self._count(self.pairs[index], -1)
        self._count(pair, +1)
        self.pairs[index] = pair

    def best_primary(self) -> str:
        return self.names[int(np.lexsort((self.primaries_by_home[self.homes], self.primaries))[0])]

    def best_standby(self, primary: str, current: tuple[str, ...] = ()) -> tuple[str, ...]:
        """The process elsewhere that would inherit least if the primary's coordinator died, if any."""
        home = self.homes[self.places[primary]]
        # The last rank keeps an idle process elsewhere for each cell that is still to come.
        unpaired = np.bincount(self.homes, self.duties == 0) + self.lone_by_home
        is_new = np.ones(len(self.names), bool)
        is_new[[self.places[name] for name in current]] = False
        ranks = self.homes == home, self.inherits[home], self.duties, is_new, -unpaired[self.homes]
        best = np.lexsort(ranks[::-1])[0]
        return () if self.homes[best] == home else (self.names[best],)

    def promote_standbys(self) -> bool:
        promoted = False
        for index, pair in enumerate(self.pairs):
            counts = [self.primaries[self.places[name]] for name in pair]
            if len(pair) == 2 and counts[0] > counts[1] + 1:
                self.assign(index, *reversed(pair))
                promoted = True
        return promoted

    def prepare_moves(self) -> bool:
        """Make idle processes the standbys of busy ones, to be promoted at the next step."""
        planned = self.primaries.copy()
        for index, (primary, *standby) in enumerate(self.pairs):
            busy = self.places[primary]
            least = np.lexsort((self.homes == self.homes[busy], planned))[0]
            if planned[busy] > planned[least] + 1:
                planned[[busy, least]] += -1, +1
                idle = self.names[least]
                # The pair must span two coordinators, so a move within one goes by way of the standby.
                detour = standby and self.home[idle] == self.home[primary]
                self.assign(index, standby[0] if detour else primary, idle)
        return not np.array_equal(planned, self.primaries)

    def spread_standbys(self) -> None:
        for index, pair in enumerate(self.pairs):
            self.assign(index, pair[0])
            self.assign(index, pair[0], *self.best_standby(pair[0], pair))

    def _count(self, pair: tuple[str, ...], step: int) -> None:
        if not pair:
            return
        primary, *standby = places = [self.places[name] for name in pair]
        home = self.homes[primary]
        for place in places:
            self.duties[place] += step
        self.primaries[primary] += step
        self.primaries_by_home[home] += step
        if standby:
            self.inherits[home, standby[0]] += step
        else:
            self.lone_by_home[home] += step
