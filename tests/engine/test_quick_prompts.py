"""Which prompts' rows go to devices as a reply's do."""

import pytest

from shoal.engine.rules import Rules
from shoal.wire.row_messages import Priority
from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask
from tests.promises.toys import Reply

QUICK = Rules().quick_prompt_tokens


def slow_fleet(**health):
    fleet = Fleet()
    fleet.health |= {"unit_s": 0.5} | health
    fleet.pass_time(0.2)
    return fleet


def priorities(fleet, reply):
    fleet.asked.clear()
    fleet.finish(reply)
    return {rows.priority for rows in fleet.asked}


def test_a_small_prompt_goes_as_a_reply_and_a_larger_one_or_batch_work_does_not():
    fleet = slow_fleet()
    assert priorities(fleet, ask(fleet, QUICK)) == {Priority.REPLY}
    assert priorities(fleet, ask(fleet, QUICK + 2)) == {Priority.PROMPT}
    line = Reply(list(range(20)), 1)
    line.is_batch = True
    assert priorities(fleet, fleet.start(line)) == {Priority.PROMPT}


@pytest.mark.parametrize("health", [{"unit_s": 0.05}, {"fullness": 0.95}])
def test_none_does_where_that_would_save_little_or_the_devices_are_full(health):
    fleet = slow_fleet(**health)
    assert priorities(fleet, ask(fleet, 20)) == {Priority.PROMPT}


def test_a_flood_of_small_prompts_takes_only_a_share_of_the_replies_lane():
    def quick_prompts(replies):
        fleet = slow_fleet()
        running = [ask(fleet, 2, max_tokens=900) for _ in range(replies)]
        fleet.run_until(lambda: all(reply.tokens for reply in running))
        fleet.rows_a_turn = 0
        fleet.run(0.5)
        fleet.asked.clear()
        flood = [ask(fleet, 10) for _ in range(12)]
        fleet.run(0.5)
        assert len(fleet.asked) == len(flood)
        return sum(rows.priority is Priority.REPLY for rows in fleet.asked)

    assert quick_prompts(0) == 1
    assert quick_prompts(30) == 2
