"""Every coordinator has its own dispatcher for each cell, and devices dial them all.

It goes with `own_dispatchers_engine`, which says what the pair gains and loses (journal/dispatchers.md).
"""

from collections.abc import Sequence

from shoal.process.role import run_role
from shoal.steward import placement
from shoal.steward import service as steward
from shoal.wire.cluster_map import Cell, Process


def one_on_each_coordinator(cells: Sequence[Cell], dispatchers: Sequence[Process]) -> list[Cell]:
    by_coordinator: dict[str, list[str]] = {}
    for process in sorted(dispatchers, key=lambda process: process.name):
        by_coordinator.setdefault(process.coordinator, []).append(process.name)
    return [
        Cell(cell.layer, tuple(names[at % len(names)] for names in by_coordinator.values()))
        for at, cell in enumerate(cells)
    ]


if __name__ == "__main__":
    placement.repair = placement.rebalance = one_on_each_coordinator
    run_role("steward", steward.main)
