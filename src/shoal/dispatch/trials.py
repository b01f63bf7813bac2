"""A holder that looks bad gets no work, so it could never show that it has mended. It gets copies."""

from shoal.dispatch.calls import Calls, Purpose
from shoal.dispatch.jobs import Row
from shoal.dispatch.pool import Holder, Pool
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import PROOFS, SUMS

TRIED_A_ROW = 4


class Trials:
    def __init__(self, pool: Pool, calls: Calls, rules: Rules) -> None:
        self._pool, self._calls, self._rules = pool, calls, rules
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

    def offer(self, summed_by: Holder, row: Row, picks: int, now: float) -> None:
        self._rows += 1
        if self._idle and self._rows >= self._rules.rows_a_trial:
            self.press(self._idle)
            self._idle, self._rows = None, 0
        if self._pressing:
            self._try_pressing(summed_by, row, picks, now)

    def _try_pressing(self, summed_by: Holder, row: Row, picks: int, now: float) -> None:
        for _ in range(min(len(self._pressing), TRIED_A_ROW)):
            holder = next(iter(self._pressing))
            del self._pressing[holder]
            if holder is summed_by or holder not in self._pool or not holder.device.takes_calls:
                continue
            # Within one of the row's sums, so that the copy can't keep that one from being used.
            if held := row.picks_in(holder.slices) & picks:
                self._send(holder, row, held, now)
                return
            self.press(holder)

    def _send(self, holder: Holder, row: Row, picks: int, now: float) -> None:
        standing = holder.device.standing
        if standing.doubted and standing.most_missed == PROOFS:
            pieces = [(row, pick) for pick in self._pool.layer.each_pick if pick & picks]
            self._calls.send(holder, PROOFS, pieces, Purpose.TRIAL, now)
        else:
            self._calls.send(holder, SUMS, [(row, picks)], Purpose.TRIAL, now)
