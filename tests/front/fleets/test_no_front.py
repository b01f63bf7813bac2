"""A fleet can be live through a coordinator that has no front, such as a small member of the store."""

from shoal.cluster.fleets import Entrance, Fleet, does_chores
from shoal.front.fleets.choice import Home, keeper_of

FLEETS = [
    Fleet(name, model="m", versions=("v",), serving="v", entrances=(Entrance(name, "", "", ""),) * fronts)
    for name, fronts in [("main", 0), ("eu", 1), ("us", 1)]
]


def test_the_first_fleet_with_a_front_does_the_chores():
    assert [each.name for each in FLEETS if does_chores(each.name, FLEETS)] == ["eu"]
    assert does_chores("main", FLEETS[:1])


def test_its_jobs_go_to_a_fleet_with_a_front():
    assert [keeper_of(Home("main", "m"), version, FLEETS).name for version in ("", "v")] == ["eu", "eu"]
