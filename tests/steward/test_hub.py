"""A coordinator's roles hear which slices lack a holder from whoever leads now."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.cluster.state import Follow, Uncovered
from shoal.config.settings import Address
from shoal.steward import hub
from shoal.steward.planner import FIRST_STATE


class Steward:
    """That of `a`, with a role and a peer that follow it."""

    def __init__(self, monkeypatch):
        self.addresses = {name: Address(name, 1) for name in "abc"}
        self.hear, self.told = {}, {"view": [], "state": []}
        monkeypatch.setattr(hub, "StewardLink", self._dial)
        settings = SimpleNamespace(name="a", store_members=self.addresses)
        self.hub = hub.Hub(SimpleNamespace(settings=settings, stewards_security=None), None, None, None)
        for audience, told in self.told.items():
            self.hub._receive(type("Link", (), {"send": staticmethod(told.append)})(), Follow(audience))

    def follow(self, leader):
        self.hub.dial_peers(
            replace(FIRST_STATE, map=replace(FIRST_STATE.map, leader=leader), addresses=self.addresses)
        )

    def _dial(self, host, port, security, follow, hear):
        self.hear[host] = hear
        return object()


@pytest.mark.parametrize("names", [[], ["another"]])
def test_a_deposed_leader_passes_on_what_the_new_one_said_before_it_was_known_to_lead(monkeypatch, names):
    steward = Steward(monkeypatch)
    steward.follow("a")
    steward.hub.announce_uncovered(["a slice"])
    steward.hear["b"](Uncovered(names))
    steward.hear["c"](Uncovered(["stale"]))
    steward.follow("b")
    assert steward.told["view"] == [Uncovered(["a slice"]), Uncovered(names)]


def test_a_second_term_says_its_list_anew(monkeypatch):
    steward = Steward(monkeypatch)
    steward.hub.announce_uncovered(["a slice"])
    steward.follow("b")
    steward.follow("a")
    steward.hub.announce_uncovered(["a slice"])
    assert [news.names for news in steward.told["state"]] == [["a slice"], [], ["a slice"]]
