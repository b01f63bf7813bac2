"""Prompts in a deep model: one slow layer must not stop them, and they must not come in waves."""

from shoal.engine.chat import Kind
from shoal.engine.plan.budget import Budget, Usage
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import Rules
from shoal.wire.row_messages import CellHealth

CAPACITY, REVIEW_S = 20_000, 0.2


def allowed(backlogs_s, seconds=30.0):
    """The share of the fleet that long prompts get, if they take all that they may beside a few replies."""
    layers = len(backlogs_s)
    cells = [CellHealth(at, 1, 0.01, 0.04, CAPACITY, each, 0.3) for at, each in enumerate(backlogs_s)]
    fleet, budget = FleetUnits.read([[cell] for cell in cells]), Budget(Rules())
    long = budget.allowances[Kind.LONG]
    for review in range(round(seconds / REVIEW_S)):
        long.spend(long.tokens_per_s * REVIEW_S, review * REVIEW_S)
        bundles = 100 * layers * review
        budget.review(fleet, Usage(8, 8, bundles, 0.01 * bundles, 0.01 * layers, wait_s=60.0), [], REVIEW_S)
    return long.tokens_per_s / CAPACITY


def test_one_layer_that_is_a_second_or_two_behind_does_not_stop_prompts():
    assert allowed([1.5] + [0.0] * 59) > 0.8 * allowed([0.0] * 60) > 0.3


def test_they_fall_to_their_floor_if_many_layers_are_behind_or_one_is_far_behind():
    assert allowed([1.5] * 20 + [0.0] * 40) < 0.02
    assert allowed([8.0] + [0.0] * 59) < 0.02


def test_they_grow_more_slowly_where_they_take_longer_to_reach_the_last_layer():
    assert allowed([0.0] * 60, 3.0) < allowed([0.0] * 10, 3.0) / 3
