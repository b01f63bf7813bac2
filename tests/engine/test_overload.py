"""Past its limits an engine refuses early, keeps its pace, and recovers at once."""

from itertools import pairwise
from unittest.mock import Mock

import pytest

from shoal.engine.plan.deadlines import Deadlines, Outlook
from shoal.engine.rules import TICK_S, Rules
from shoal.wire.row_messages import Rows
from tests.engine.fleet import TURN_S, Fleet
from tests.engine.test_admission import LONG, ask, narrow_fleet, run_out
from tests.promises.toys import Reply


class FullUplinks(Fleet):
    """Sums are quick and go first. Checks get what those leave, in their order."""

    def __init__(self):
        super().__init__()
        self._free = 0.0

    def turn(self):
        self.now += TURN_S
        self._turns += 1
        self._free = min(self._free + 0.7, 2)
        sums = [bundle for bundle, owed in self.owed.items() if isinstance(owed, Rows)]
        checks = [bundle for bundle, owed in self.owed.items() if not isinstance(owed, Rows)]
        for bundle, cost in [(each, 0.1) for each in sums] + [(each, 1.0) for each in checks[:2]]:
            if self._free > 0 and bundle in self.owed:
                self._free -= cost
                self._answer(bundle, self.owed.pop(bundle))
        self._compute()
        if self._turns % round(TICK_S / TURN_S) == 0:
            self.tick()


class LateChecks(Fleet):
    """Each check takes three seconds, however few there are."""

    def __init__(self):
        self._due_at = {}
        super().__init__()

    def _answer(self, bundle, owed):
        if isinstance(owed, Rows) or self._due_at.setdefault(bundle, self.now + 3) <= self.now:
            super()._answer(bundle, owed)
        else:
            self.owed[bundle] = owed


class FarDevices(Fleet):
    """Each answer takes half a second, however many there are."""

    def __init__(self):
        self._due_at = {}
        super().__init__()
        self.health |= {"reply_s": 0.5, "unit_s": 0.5}

    def _answer(self, bundle, owed):
        if self._due_at.setdefault((bundle, isinstance(owed, Rows)), self.now + 0.5) <= self.now:
            super()._answer(bundle, owed)
        else:
            self.owed[bundle] = owed


def offer(fleet, per_s, seconds, timeout_s, make):
    """Each is stopped at its deadline, as by its front."""
    replies, stopped = [], 0
    for _ in range(round(per_s * seconds)):
        replies.append(make())
        replies[-1].ends_at = fleet.now + timeout_s
        fleet.run(1 / per_s)
        while replies[stopped].ends_at <= fleet.now:
            replies[stopped].stop_on(fleet.engine, fleet.now)
            stopped += 1
    return replies[:stopped]


def test_chats_are_refused_when_checks_are_the_limit_and_no_reply_stands_still():
    fleet, replies = FullUplinks(), []
    for _ in range(160):
        replies.append(ask(fleet, 1, max_tokens=900))
        fleet.run(0.25)
    assert sum(reply.failure == "busy" for reply in replies[-40:]) > 30
    begun = [reply for reply in replies if reply.heard_at]
    assert max(later - at for reply in begun for at, later in pairwise([*reply.heard_at, fleet.now])) < 10
    assert len(fleet.owed) < 1000


def test_checks_that_are_only_late_get_no_short_reply_refused():
    fleet = LateChecks()
    replies = offer(fleet, 10, 30, 20.0, lambda: ask(fleet, 2, 20.0, max_tokens=2))
    assert all(reply.done for reply in replies) and fleet.metric("refusals_total") == 0


@pytest.mark.parametrize("reported_per_s", [100.0, 10_000.0])
def test_round_trips_of_other_prompts_are_not_taken_for_load(reported_per_s):
    fleet = FarDevices()
    fleet.health["rows_per_s"] = reported_per_s
    alone_s = fleet.finish(ask(fleet, 60)).heard_at[-1]
    replies = offer(fleet, 2, 15, 1.3 * alone_s, lambda: ask(fleet, 60, 1.3 * alone_s))
    assert all(reply.done for reply in replies) and fleet.metric("refusals_total") == 0


@pytest.mark.parametrize(("max_tokens", "timeout_s"), [(500, 4.0), (4, 4.0), (1, 3.0)])
def test_deadlines_that_are_too_short_for_any_load_get_nobody_refused(max_tokens, timeout_s):
    fleet, ordinary = FarDevices(), []
    alone_s = fleet.finish(ask(fleet, 10, max_tokens=8)).heard_at[-1]

    def both():
        if fleet.rng.random() < 0.5:
            ordinary.append(ask(fleet, 10, 1.4 * alone_s, max_tokens=8))
        return ask(fleet, 2, timeout_s, max_tokens=max_tokens, account="bob")

    offer(fleet, 3, 30, timeout_s, both)
    assert fleet.metric("refusals_total") == 0
    fleet.finish(*ordinary)


@pytest.mark.parametrize("accounts", [1, 5])
def test_four_times_the_prompts_that_it_can_read_leave_it_its_rate_of_finished_ones(accounts):
    fleet = narrow_fleet()
    fleet.rows_a_turn, fleet.health["rows_per_s"] = 8, 500.0
    run_out(fleet, [ask(fleet, LONG) for _ in range(8)])
    best_per_s = 8 / fleet.now

    def prompt():
        return ask(fleet, LONG, 2.0, account=str(fleet.rng.randrange(accounts)))

    replies = offer(fleet, 6, 12, 2.0, prompt)[-36:]
    in_time = [reply for reply in replies if reply.done and reply.heard_at[-1] <= reply.ends_at]
    assert len(in_time) / 6 > 0.8 * best_per_s
    assert sum(reply.failure == "busy" for reply in replies) > 0.9 * (len(replies) - len(in_time))


def test_replies_are_not_let_in_until_all_miss_their_deadlines():
    fleet = Fleet()
    fleet.rows_a_turn = 4
    fleet.finish(ask(fleet, 1, max_tokens=40))
    replies = offer(fleet, 20, 24, 6.0, lambda: ask(fleet, 1, 6.0, max_tokens=40))[-160:]
    assert sum(reply.done for reply in replies) > 0.7 * sum(not reply.failure for reply in replies) > 15


def ends_in_time(replies):
    return sum(reply.done for reply in replies) / sum(not reply.failure for reply in replies)


def test_twice_the_replies_that_it_can_finish_are_refused_before_any_misses_its_deadline():
    fleet = Fleet()
    fleet.rows_a_turn = 4
    fleet.finish(ask(fleet, 1, max_tokens=40))
    replies = offer(fleet, 5, 18, 9.0, lambda: ask(fleet, 1, 9.0, max_tokens=40))
    assert ends_in_time(replies) > 0.9 and sum(reply.done for reply in replies) > 20


def test_short_deadlines_that_a_full_fleet_would_miss_get_no_longer_one_refused():
    fleet = Fleet()
    fleet.rows_a_turn = 4
    fleet.finish(ask(fleet, 1, max_tokens=40))
    for _ in range(20):
        ask(fleet, 1, max_tokens=900)
    fleet.run(3)
    assert [ask(fleet, 1, 2.0, max_tokens=20) for _ in range(8)][-1].failure == "busy"
    assert not ask(fleet, 1, 6.0, max_tokens=60).failure


def test_nor_are_prompts_that_would_queue_at_devices_which_seem_to_have_room():
    fleet = Fleet()
    fleet.rows_a_turn, fleet.health["rows_per_s"] = 8, 5000.0
    fleet.finish(ask(fleet, 60, max_tokens=5))
    replies = offer(fleet, 25, 25, 3.0, lambda: ask(fleet, 60, 3.0, max_tokens=5))[-250:]
    assert sum(reply.done for reply in replies) > 0.8 * sum(not reply.failure for reply in replies) > 30


def test_a_guess_at_its_length_refuses_no_reply_while_the_others_end_in_time():
    fleet = Fleet()
    fleet.rows_a_turn = 4
    fleet.finish(ask(fleet, 1, max_tokens=40))
    for _ in range(30):
        ask(fleet, 1, max_tokens=900)
    fleet.run(6)
    assert not ask(fleet, 1, 6.0, max_tokens=60).failure


def test_one_accounts_backlog_on_a_full_fleet_gets_only_its_own_chats_refused():
    fleet = Fleet()
    fleet.rows_a_turn = 2
    fleet.finish(ask(fleet, 1, max_tokens=50))
    for _ in range(600):
        ask(fleet, 1, max_tokens=12)
        fleet.run(0.03)
    for _ in range(300):
        ask(fleet, 1, float("inf"), max_tokens=12)
    fleet.run(10)
    assert ask(fleet, 1).failure == "busy"
    assert fleet.engine.load().room > 0
    fleet.finish(ask(fleet, 1, account="bob"))


def test_a_deadline_that_an_idle_fleet_would_miss_too_is_not_blamed_on_the_load():
    fleet = narrow_fleet()
    assert fleet.finish(ask(fleet, LONG, 0.01)).failure is None


@pytest.mark.parametrize("is_retried", [False, True])
def test_a_chat_that_others_have_passed_is_refused_at_its_turn_unless_a_retry_has_more_time(is_retried):
    fleet = narrow_fleet()
    first = [ask(fleet, LONG) for _ in range(3)]
    late = ask(fleet, LONG, 3.0)
    others = [ask(fleet, LONG, account=str(number)) for number in range(12)]
    assert late.waits_s and not late.failure
    if is_retried:
        fleet.start(Reply(late.prompt, 1))
    run_out(fleet, first + others)
    fleet.run(1)
    assert (late.done, late.failure) == ((True, None) if is_retried else (False, "busy"))
    assert fleet.metric("work_tokens_total") == (15 + is_retried) * LONG


def test_a_slow_spell_is_forgotten_though_no_later_request_has_a_reply_to_time():
    fleet = Fleet()
    fleet.finish(ask(fleet, 1, max_tokens=40))
    replies = [ask(fleet, 1, max_tokens=25) for _ in range(4)]
    while not all(reply.done for reply in replies):
        fleet.pass_time(0.2)
        fleet.turn()
    assert fleet.metric("stride_seconds") > 0.5
    fleet.run(10)
    fleet.rows_a_turn, replies = 4, []
    for _ in range(1500):
        replies = [reply for reply in replies if not (reply.done or reply.failure)]
        replies += [ask(fleet, 9) for _ in range(32 - len(replies))]
        fleet.turn()
        assert fleet.engine.load().room > 32
    assert fleet.metric("refusals_total") == 0


@pytest.mark.parametrize("rest_s", [0, 10])
def test_an_outage_does_not_count_as_a_slow_pace_of_reading(rest_s):
    fleet = narrow_fleet()
    fleet.silent = {0}
    waiting = ask(fleet, LONG)
    fleet.turn()

    fleet.run(30)
    fleet.silent = set()
    fleet.owed |= {rows.bundle: rows for rows in fleet.asked}
    fleet.finish(waiting)
    fleet.run(rest_s)
    burst = [ask(fleet, LONG, 30.0) for _ in range(15)]
    assert not any(reply.failure for reply in burst)
    run_out(fleet, burst)


@pytest.mark.parametrize("is_full", [False, True])
def test_a_margin_from_a_slow_spell_does_not_last_by_its_own_refusals(is_full):
    """Half of the chats would lose under a tenth of their time, and the others 0.4 of it."""
    deadlines, refused = Deadlines(Rules()), []
    deadlines._wasted_s, deadlines._caution = 100.0, Rules().most_caution
    for number in range(200):
        now, delay_s = number / 20, (4.0, 0.5)[number % 2]
        chat = Mock(came_at=now, ends_at=now + 10, waiting_for="", sampled_all=True, most_tokens=1)
        chat.request.max_tokens = chat.token_buffer.checked = chat.token_buffer.sampled = 1
        outlook = Outlook(0.0, delay_s, 0.0, 0.0, 0.0)
        deadlines.on_new(chat, outlook, is_full, now)
        refused.append(deadlines.excess_s(chat, outlook, Rules().booked_slack, now) > 0)
        deadlines.on_refused() if refused[-1] else deadlines.on_end(chat, 0.0, 0.0, now + delay_s)
        deadlines.review(0, number + 1, 0.05)
    assert refused[0] and refused[2] and not any(refused[100:])
