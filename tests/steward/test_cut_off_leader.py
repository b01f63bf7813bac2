"""A leader that reaches the store, but not all of the other coordinators."""

import asyncio
import contextlib
import itertools
import socket
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from shoal.config.settings import Address
from shoal.steward import reachability, service
from shoal.steward.leader import Leader
from shoal.steward.membership import LIVE_S, OUTDONE_S
from shoal.wire.cluster_map import Process
from shoal.wire.market_messages import FromMarket
from shoal.wire.peers import Security, serve
from tests.clusters import eventually
from tests.steward.test_hub import Steward
from tests.steward.test_planner import NAMES, World


def cut(world, *links):
    """In the link "ab", a does not hear b."""
    world.said = {
        name: {"reaches": tuple(other for other in NAMES if other != name and name + other not in links)}
        for name in NAMES
    }


@pytest.fixture
def world():
    cut(world := World())
    world.run(5)
    return world


@pytest.mark.parametrize(
    ("links", "successor"),
    [
        ("", None),
        ("ab ba ac ca", "b"),
        ("ab ac", "b"),
        ("ba ca", "b"),
        ("ab ba", "c"),
        ("bc cb", None),
        ("ba ab bc cb", None),
        ("ab ba ac ca bc cb", None),
    ],
)
def test_it_leaves_the_lead_to_one_that_has_long_reached_more(world, links, successor):
    cut(world, *links.split())
    world.run(OUTDONE_S - 1)
    assert world.planner.successor is None
    world.run(2)
    assert world.planner.successor == successor


@pytest.mark.parametrize("dead", ["b", "bc"])
def test_the_dead_count_for_nothing(world, dead):
    world.beating -= set(dead)
    cut(world, "ab", "ac", "ca")
    for _ in range(60):
        world.run(1)
        assert world.planner.successor is None


@pytest.mark.parametrize(("links", "successor"), [("ab", "b"), ("ba", None), ("ab ba", None)])
def test_of_two_the_one_leads_that_can_dial_the_other(world, links, successor):
    world.beating.remove("c")
    cut(world, *links.split())
    world.run(LIVE_S + OUTDONE_S + 1)
    assert world.planner.successor == successor


async def test_a_steward_knows_whose_working_dispatchers_it_cannot_dial(monkeypatch):
    monkeypatch.setattr(reachability, "CUT_AFTER_S", 0)
    security, here = Security(bytes(32)), "127.0.0.1"
    server = await serve(here, 0, security, FromMarket, lambda *_: None, lambda _: None)
    with socket.socket() as shut, contextlib.closing(server):
        shut.bind((here, 0))
        ends = {"a": shut, "b": server.sockets[0], "c": shut, "crashed": shut}
        dispatchers = [Process(f"{name}/d", name, here, end.getsockname()[1]) for name, end in ends.items()]
        state = SimpleNamespace(map=SimpleNamespace(dispatchers=dispatchers), unfit=["crashed/d"])
        own = reachability.Reachability("a", security)
        assert not own.cut_from(state)
        await eventually(lambda: own.cut_from(state) == {"c"})
        assert not own.cut_from(None)


async def test_a_follower_that_reaches_only_the_store_stands_in_until_it_hears_the_leader(world, monkeypatch):
    monkeypatch.setattr(service, "CUT_AFTER_S", 0)
    steward, standing = object.__new__(service.Steward), []
    steward._state, steward._store_answers, steward._leader = world.state, True, None
    steward._hub = SimpleNamespace(hears_leader=False)

    def stand_in(cluster_map, is_cut):
        standing.append((cluster_map.versions, is_cut))
        return SimpleNamespace(close=standing.pop)

    steward._stand_in = stand_in
    task = asyncio.create_task(steward._stand_in_when_leaderless())
    await eventually(lambda: standing == [(["v1"], True)])
    world.wanted, world.ready = "v2", {name: ["v1", "v2"] for name in NAMES}
    world.run(2)
    steward._state = world.state
    await eventually(lambda: standing == [(["v1", "v2"], True)])
    steward._hub.hears_leader = True
    await eventually(lambda: not standing)
    task.cancel()


def test_short_cuts_do_not_add_up(world):
    for links in [("ab", "ac"), ()] * 5:
        cut(world, *links)
        world.run(OUTDONE_S - 1)
        assert world.planner.successor is None


def test_under_any_cuts_a_successor_keeps_the_lead(world):
    links = ["".join(pair) for pair in itertools.permutations(NAMES, 2)]
    for chosen in itertools.product([False, True], repeat=len(links)):
        cut(world, *itertools.compress(links, chosen))
        world.run(1)
        for successor in filter(None, map(world.planner.roster.better_linked_than, NAMES)):
            assert world.planner.roster.better_linked_than(successor) is None


def test_it_calls_no_slice_uncovered_while_one_that_it_does_not_hear_is_alive(world):
    market = SimpleNamespace(uncovered=lambda version: [SimpleNamespace(name="a slice")])
    leader = Leader(SimpleNamespace(settings=SimpleNamespace(name="a", fleet="main")), None, 1, market, None)
    leader._planner, leader._market_rebuilt = world.planner, True
    leader._followed = SimpleNamespace(serving="v1")
    assert leader.uncovered() == ["a slice"]
    cut(world, "ab")
    world.run(1)
    assert leader.uncovered() == []
    world.beating.remove("b")
    world.run(LIVE_S)
    assert leader.uncovered() == ["a slice"]


def test_a_steward_knows_whom_it_hears_though_none_is_a_member_of_the_store(monkeypatch):
    monkeypatch.setattr(Steward, "_dial", lambda self, host, *_: SimpleNamespace(open=host == "c"))
    steward = Steward(monkeypatch)
    steward.hub._role.settings.store_members = {}
    steward.follow("a")
    assert steward.hub.reached() == ("c",)


@pytest.mark.parametrize("leader", NAMES)
def test_whom_a_steward_hears_does_not_depend_on_who_leads(monkeypatch, leader):
    """The store has a network of its own, and c has lost only that of the peers."""
    monkeypatch.setattr(Steward, "_dial", lambda self, host, *_: SimpleNamespace(open=host != "c"))
    steward = Steward(monkeypatch)
    steward.hub._role.settings.store_members = {name: Address(f"{name}.store", 1) for name in NAMES}
    steward.follow(leader)
    assert steward.hub.reached() == ("b",)


def test_a_steward_watches_every_dispatcher_of_another_coordinator(monkeypatch):
    monkeypatch.setattr(reachability, "Dialer", dialer := Mock())
    dispatchers = [Process(f"b/d{port}", "b", "127.0.0.1", port) for port in (1, 2)]
    state = SimpleNamespace(map=SimpleNamespace(dispatchers=dispatchers), unfit=[])
    reachability.Reachability("a", Mock()).cut_from(state)
    assert dialer.call_count == len(dispatchers)


def test_the_silence_that_ended_a_link_counts_toward_a_cut(monkeypatch):
    monkeypatch.setattr(reachability, "Dialer", dialer := Mock())
    monkeypatch.setattr(reachability, "time", clock := Mock(monotonic=lambda: 100.0))
    state = SimpleNamespace(map=SimpleNamespace(dispatchers=[Process("b/d", "b", "127.0.0.1", 1)]), unfit=[])
    own = reachability.Reachability("a", Mock())
    own.cut_from(state)
    dialer.return_value.link = None
    dialer.call_args.kwargs["on_close"](SimpleNamespace(silent_s=3.2))
    clock.monotonic = lambda: 103.5
    assert not own.cut_from(state)
    clock.monotonic = lambda: 103.7
    assert own.cut_from(state) == {"b"}
