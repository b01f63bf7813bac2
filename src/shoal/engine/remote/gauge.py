"""The fleet's own units, from what its dispatchers report."""

import math
from statistics import fmean, median
from typing import NamedTuple, Self

import numpy as np

from shoal.engine.rules import FULL_BACKLOG_UNITS, FULL_QUEUE_ROWS, LEAST_ROW_S, REPORT_UNITS
from shoal.wire.row_messages import CellHealth


class FleetUnits(NamedTuple):
    layers: int = 0
    unit_s: float = 0.0  # A typical device's round trip with one proof.
    row_s: float = 0.0  # What the devices would take for a reply's row if nothing queued.
    tokens_per_s: float = 0.0  # What the weakest layer can compute, for all engines together.
    backlog_s: float = (
        0.0  # The work that waits at a layer. One that is far behind counts for more than the rest.
    )
    fullness: float = 0.0  # The share of the devices' time that is booked.
    busy: float = 0.0  # The share of a core that a dispatcher uses.
    queue_s: float = 0.0  # How long a frame waits for a dispatcher, or on its way there.
    next_door_share: float = 0.0  # Of the devices' capacity. Those may share the coordinators' processors.
    usual_backlog_s: float = math.inf  # The median layer's,
    usual_queue_s: float = math.inf  # and the median dispatcher's.

    @property
    def dispatchers_load(self) -> float:
        """Not their share of a core: one that falls behind does less for each row, so it has more to give."""
        full_rows = float(np.interp(self.busy, (0.5, 0.9), FULL_QUEUE_ROWS))
        return math.sqrt(self.queue_s / (full_rows * max(self.row_s, LEAST_ROW_S)))

    @property
    def devices_load(self) -> float:
        backlog = self.backlog_s / (FULL_BACKLOG_UNITS * self.unit_s) if self.unit_s else 0.0
        return max(self.fullness, backlog)

    @property
    def load(self) -> float:
        """Of whatever is scarcest. It is 1 when that is full, and more while work queues."""
        return max(self.devices_load, self.dispatchers_load)

    @property
    def usual_load(self) -> float:
        """Without the few layers that are far behind, as on a starved machine."""
        backlog_s, queue_s = min(self.backlog_s, self.usual_backlog_s), min(self.queue_s, self.usual_queue_s)
        return self._replace(backlog_s=backlog_s, queue_s=queue_s).load

    @property
    def delay_s(self) -> float:
        """Until work that is sent now shows in the devices' load."""
        return (REPORT_UNITS + self.layers / 2) * self.unit_s

    @classmethod
    def read(cls, layers: list[list[CellHealth]]) -> Self:
        """Layers without a holder are left out: their rows wait, whatever admission does."""
        covered = [cells for layer in layers if (cells := [cell for cell in layer if cell.strength])]
        if not covered:
            return cls(len(layers))
        cells = [cell for layer in covered for cell in layer]
        return cls(
            layers=len(layers),
            unit_s=fmean(max(cell.unit_s, cell.reply_s) for cell in cells),
            row_s=fmean(cell.reply_s for cell in cells),
            tokens_per_s=min(sum(cell.rows_per_s for cell in layer) for layer in covered),
            backlog_s=math.sqrt(fmean(cell.backlog_s**2 for cell in cells)),
            fullness=fmean(cell.fullness for cell in cells),
            busy=fmean(cell.busy for cell in cells),
            queue_s=fmean(cell.queue_s for cell in cells),
            next_door_share=fmean(cell.next_door_share for cell in cells),
            usual_backlog_s=median(cell.backlog_s for cell in cells),
            usual_queue_s=median(cell.queue_s for cell in cells),
        )
