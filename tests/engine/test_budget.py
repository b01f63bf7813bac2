"""Who gets the capacity that dispatchers say is spare."""

import math

import pytest

from shoal.engine.chat import Kind
from shoal.engine.plan.budget import Budget, Usage
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load
from tests.engine.fleet import Fleet, Pair
from tests.engine.test_admission import ask

LAYERS, ROW_S, REVIEW_S, CAPACITY = 10, 0.01, 0.2, 10_000
RULES, ALL = Rules(), math.inf
BURST = RULES.long_ceilings[1]


class Engines:
    """Their budgets, before a fleet that carries `true_share` of what it reports. Work is a share of that."""

    def __init__(self, replies=0.2, count=1, true_share=1.0, slowing=0.0):
        self._slowing, self._bundles_s = slowing, 0.0
        self.budgets = [Budget(RULES) for _ in range(count)]
        self.replies, self.capacity = replies, true_share * CAPACITY
        self.fleet = FleetUnits(LAYERS, 3 * ROW_S, ROW_S, CAPACITY)
        self.chats = 1  # At each engine, while there are replies.
        self.wait_s = math.inf  # Of a prompt that comes to an engine which holds any.
        self.loads, self._now, self._bundles = [], 0.0, 0
        self.run(2)

    def run(self, seconds, short=0.0, long=0.0, batch=0.0, asking=slice(None)):
        """Each engine that is `asking` wants so much of each kind. Returns what they got at last."""
        for _ in range(round(seconds / REVIEW_S)):
            self._now += REVIEW_S
            got = [
                self._spend(budget, (short, long, batch) if budget in self.budgets[asking] else (0, 0, 0))
                for budget in self.budgets
            ]
            self._review(self.replies + sum(map(sum, got)))
        return got

    def _spend(self, budget, wanted):
        got = [min(wanted[kind], budget.allowances[kind].tokens_per_s / self.capacity) for kind in Kind]
        for kind in Kind:
            budget.allowances[kind].spend(got[kind] * self.capacity * REVIEW_S, self._now)
        if tuple(got[:2]) == wanted[:2]:
            budget.on_free()
        return got

    def _review(self, work):
        fleet, count, chats = self.fleet, len(self.budgets), self.chats * (self.replies > 0)
        fullness = fleet.fullness + (min(min(work, 1) * self.capacity / CAPACITY, 1) - fleet.fullness) / 3
        self.fleet = fleet._replace(
            fullness=fullness, backlog_s=max(fleet.backlog_s + (work - 1) * REVIEW_S, 0)
        )
        self.loads.append(work)
        bundles = round(self.replies * self.capacity * REVIEW_S * LAYERS / count)
        self._bundles += bundles
        self._bundles_s += bundles * ROW_S * (1 + self._slowing * (work - self.replies))
        for budget in self.budgets:
            budget.engines = count
            others = [
                Load(chats, 1, [], wait_s=self.wait_s, is_holding=each.is_holding)
                for each in self.budgets
                if each is not budget
            ]
            budget.review(
                self.fleet,
                Usage(chats, chats, self._bundles, self._bundles_s, LAYERS * ROW_S, wait_s=self.wait_s),
                others,
                REVIEW_S,
            )


@pytest.mark.parametrize("count", [1, 8])
def test_a_burst_leaves_the_fleet_some_room_and_a_lasting_queue_fills_it(count):
    engines = Engines(count=count)
    engines.run(4, long=ALL)
    assert 0.6 < engines.loads[-1] <= max(engines.loads) < BURST
    engines.run(40, long=ALL)
    assert sum(engines.loads[-50:]) / 50 > 0.97 and engines.fleet.load < 1.2


@pytest.mark.parametrize("count", [1, 8])
def test_a_short_queue_leaves_the_fleet_that_room_however_long_it_lasts(count):
    engines = Engines(count=count)
    engines.wait_s = 2.0
    engines.run(60, long=ALL)
    assert 0.6 < engines.loads[-1] <= max(engines.loads) < BURST


def test_where_no_reply_runs_a_prompt_has_the_whole_fleet_at_once():
    engines = Engines(replies=0, count=8)
    engines.run(0.6, long=ALL, asking=slice(1))
    assert engines.loads[-1] > 0.95


@pytest.mark.parametrize("true_share", [0.25, 0.7, 1.5])
def test_prompts_fill_the_fleet_without_flooding_it_though_it_misjudges_its_capacity(true_share):
    engines = Engines(true_share=true_share)
    for _ in range(60):
        engines.run(1, long=ALL)
        assert engines.fleet.backlog_s < 1.2
    assert sum(engines.loads[-100:]) / 100 > 0.9


def test_where_no_gauge_shows_what_prompts_cost_they_start_gently_and_heed_the_replies():
    engines = Engines(replies=0.005, slowing=10)
    engines.run(5, long=ALL)
    assert engines.loads[-1] > 0.07 and max(engines.loads) < 0.15


def test_a_sudden_crowds_long_prompts_wait_for_the_readers_sake_but_not_for_ever():
    def slowdown_and_work(chats_by_second):
        engines = Engines(slowing=1.0)
        engines.chats = 20
        engines.run(20)
        for engines.chats in chats_by_second:
            engines.run(1, long=ALL)
        slowdown = engines.budgets[0].slowdown
        engines.run(60, long=ALL)
        return slowdown, sum(engines.loads[-50:]) / 50

    sudden, sudden_work = slowdown_and_work([60] * 5)
    gradual, _ = slowdown_and_work([24, 28, 32, 36, 40])
    assert sudden < 1.35 and gradual > 1.5 and sudden_work > 0.95


@pytest.mark.parametrize("replies", [0, 0.2])
def test_a_crowd_that_finds_hardly_anybody_reading_is_not_held(replies):
    def work(chats):
        engines = Engines(replies, slowing=1.0)
        engines.chats, engines.replies = chats, 0.2
        engines.run(5, long=ALL)
        return engines.loads[-1]

    assert work(60) == pytest.approx(work(1))


def test_prompts_are_not_blamed_for_long_where_frames_queue_whatever_they_do():
    engines = Engines(replies=0.1)
    engines.fleet = engines.fleet._replace(queue_s=ROW_S)
    assert engines.run(3, long=ALL)[0][Kind.LONG] == pytest.approx(0.05)
    assert engines.run(20, long=ALL)[0][Kind.LONG] == pytest.approx(0.3)


def test_short_prompts_push_out_long_ones_but_never_starve_them():
    engines = Engines()
    engines.run(30, long=ALL)
    [(short, long, _)] = engines.run(20, short=0.5, long=ALL)
    assert (short, long) == pytest.approx((0.5, 0.3), abs=0.05)
    [(short, long, _)] = engines.run(20, short=ALL, long=ALL)
    assert long == pytest.approx(RULES.long_share * short, rel=0.2)


def test_prompts_keep_up_with_replies_however_full_the_fleet_is():
    [(short, long, batch)] = Engines(replies=1.0).run(20, ALL, ALL, ALL)
    assert (short, long, batch) == pytest.approx((2, 0.5, 0.02))


def test_drafts_go_before_prompts_give_way_to_replies_and_then_return():
    (budget,) = (engines := Engines()).budgets
    engines.run(28, long=ALL)
    assert budget.drafts_a_pass >= 2 and engines.fleet.load > 0.98
    engines.run(25, short=ALL, long=ALL)
    assert budget.drafts_a_pass >= 2 and engines.fleet.load > 1.5
    engines.replies = 1.0
    engines.run(25)
    assert budget.drafts_a_pass == 0
    engines.replies = 0.2
    engines.run(10)
    assert budget.drafts_a_pass == RULES.most_drafts


def test_batch_work_stays_low_beside_chats_yields_to_prompts_and_fills_an_idle_fleet():
    engines = Engines()
    engines.run(10, batch=ALL)
    assert 0.4 < max(engines.loads) < RULES.batch_ceiling + 0.01
    assert engines.run(5, long=ALL, batch=ALL)[0][Kind.BATCH] < 0.01
    engines.replies = 0
    assert engines.run(10, batch=ALL)[0][Kind.BATCH] > 0.9


def test_an_engine_takes_the_shares_of_those_whose_prompts_do_not_wait_and_gives_them_back():
    engines = Engines(count=4)
    assert engines.run(30, long=ALL, asking=slice(1))[0][Kind.LONG] > 0.7
    assert [long for _, long, _ in engines.run(35, long=ALL)] == pytest.approx([0.2] * 4, abs=0.04)


@pytest.mark.parametrize(
    ("trouble", "is_full"),
    [
        ({"busy": 1.0}, False),
        ({"queue_s": ROW_S / 6}, False),
        ({"queue_s": ROW_S / 6, "busy": 1.0}, True),
        ({"queue_s": ROW_S}, True),
    ],
)
def test_a_dispatcher_is_full_when_frames_queue_for_it_and_not_when_its_core_is_busy(trouble, is_full):
    engines = Engines()
    engines.fleet = engines.fleet._replace(**trouble)
    assert (engines.run(4, long=ALL)[0][Kind.LONG] < 0.15) == is_full


def test_engines_hear_each_others_loads():
    pair = Pair()
    pair.deliver()
    reply = ask(pair.successor, 1, max_tokens=200)
    pair.successor.run_until(lambda: reply.tokens)
    pair.successor.pass_time(0.1)
    pair.deliver()
    assert (
        [load.of_idle for load in pair.fleet.engine._others.values()]
        == [pair.successor.metric("reply_slowdown")]
        != [0]
    )


def test_a_long_prompt_reaches_the_first_layer_at_an_even_pace():
    fleet = Fleet()
    fleet.rows_a_turn = 0
    ask(fleet, 1000)
    fleet.run(0.05)
    assert 0 < len(fleet.asked) * Rules().chunk_tokens <= 0.05 * RULES.long_ceilings[-1] * CAPACITY + 100


def test_beside_a_reply_a_long_prompt_starts_at_no_more_than_a_bursts_share():
    fleet = Fleet()
    reply = ask(fleet, 1, max_tokens=500)
    fleet.run(2)
    assert reply.tokens and not reply.done
    fleet.rows_a_turn = 0
    ask(fleet, 1000)
    fleet.run(0.1)
    passes = sum(rows.prompt_tokens == 1000 for rows in fleet.asked)
    assert 0 < passes * Rules().chunk_tokens <= 0.1 * BURST * CAPACITY + 100


def test_a_short_prompt_starts_though_a_long_one_fills_the_window():
    fleet = Fleet()
    fleet.rows_a_turn, fleet.health["backlog_s"] = 0, 5.0
    ask(fleet, 1000)
    fleet.run(2)
    assert ask(fleet, 20).cached_tokens == 0


def test_prompts_keep_their_pace_though_their_last_checks_are_slow():
    engines = Engines()
    engines.run(10, long=ALL)
    allowance, fleet = engines.budgets[0].allowances[Kind.LONG], engines.fleet
    settling_s = LAYERS * RULES.flight_units * fleet.unit_s + 0.6
    assert allowance.opens_at(allowance.tokens_per_s * settling_s) < math.inf


@pytest.mark.parametrize("sharers", [1, 2])
def test_batch_work_has_its_share_of_all_replies_at_an_engine_that_has_none(sharers):
    budget, full = Budget(RULES), FleetUnits(LAYERS, 3 * ROW_S, ROW_S, CAPACITY, fullness=1.0)
    others = [Load(50, 1, [], replies_per_s=500.0, batch_chats=count) for count in (0, sharers - 1)]
    budget.review(full, Usage(), others, 1.0)
    assert budget.owed_batch_tokens == pytest.approx(1000 * RULES.batch_of_replies / sharers)
