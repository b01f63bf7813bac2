"""Drafts give way to replies that fill the fleet, and not to one slow layer or to others' prompts."""

import pytest
from msgspec.structs import replace

from shoal.engine.plan.budget import Budget, Usage
from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Load
from shoal.wire.row_messages import CellHealth

LAYERS, RULES = 60, Rules()


def drafts_a_pass(slow_layers=0, trouble=None, fullness=0.3, others=(), lull_s=0.0):
    healths = [{"fullness": fullness} | (trouble if at < slow_layers else {}) for at in range(LAYERS)]
    fleet = FleetUnits.read([[CellHealth(at, 1, 0.01, 0.03, 20_000, **healths[at])] for at in range(LAYERS)])
    budget = Budget(RULES)
    for review in range(200 + round(lull_s / 0.2)):
        if review == 200:
            others = [replace(other, spent_per_s=0.0) for other in others]
        budget.review(fleet, Usage(80, 80, 400 * review, 20.0 * review, 1.0), others, 0.2)
    return budget.drafts_a_pass


@pytest.mark.parametrize("trouble", [{"backlog_s": 4.0}, {"queue_s": 1.0}])
def test_a_few_jammed_layers_take_no_drafts_away(trouble):
    assert drafts_a_pass(3, trouble) == RULES.most_drafts
    assert drafts_a_pass(40, trouble) == 0


def beside_prompts(spent_per_s, lull_s=0.0):
    others = [Load(80, 1, [], replies_per_s=90, spent_per_s=spent_per_s)] * 59
    return drafts_a_pass(fullness=1.0, others=others, lull_s=lull_s)


def test_an_engine_without_prompts_keeps_its_drafts_while_the_others_prompts_fill_the_fleet():
    assert beside_prompts(250) == RULES.most_drafts and beside_prompts(0) == 0


def test_a_lull_in_prompts_does_not_blame_their_load_on_replies_at_once():
    assert beside_prompts(250, lull_s=5) > 4 and beside_prompts(250, lull_s=40) == 0


@pytest.mark.parametrize(("replies_share", "bar"), [(1.0, 0.9), (0.3, RULES.loaded_bar)])
def test_slow_passes_are_blamed_on_drafts_only_as_far_as_the_rows_are_replies(replies_share, bar):
    drafting = Drafting(RULES, None, range(80))
    drafting.review(Conditions(6.0, 10.0, 1.0, 0.0, 0.0, 0.0, 0.5, replies_share))
    assert drafting.bar == pytest.approx(bar)
