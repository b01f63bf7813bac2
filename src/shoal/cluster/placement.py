"""Which dispatchers serve which cell. Pure functions of the last layout and the dispatchers there are.

Devices dial a cell's new dispatcher only after they hear of it, so each call changes at most one of a
cell's two, and makes a newcomer the standby first. A layout that is even stays as it is.
"""

from collections import Counter
from collections.abc import Sequence

from shoal.wire.cluster_map import Cell, Process


def resize(cells: Sequence[Cell], layers: int, cells_per_layer: int) -> list[Cell]:
    """Cells that exist keep their dispatchers, and new ones have none yet."""
    resized: list[Cell] = []
    for layer in range(layers):
        existing = [cell for cell in cells if cell.layer == layer]
        resized += (existing + [Cell(layer, ())] * cells_per_layer)[:cells_per_layer]
    return resized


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
        self.primaries = Counter[str]()
        self.primaries_by_home = Counter[str]()
        self.duties = Counter[str]()
        self.inherits = Counter[tuple[str, str]]()  # (coordinator, process): cells, if the former dies.
        for index, cell in enumerate(cells):
            self.assign(index, *(name for name in cell.dispatchers if name in self.home))

    def cells(self, before: Sequence[Cell]) -> list[Cell]:
        return [Cell(cell.layer, pair) for cell, pair in zip(before, self.pairs, strict=True)]

    def assign(self, index: int, *pair: str) -> None:
        self._count(self.pairs[index], -1)
        self._count(pair, +1)
        self.pairs[index] = pair

    def best_primary(self) -> str:
        return min(
            self.home, key=lambda name: (self.primaries[name], self.primaries_by_home[self.home[name]])
        )

    def best_standby(self, primary: str, current: tuple[str, ...] = ()) -> tuple[str, ...]:
        """The process elsewhere that would inherit least if the primary's coordinator died, if any."""
        home = self.home[primary]
        others = (name for name in self.home if self.home[name] != home)
        unpaired = Counter(self.home[name] for name in self.home if not self.duties[name])
        unpaired.update(self.home[pair[0]] for pair in self.pairs if len(pair) == 1)

        def rank(name: str) -> tuple[int, ...]:
            """The last keeps an idle process elsewhere for each cell that is still to come."""
            return (
                self.inherits[home, name],
                self.duties[name],
                name not in current,
                -unpaired[self.home[name]],
            )

        return tuple(sorted(others, key=rank)[:1])

    def promote_standbys(self) -> bool:
        promoted = False
        for index, pair in enumerate(self.pairs):
            if len(pair) == 2 and self.primaries[pair[0]] > self.primaries[pair[1]] + 1:
                self.assign(index, *reversed(pair))
                promoted = True
        return promoted

    def prepare_moves(self) -> bool:
        """Make idle processes the standbys of busy ones, to be promoted at the next step."""
        planned = self.primaries.copy()
        for index, (primary, *standby) in enumerate(self.pairs):
            idle = min(self.home, key=lambda name: (planned[name], self.home[name] == self.home[primary]))
            if planned[primary] > planned[idle] + 1:
                planned.update({primary: -1, idle: +1})
                # The pair must span two coordinators, so a move within one goes by way of the standby.
                detour = standby and self.home[idle] == self.home[primary]
                self.assign(index, standby[0] if detour else primary, idle)
        return planned != self.primaries

    def spread_standbys(self) -> None:
        for index, pair in enumerate(self.pairs):
            self.assign(index, pair[0])
            self.assign(index, pair[0], *self.best_standby(pair[0], pair))

    def _count(self, pair: tuple[str, ...], step: int) -> None:
        for name in pair:
            self.duties[name] += step
        if pair:
            self.primaries[pair[0]] += step
            self.primaries_by_home[self.home[pair[0]]] += step
        if len(pair) == 2:
            self.inherits[self.home[pair[0]], pair[1]] += step
