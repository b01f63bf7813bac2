"""The fleet's own units, from what its dispatchers report."""

from statistics import fmean
from typing import NamedTuple, Self

from shoal.wire.row_messages import CellHealth


class FleetUnits(NamedTuple):
    layers: int = 0
    unit_s: float = 0.0  # A typical device's round trip with one proof.
    row_s: float = 0.0  # What the devices would take for a reply's row if nothing queued.
    tokens_per_s: float = 0.0  # What the weakest layer can compute, for all engines together.
    backlog_s: float = 0.0  # The work that waits at the layer that is furthest behind.
    fullness: float = 0.0  # The share of the devices' time that is booked.
    busy: float = 0.0  # The share of a core that a dispatcher uses.

    @classmethod
    def read(cls, layers: list[list[CellHealth]]) -> Self:
        """Layers without a holder are left out: their rows wait, whatever the door does."""
        covered = [cells for layer in layers if (cells := [cell for cell in layer if cell.strength])]
        if not covered:
            return cls(len(layers))
        cells = [cell for layer in covered for cell in layer]
        return cls(
            layers=len(layers),
            unit_s=fmean(max(cell.unit_s, cell.reply_s) for cell in cells),
            row_s=fmean(cell.reply_s for cell in cells),
            tokens_per_s=min(sum(cell.rows_per_s for cell in layer) for layer in covered),
            backlog_s=max(cell.backlog_s for cell in cells),
            fullness=fmean(cell.fullness for cell in cells),
            busy=fmean(cell.busy for cell in cells),
        )
