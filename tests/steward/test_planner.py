"""Membership and rollout, in virtual time."""

from pathlib import Path

import pytest

from shoal.cluster.state import CoordinatorRecord
from shoal.config.settings import Address, Settings
from shoal.steward.planner import FIRST_STATE, Planner, as_dialled
from shoal.steward.rollout import Rollout
from shoal.wire.cluster_map import Coordinator, Process

NAMES = ("a", "b", "c")
ROUND_S = 0.5


class World:
    def __init__(self):
        self.state, self.wanted, self.epoch = FIRST_STATE, "v1", 0
        self.ready = {name: ["v1"] for name in NAMES}
        self.beating, self.carried, self.running = set(NAMES), set(), []
        self.beats, self.said, self.fronts = {}, {}, set(NAMES)
        self.elect()

    def elect(self):
        self.epoch += 1
        members = {name: Address(name) for name in NAMES}
        settings = Settings(name="a", dir=Path(), secret_file=Path(), store_members=members)
        self.planner = Planner(settings, self.epoch, self.state, lambda _: 6, self.carried.__contains__)

    def run(self, seconds):
        for _ in range(round(seconds / ROUND_S)):
            for name in self.beating:
                dispatcher = Process(f"{name}/d", name, name, 1)
                member = CoordinatorRecord(
                    Coordinator(name, "url" if name in self.fronts else "", ""),
                    Address(name),
                    "",
                    [],
                    [dispatcher],
                    1,
                    self.ready[name],
                    self.running,
                    **self.said.get(name, {}),
                )
                self.beats[name] = self.beats.get(name, (0,))[0] + 1, member
            self.state = self.planner.step(self.state, self.beats, self.wanted, ROUND_S)
        return self.state.map

    def primaries(self):
        return sorted(cell.dispatchers[0][0] for cell in self.state.map.cells)


def settled():
    world = World()
    world.run(30)
    return world


def test_founders_that_start_a_little_apart_get_an_even_layout_at_once():
    world = World()
    world.beating = {"a"}
    assert world.run(2).cells == []
    world.beating = set(NAMES)
    world.run(1)
    assert world.primaries() == list("aabbcc")


def test_a_quiet_cluster_writes_nothing_and_a_new_leader_moves_nothing():
    world = settled()
    before = world.state.map
    assert world.run(60) == before
    world.elect()
    after = world.run(60)
    assert (after.epoch, after.serial, after.cells) == (2, before.serial + 1, before.cells)


def test_a_coordinator_leaves_only_after_staying_away_and_gets_its_share_back():
    world = settled()
    before = world.state.map
    world.beating.remove("c")
    assert world.run(29) == before
    world.run(30)
    assert (world.state.members, world.primaries()) == (["a", "b"], list("aaabbb"))
    world.beating.add("c")
    world.run(60)
    assert world.primaries() == list("aabbcc")


def test_an_old_record_admits_nobody_under_a_new_leader():
    world = settled()
    world.beating.remove("c")
    world.run(31)
    world.elect()
    world.run(5)
    assert world.state.members == ["a", "b"]


def test_a_newcomer_joins_once_it_has_the_model():
    world = settled()
    world.ready["d"] = []
    world.beating.add("d")
    world.run(60)
    assert "d" in world.state.addresses and "d" not in world.state.members
    world.ready["d"] = ["v1"]
    world.run(1)
    assert "d" in world.state.members


def test_a_version_is_copied_then_carried_then_served_and_the_old_one_drains():
    world = settled()
    world.wanted, world.running = "v2", ["v1"]
    world.ready |= {"a": ["v1", "v2"], "b": ["v1", "v2"]}
    assert world.run(20).versions == ["v1"]

    world.beating.remove("c")  # A dead coordinator does not hold it up.
    assert (world.run(5).versions, world.state.map.serving) == (["v1", "v2"], "v1")
    world.elect()
    world.carried.add("v2")
    assert (world.run(60).versions, world.state.map.serving) == (["v1", "v2"], "v2")

    world.running = []
    assert world.run(10).versions == ["v2"]


def test_a_version_that_is_replaced_while_filling_never_serves():
    world = settled()
    world.wanted, world.ready = "v2", {name: ["v1", "v2"] for name in NAMES}
    assert world.run(5).versions == ["v1", "v2"]
    world.wanted = "v1"
    world.carried.add("v2")
    assert (world.run(10).versions, world.state.map.serving) == (["v1"], "v1")


def test_a_version_is_closed_to_retries_before_it_retires():
    """The leader hears of a retry's chat only some rounds after a front has let it in."""
    world = settled()
    world.wanted, world.ready = "v2", {name: ["v1", "v2"] for name in NAMES}
    world.carried.add("v2")
    world.running = ["v1"]
    assert world.run(5).serving == "v2"
    world.running = []
    assert world.run(7.5).closing == ()
    assert world.run(0.5).closing == world.run(1.5).closing == ("v1",)

    world.running = ["v1"]
    assert (world.run(20).versions, world.state.map.closing) == (["v1", "v2"], ())
    world.running = []
    assert (world.run(10).versions, world.state.map.closing) == (["v2"], ())


def about_to_close():
    world = settled()
    world.wanted, world.ready = "v2", {name: ["v1", "v2"] for name in NAMES}
    world.carried.add("v2")
    world.running = ["v1"]
    world.run(5)
    world.running = []
    world.run(7.5)
    return world


@pytest.mark.parametrize("late_s", [2.5, 20])
def test_a_version_does_not_retire_under_a_retry_whose_coordinator_beats_late(late_s):
    world = about_to_close()
    world.beating.remove("b")  # Its front lets a retry in now.
    world.run(late_s)
    world.beating.add("b")
    world.running = ["v1"]
    assert "v1" in world.run(0.5).versions


def test_a_version_retires_only_once_each_coordinator_has_heard_that_it_is_closing():
    world = about_to_close()
    world.said["b"] = {"closing": ()}
    assert world.run(20).closing == ("v1",)
    world.said["b"] = {"closing": ("v1",)}
    assert world.run(2).versions == ["v2"]


def test_a_dead_coordinator_keeps_a_version_only_until_it_leaves_the_map():
    world = about_to_close()
    world.beating.remove("b")
    assert world.run(32).versions == ["v2"]


def test_no_version_retires_while_no_front_can_say_that_jobs_wait_for_it():
    world = about_to_close()
    world.fronts = {"b"}
    world.beating.remove("b")
    assert world.run(120).versions == ["v1", "v2"]
    world.beating.add("b")
    assert world.run(30).versions == ["v2"]


def test_one_long_round_does_not_skip_the_closing():
    rollout = Rollout()
    versions, _ = rollout.step(["v1", "v2"], "v2", "v2", copied=bool, carries=bool, busy=[], elapsed_s=60)
    assert (versions, rollout.closing) == (["v1", "v2"], ("v1",))


def test_a_copy_of_a_coordinators_folder_leads_none_of_the_live_dispatchers():
    """The market dials those of its leader's map. No heartbeat in the copy ever moves."""
    live, spare = settled(), Settings(name="spare", dir=Path(), secret_file=Path())
    planner = Planner(spare, live.epoch + 1, live.state, lambda _: 6, bool)
    assert not planner.step(live.state, live.beats, live.wanted, ROUND_S).map.dispatchers


def test_a_lone_coordinators_market_dials_its_own_machine_whatever_its_map_says():
    clone = Settings(name="a", dir=Path(), secret_file=Path(), listen="0.0.0.0", peer_host="a", tls=False)
    assert as_dialled(settled().state.map, clone).dispatchers == [Process("a/d", "a", "127.0.0.1", 1)]


def test_a_coordinator_that_does_not_say_its_slice_store_differs_from_nobody():
    world = World()
    world.said = {"a": {"slice_store": "https://store"}, "b": {"slice_store": ""}}
    world.run(1)
    assert world.planner.roster.slice_store_groups == [["a"], ["b"]]
