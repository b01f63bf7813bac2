"""Replies travel in company only where that saves reading weights, and none is held up for long."""

import pytest

from shoal.wire.row_messages import Rows
from tests.engine.drafters import Oracle
from tests.engine.fleet import Fleet
from tests.promises.toys import Reply

NEXT_DOOR_S, FAR_S = 0.0002, 0.02


def busy_fleet(reply_s, seed=0, **options):
    fleet = Fleet(seed, **options)
    fleet.health["reply_s"], fleet.busy = reply_s, 0.3
    replies = [fleet.start(Reply([number + 1], 120, number)) for number in range(12)]
    fleet.run(2)
    return fleet, replies


def jobs_sent_together(fleet, turns):
    """For one layer, in one turn."""
    sizes = []
    for _ in range(turns):
        fleet.asked.clear()
        fleet.turn()
        cells = [rows.cell for rows in fleet.asked]
        sizes += [cells.count(cell) for cell in cells]
    return sum(sizes) / len(sizes)


def test_rows_stay_together_only_with_devices_next_door():
    near, far = (jobs_sent_together(busy_fleet(reply_s)[0], 300) for reply_s in (NEXT_DOOR_S, FAR_S))
    assert near > 1.2 * far


@pytest.mark.parametrize("seed", range(4))
def test_company_changes_no_bit_with_lies_drafts_and_chats_that_leave(seed):
    oracle = Oracle(0.7, seed=seed)
    fleet, replies = busy_fleet(NEXT_DOOR_S, seed, lies=0.03, drafter=oracle)
    oracle.defer = fleet.deferred.append
    for reply in replies[::3]:
        reply.stop_on(fleet.engine, fleet.now)
        fleet.run(0.07)
    fleet.finish(*replies[1::3], *replies[2::3])


def test_a_pass_that_is_never_answered_holds_up_only_its_own_chat():
    fleet, replies = busy_fleet(NEXT_DOOR_S)
    fleet.run_until(lambda: any(isinstance(owed, Rows) for owed in fleet.owed.values()))
    del fleet.owed[next(job for job, owed in fleet.owed.items() if isinstance(owed, Rows))]
    fleet.run_until(lambda: sum(reply.done for reply in replies) == len(replies) - 1)
    assert fleet.now < 30
