"""Holds sums against their proofs. Each proof was checked alone, so it is the sum that is wrong."""

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.bundles import Bundles
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.tables import Fate, Ints, Tables


def judge_sums(tables: Tables, bundles: Bundles, credit: Credit, now: float) -> None:
    for call, row, used_picks in _kernels.judge_sums(tables.bound):
        credit.refuse(call, now, is_probe=tables.calls.fate[call] == Fate.PROBES)
        if used_picks and tables.rows.unchecked[row]:
            bundles.take_back(row, used_picks)


def give_up_sums(tables: Tables, credit: Credit, sent_before: float, is_stuck: bool) -> None:
    """Devices can claim those whose proofs have not come. Those that a bundle wants are still judged.

    A claim for one of those would only fill the uplinks that its proofs wait for. So its device is told
    only if it is leaving, or if `is_stuck` says that some bundle lacks a holder.
    """
    calls, sums = tables.calls, tables.sums
    is_old = (calls.unjudged_sums > 0) & (calls.sent_at < sent_before)
    if is_old.any():
        old, waiting = np.flatnonzero(is_old), np.flatnonzero(sums.taken)
        is_old[sums.call[waiting[tables.rows.unchecked[sums.row[waiting]] != 0]]] = False
        leaving = [seat for seat in np.unique(calls.seat[old]) if tables.seats.device[seat].leaving]
        credit.hand_back(old[is_old[old] | np.isin(calls.seat[old], leaving) | is_stuck])
        _release(tables, waiting[is_old[sums.call[waiting]]])
        calls.fate[is_old] = Fate.SETTLED


def _release(tables: Tables, slots: Ints) -> None:
    np.subtract.at(tables.calls.unjudged_sums, tables.sums.call[slots], np.int32(1))
    tables.sums.taken[slots] = False
