"""The leader deletes the record of a coordinator that is gone, which may then come back."""

from types import SimpleNamespace

from shoal.steward.membership import LIVE_S, Membership

AWAY_S = 30.0
RECORD = SimpleNamespace(ready=["v"], reaches=(), unfit=[])


def test_the_first_record_of_one_that_is_back_is_not_deleted_before_it_can_change():
    roster = Membership(["c1"], AWAY_S)
    roster.observe({"c1": (1, RECORD)}, "v", AWAY_S + LIVE_S)
    roster.observe({"c1": (1, RECORD)}, "v", AWAY_S)
    assert roster.gone == ["c1"]
    roster.observe({}, "v", 1.0)
    roster.observe({"c1": (2, RECORD)}, "v", 0.5)
    assert (roster.gone, roster.live, roster.mapped) == ([], [], [])
    roster.observe({"c1": (3, RECORD)}, "v", 0.5)
    assert roster.mapped == roster.live == ["c1"]
