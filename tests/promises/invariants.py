"""What must hold of a dispatcher's tables between any two of its events."""

from math import inf

import numpy as np

from shoal.dispatch.devices.health import COUNTING, TAKING_CALLS
from shoal.dispatch.planning.calls import CALL_IDS, Purpose
from shoal.dispatch.tables import ITEM, Fate
from shoal.model.experts.work import PROOFS, SUMS, input_bytes


def check_tables(dispatcher):
    tables, planner, devices = (
        dispatcher._tables,
        dispatcher._planner,
        dispatcher._lease_manager.devices.values(),
    )
    owed = tables.calls.owed[tables.calls.taken & (tables.calls.fate == Fate.OWED)].tolist()
    bundles = [
        bundle for client in dispatcher._bundles.clients.values() for bundle in client.bundles.values()
    ]
    _check_bundles(tables.rows, bundles)
    _check_calls(tables, owed, planner.caller.owed, devices)
    _check_sums(tables)
    dealt = [items for policy in planner.policies.values() for _, items in policy.dealt]
    _check_responsibility(tables, owed, dealt, planner.caller.alarm_at)
    _check_seats(tables.seats, devices, [policy.pool for policy in planner.policies.values()])


def is_empty(dispatcher):
    tables = dispatcher._tables
    return (
        not any(table.taken.any() for table in (tables.rows, tables.calls, tables.sums))
        and not any(
            map(any, (tables.rows.data, tables.rows.bundle, tables.rows.parts.flat, tables.calls.owed))
        )
        and tables.seats.taken.sum() == len(dispatcher._lease_manager.devices)
    )


def _within(masks, others):
    return not (masks & ~others).any()


def _check_bundles(rows, bundles):
    assert sorted(bundle.head for bundle in bundles) == np.flatnonzero(rows.is_head).tolist()
    has_bundle = np.zeros(rows.size, bool)
    for bundle in bundles:
        span = slice(bundle.head, bundle.head + bundle.count)
        assert rows.bundle[bundle.head] is bundle and not has_bundle[span].any()
        assert (rows.head[span] == bundle.head).all() and (rows.pool[span] == bundle.pool.number).all()
        unsummed = np.count_nonzero(rows.unsummed[span])
        assert unsummed == rows.unsummed_rows[bundle.head]
        assert bundle.answered == (bundle.may_run_ahead and not unsummed)
        has_bundle[span] = True
    assert rows.taken[has_bundle].all()
    assert not rows.is_head[rows.head[rows.taken & ~has_bundle]].any(), "a row was adopted by another bundle"
    assert not rows.unchecked[~has_bundle].any() and not rows.queued[~rows.taken].any()
    assert _within(rows.unplaced, rows.unsummed) and _within(rows.unsummed, rows.unchecked)
    assert _within(rows.queued, rows.unproved)


def _check_calls(tables, owed, by_seat, devices):
    calls, rows = tables.calls, tables.rows
    assert tables.seats.taken[calls.seat[calls.taken]].all(), "a call outlived its seat"
    assert (
        len(owed) == sum(len(by_seat[device.seat]) for device in devices) == sum(map(len, by_seat.values()))
    )
    assert np.count_nonzero(calls.overdue_at < inf) == sum(calls.overdue_at[call.slot] < inf for call in owed)
    assert not calls.took_s[~calls.taken].any()
    for call in owed:
        device, size = call.holder.device, input_bytes(call.holder.pool.layer.hidden)
        assert by_seat[device.seat][call.id] is call and calls.number[call.slot] % CALL_IDS == call.id
        assert calls.seat[call.slot] == device.seat
        for row, _ in np.frombuffer(call.items, ITEM).tolist():
            assert rows.taken[row], "a call outlived its row"
            work = call.work or call.holder.carried.works[call.id]
            assert bytes(rows.data[row][rows.offset[row] :][:size]) in work, "a call's row was reused"


def _check_sums(tables):
    calls, rows, sums = tables.calls, tables.rows, tables.sums
    assert rows.taken[sums.row[sums.taken]].all() and calls.taken[sums.call[sums.taken]].all()
    assert (np.bincount(sums.call[sums.taken], minlength=calls.size) == calls.unjudged_sums).all()
    in_use, judged = sums.taken & sums.used, np.zeros_like(rows.unchecked)
    np.bitwise_or.at(judged, sums.row[in_use], sums.picks[in_use])
    summed = rows.unchecked & ~rows.unsummed
    assert _within(summed, judged), "a sum is in use, and will never be judged"
    assert _within(judged * (rows.unchecked != 0), rows.unchecked), "a sum counts as checked too early"


def _check_responsibility(tables, owed, dealt, alarm_at):
    rows = tables.rows
    will_come = {SUMS: rows.unplaced.copy(), PROOFS: rows.queued.copy()}
    items = np.frombuffer(b"".join(dealt), ITEM)
    assert rows.taken[items["row"]].all(), "a batch outlived its row"
    np.bitwise_or.at(will_come[PROOFS], items["row"], items["picks"])
    for call in owed:
        if call.purpose in (Purpose.REPLY, Purpose.BATCH) and not call.passed_on:
            assert alarm_at <= tables.calls.overdue_at[call.slot] < inf, "a call would never be hedged"
            items = np.frombuffer(call.items, ITEM)
            np.bitwise_or.at(
                will_come[PROOFS if call.wants == PROOFS else SUMS], items["row"], items["picks"]
            )
    assert _within(rows.unsummed, will_come[SUMS]), "nothing is responsible for a sum"
    lacking = rows.unchecked & rows.unproved & ~(rows.unasked & rows.unsummed)
    assert _within(lacking, will_come[PROOFS]), "nothing is responsible for a proof"


def _check_seats(seats, devices, pools):
    assert not seats.planned.any()
    for device in devices:
        seat = device.seat
        assert seats.taken[seat] and seats.device[seat] is device
        assert (seats.handicap_s[seat] < inf) == (device.state in TAKING_CALLS)
        assert seats.counts[seat] == (device.state in COUNTING)
    for pool in pools:
        ranking = pool.ranking
        for holder, seat, holds in zip(ranking.holders, ranking.seats, ranking.holds.any(1), strict=True):
            assert not holds or (holder in pool and seats.device[seat] is holder.device), "a holder has left"
