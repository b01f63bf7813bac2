"""Holds sums against their proofs. Each proof was checked alone, so it is the sum that is wrong."""

import numpy as np

from shoal.dispatch.jobs import Jobs
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.tables import Fate, Ints, Tables, Words, each_pick
from shoal.model.experts.proof import P


def judge_sums(tables: Tables, jobs: Jobs, credit: Credit, now: float) -> None:
    rows, sums = tables.rows, tables.sums
    waiting = np.flatnonzero(sums.taken)
    proved = waiting[rows.unproved[sums.row[waiting]] & sums.picks[waiting] == 0]
    if not len(proved):
        return
    row, picks, used = sums.row[proved], sums.picks[proved], sums.used[proved]
    right = _add_terms(rows.terms.take(row, 0) * each_pick(picks, rows.width)) == sums.fingerprint[proved]
    np.bitwise_and.at(rows.unchecked, row[right & used], ~picks[right & used])
    for at in np.flatnonzero(~right).tolist():
        credit.refuse(sums.call.item(proved[at]), now)
        if used[at] and rows.unchecked[row[at]]:
            jobs.take_back(row.item(at), picks.item(at))
    _release(tables, proved)


def give_up_sums(tables: Tables, credit: Credit, sent_before: float) -> None:
    """Those whose proofs never came, and that no job wants. Their devices can claim them."""
    calls, sums = tables.calls, tables.sums
    is_old = (calls.unjudged_sums > 0) & (calls.sent_at < sent_before)
    if is_old.any():
        waiting = np.flatnonzero(sums.taken)
        is_old[sums.call[waiting[tables.rows.unchecked[sums.row[waiting]] != 0]]] = False
        _release(tables, waiting[is_old[sums.call[waiting]]])
        for slot in np.flatnonzero(is_old & (calls.fate != Fate.SETTLED)).tolist():
            credit.settle(slot, "unchecked")


def _add_terms(terms: Words) -> Words:
    """Modulo P, eight at a time: more would overflow."""
    totals: Words = (terms.reshape(len(terms), -1, 8).sum(2) % np.uint64(P)).sum(1) % np.uint64(P)
    return totals


def _release(tables: Tables, slots: Ints) -> None:
    np.subtract.at(tables.calls.unjudged_sums, tables.sums.call[slots], np.int32(1))
    tables.sums.taken[slots] = False
