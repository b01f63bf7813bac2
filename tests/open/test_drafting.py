import pytest

from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.rules import Rules


@pytest.mark.xfail(reason="The share follows the load that it causes, with no damping", raises=AssertionError)
def test_the_share_of_split_chains_settles_where_splitting_adds_much_load():
    drafting, shares = Drafting(Rules(), None, []), []
    for _ in range(32):
        drafting.review(Conditions(6.0, 1.0, 1.0, 0.0, 0.0, 0.55 * (1 + 0.7 * drafting.split_share)))
        shares.append(drafting.split_share)
    assert max(shares[-4:]) - min(shares[-4:]) < 0.05
