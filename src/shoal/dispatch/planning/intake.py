"""Keeps each carrier from being asked for more proofs than it can check.

Devices are not blamed for a carrier's delay, so nothing else would stop its queue from growing. A carrier
with a standing queue gets a window of proofs. The rest go to other carriers' devices, or wait.
"""

from math import inf

import numpy as np

from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import CARRIER_NUMBERS, Floats, Tables
from shoal.model.experts.work import PROOFS


class Intake:
    def __init__(self, tables: Tables, rules: Rules) -> None:
        self._tables, self._rules = tables, rules
        self._windows: dict[int, float] = {}  # By carrier, in pieces.
        self._held_s: dict[int, list[float]] = {}  # Since the last review.
        self._carriers = 0

    def on_proofs(self, carrier: int, held_s: float) -> None:
        self._held_s.setdefault(carrier, []).append(held_s)

    def review(self) -> None:
        """A queue stands if even the promptest result has waited. A burst or a pause is none."""
        rules, held_s, self._held_s = self._rules, self._held_s, {}
        behind = {at for at, its in held_s.items() if len(its) > 2 and min(its) > rules.standing_check_s}
        if not (behind or self._windows):
            return
        owed, seats = self._owed(), self._tables.seats
        for carrier in behind | self._windows.keys():
            window = self._windows.pop(carrier, inf)
            if carrier in behind:
                self._windows[carrier] = max(
                    min(window, owed[carrier]) * rules.window_cut, rules.least_window
                )
            elif window < 2 * owed[carrier]:
                its = held_s.get(carrier)
                is_idle = its and np.quantile(its, rules.idle_checks) < rules.standing_check_s / 2
                growth = rules.idle_window_growth if is_idle else rules.window_growth
                self._windows[carrier] = window * growth
        self._carriers = len(set(seats.carrier[seats.taken].tolist()) - {0})
        self._tables.proof_room.fill(inf)

    def before_deal(self) -> None:
        if self._windows:
            owed = self._owed()
            for carrier, window in self._windows.items():
                self._tables.proof_room[carrier] = window - owed[carrier]

    @property
    def is_full(self) -> bool:
        """More sums would only lengthen the queue of proofs, in which replies' wait too."""
        return 2 * sum(self._tables.proof_room.item(each) <= 0 for each in self._windows) > self._carriers

    def _owed(self) -> Floats:
        calls = self._tables.calls
        awaited = np.flatnonzero((calls.overdue_at < inf) & (calls.wants == PROOFS))
        carriers = self._tables.seats.carrier[calls.seat[awaited]]
        return np.bincount(carriers, calls.pieces[awaited], CARRIER_NUMBERS).astype(float)
