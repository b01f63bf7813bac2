"""A holder that looks bad gets no work, so it could never show that it has mended. It gets copies.

They are not marked as hedges. An idle holder gets some too, and one with no work for two heartbeats is
measured afresh.
"""

from shoal.dispatch.engines.jobs import Item, JobRow
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.rules import Rules

TRIED_A_ROW = 4


class Trials:
    def __init__(self, pool: Pool, rules: Rules) -> None:
        self._pool, self._rules = pool, rules
        self._pressing: dict[Holder, None] = {}
        self._idle: Holder | None = None
        self._rows = 0

    def press(self, holder: Holder) -> None:
        """It gets a copy of the next row that it can work on."""
        self._pressing[holder] = None

    def note_idle(self, holder: Holder) -> None:
        """Of those that are idle, the one that has been quickest is tried first."""
        if self._idle is None or holder.device.pace.quickest_s < self._idle.device.pace.quickest_s:
            self._idle = holder

    def forget_departed(self) -> None:
        self._pressing = {holder: None for holder in self._pressing if holder in self._pool}

    def choose(self, summed_by: Holder, row: JobRow, picks: int) -> tuple[Holder, Item] | None:
        """Who should get a copy of these picks, or of some of them."""
        self._rows += 1
        if self._idle and self._rows >= self._rules.rows_a_trial:
            self.press(self._idle)
            self._idle, self._rows = None, 0
        return self._take_pressing(summed_by, row, picks) if self._pressing else None

    def _take_pressing(self, summed_by: Holder, row: JobRow, picks: int) -> tuple[Holder, Item] | None:
        for _ in range(min(len(self._pressing), TRIED_A_ROW)):
            holder = next(iter(self._pressing))
            del self._pressing[holder]
            if holder is summed_by or holder not in self._pool or not holder.device.takes_calls:
                continue
            # Within one of the row's sums, so that the copy can't keep that one from being used.
            if held := row.picks_in(holder.slices) & picks:
                return holder, (row, held)
            self.press(holder)
        return None
