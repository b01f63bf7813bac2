"""How much of the fleet prompts get, by what replies lose to them."""

import pytest

from shoal.engine.plan.window import PromptWindow, Replies
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load
from tests.engine.fleet import Fleet, Pair
from tests.engine.test_door import ask

LAYERS, CALM_S, REVIEW_S, CAPACITY = 10, 0.01, 0.2, 10_000


class Crowd:
    """Replies whose time at a layer is `slowdown` of the prompts' share, times the calm one."""

    def __init__(self, usual=1):
        self.window, self._totals, self._queue = PromptWindow(Rules()), Replies(), 1e6
        self.run(5, lambda share: usual, has_prompts=False)

    @property
    def tokens(self):
        return self.window.allowances[True].tokens

    def run(self, seconds, slowdown, has_prompts=True, backlog_s=0.0, others=(), left=0.99, idle_s=CALM_S):
        """`left` is what remains of the queue after each review."""
        gauge, slowdowns = FleetUnits(LAYERS, 2 * CALM_S, CALM_S, CAPACITY, backlog_s), []
        for _ in range(round(seconds / REVIEW_S)):
            slowdowns.append(slowdown(self.window.share))
            layers_s = self._totals.layers_s + 200 * CALM_S * slowdowns[-1]
            self._totals = Replies(self._totals.jobs + 200, layers_s, LAYERS * idle_s)
            self._queue *= left
            if not has_prompts:
                self.window.on_free()
            self.window.review(gauge, self._totals, has_prompts * round(self._queue), others, REVIEW_S)
        return slowdowns


@pytest.mark.parametrize("true_share", [0.2, 0.7, 1.5])
def test_prompts_get_what_slows_replies_by_a_quarter_whatever_capacity_is_reported(true_share):
    slowdowns = Crowd().run(20, lambda share: 1 + (share / true_share) ** 2)
    assert min(slowdowns[50:]) > 1.15 and max(slowdowns[50:]) < 1.45


def test_a_burst_starts_gently_though_the_fleet_reports_twenty_times_its_capacity():
    assert max(Crowd().run(10, lambda share: 1 + 20 * share)) < 3


def test_prompts_are_not_blamed_for_a_fleet_that_has_become_slower():
    crowd = Crowd()
    crowd.run(3, lambda share: 2)
    assert crowd.window.share < 0.1
    crowd.run(30, lambda share: 2, left=1, idle_s=2 * CALM_S)
    assert crowd.window.share > 1


def test_nor_are_prompts_whose_queue_drains_meanwhile():
    crowd = Crowd()
    crowd.run(33, lambda share: 2)
    assert crowd.window.share > 1


def test_a_burst_that_drains_never_slows_replies_by_more_than_a_quarter():
    assert max(Crowd().run(60, lambda share: 1 + share)[50:]) < 1.3


@pytest.mark.parametrize(("cost", "share"), [(0.6, Rules().most_share), (2, 0.5)])
def test_a_queue_that_lasts_gets_the_fleet_until_replies_take_twice_their_idle_time(cost, share):
    crowd = Crowd()
    assert max(crowd.run(90, lambda share: 1 + cost * share, left=1)) < 2.1
    assert crowd.window.share == pytest.approx(share, rel=0.1)


def test_an_engine_without_a_queue_hears_that_anothers_lasts():
    crowd, other = Crowd(), Load(1, 1, [], waiting=9, backlog_tokens=9000, is_holding=True)
    crowd.run(40, lambda share: 1.5, has_prompts=False, others=[other])
    assert crowd.window.slowdown < 1.1


def test_short_prompts_keep_up_with_replies_however_slow_those_are():
    crowd = Crowd()
    crowd.run(10, lambda share: 3)
    replies_per_s = 200 / LAYERS / REVIEW_S
    assert [allowance.tokens_per_s / replies_per_s for allowance in crowd.window.allowances] == pytest.approx(
        [2, 0.5]
    )


def test_an_engine_whose_share_fell_behind_the_others_catches_up():
    crowd = Crowd()
    crowd.run(3, lambda share: 2)
    crowd.run(5, lambda share: Rules().most_slowdown, others=[Load(1, 1, [], is_holding=True, share=0.5)] * 3)
    assert crowd.window.share > 0.3


@pytest.mark.parametrize("trouble", [{"backlog_s": 1.0}, {"others": [Load(1, 1, [], slowdown=2.0)]}])
def test_a_backlog_or_another_engines_slow_replies_shrink_the_window(trouble):
    crowd = Crowd()
    crowd.run(2, lambda share: 1)
    calm_tokens = crowd.tokens
    crowd.run(1, lambda share: 1, **trouble)
    assert crowd.tokens < calm_tokens / 10


def test_one_unlucky_engine_among_many_does_not():
    crowd = Crowd()
    crowd.run(5, lambda share: 1, others=[Load(1, 1, [], slowdown=each) for each in [2.0] + [1.0] * 20])
    assert crowd.window.share > 1


def test_an_engine_takes_the_shares_of_those_whose_prompts_do_not_wait():
    def tokens(is_holding):
        crowd = Crowd()
        crowd.window.engines = 4
        crowd.run(1, lambda share: 1, others=[Load(1, 1, [], is_holding=is_holding)] * 3)
        return crowd.tokens

    assert tokens(False) == pytest.approx(4 * tokens(True))


def test_engines_hear_each_others_loads():
    pair = Pair()
    pair.deliver()
    pair.heir.finish(ask(pair.heir, 1, max_tokens=20))
    pair.heir.pass_time(0.1)
    pair.deliver()
    assert [load.slowdown for load in pair.fleet.engine._others.values()] == [
        pair.heir.metric("reply_slowdown")
    ]


def test_a_long_prompt_reaches_the_first_layer_at_an_even_pace():
    fleet = Fleet()
    fleet.rows_a_turn = 0
    ask(fleet, 1000)
    fleet.run(0.05)
    assert 0 < len(fleet.asked) * Rules().pass_tokens <= 0.05 * CAPACITY + 100


def test_beside_a_reply_a_long_prompt_starts_at_no_more_than_the_usual_share():
    fleet = Fleet()
    reply = ask(fleet, 1, max_tokens=500)
    fleet.run(2)
    assert reply.tokens and not reply.done
    fleet.rows_a_turn = 0
    ask(fleet, 1000)
    fleet.run(0.1)
    passes = sum(rows.prompt_tokens == 1000 for rows in fleet.asked)
    assert 0 < passes * Rules().pass_tokens <= 0.1 * Rules().usual_share * CAPACITY + 100


def test_strides_that_are_slow_whatever_prompts_do_leave_them_the_fleet():
    crowd = Crowd(usual=30)
    crowd.run(10, lambda share: 30)
    assert crowd.window.share > 1


def test_a_short_prompt_starts_though_a_long_one_fills_the_window():
    fleet = Fleet()
    fleet.rows_a_turn, fleet.health["backlog_s"] = 0, 5.0
    ask(fleet, 1000)
    fleet.run(2)
    assert ask(fleet, 20).cached_tokens == 0
