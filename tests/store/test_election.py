"""The election, in virtual time."""

import asyncio
import random

import pytest

from shoal.store.base import StoreAway
from shoal.store.election import Election
from tests.store.fakes import Hold, MemoryStore, away, direct


class VirtualLoop(asyncio.SelectorEventLoop):
    """Its clock jumps to the next timer."""

    def __init__(self):
        super().__init__()
        self._now = 0.0
        self._selector.select = self._jump

    def time(self):
        return self._now

    def _jump(self, timeout):
        self._now += timeout
        return []


def play(story):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(story())


def start(store, name, successor=lambda: None):
    election = Election(store, name, asyncio.get_running_loop().time)
    return election, asyncio.create_task(election.run(successor))


def test_a_leader_stays_until_it_stops_and_its_successor_has_a_new_epoch():
    async def story():
        store = MemoryStore()
        (first, running), (second, _) = start(store, "a"), start(store, "b")
        await asyncio.sleep(60)
        assert (first.epoch, second.epoch, second.leader) == (1, None, "a")
        running.cancel()
        await asyncio.sleep(4)
        assert (first.epoch, second.epoch, second.leader) == (None, 2, "b")

    play(story)


@pytest.mark.parametrize("successor", "bc")
def test_a_leader_leaves_the_leadership_to_its_successor_and_to_nobody_else(successor):
    async def story():
        store, named = MemoryStore(), None
        first, _ = start(store, "a", lambda: named)
        others = {name: start(store, name)[0] for name in "bc"}
        await asyncio.sleep(2)
        named = successor
        await asyncio.sleep(1)
        assert first.epoch is None
        for wait_s in 4, 60:
            await asyncio.sleep(wait_s)
            assert (first.epoch, first.leader, others[successor].epoch) == (None, successor, 2)

    play(story)


def test_a_leader_whose_successor_never_comes_leads_again():
    async def story():
        election, _ = start(MemoryStore(), "a", lambda: "dead" if election.epoch == 1 else None)
        await asyncio.sleep(12)
        assert election.epoch == 2

    play(story)


def test_a_restart_under_the_same_name_takes_a_new_epoch():
    async def story():
        store = MemoryStore()
        _, running = start(store, "a")
        await asyncio.sleep(1)
        running.cancel()
        again, _ = start(store, "a")
        await asyncio.sleep(4)
        assert again.epoch == 2

    play(story)


def test_an_outage_of_the_store_suspends_the_leader_but_does_not_depose_it():
    async def story():
        store = MemoryStore()
        (first, _), (second, _) = start(store, "a"), start(store, "b")
        await asyncio.sleep(2)
        store.network = away
        await asyncio.sleep(30)
        assert (first.epoch, second.epoch) == (None, None)
        store.network = direct
        await asyncio.sleep(10)
        assert (first.epoch, second.epoch) == (1, None)

    play(story)


def test_a_leader_frozen_in_a_renewal_wakes_deposed():
    async def story():
        store = MemoryStore()
        own = store.client()
        (first, _), (second, _) = start(own, "a"), start(store, "b")
        await asyncio.sleep(2)
        hold = own.network = Hold("cas", "")
        await asyncio.sleep(10)
        assert (first.epoch, second.epoch) == (None, 2)
        hold.released.set()
        await asyncio.sleep(1)
        assert (first.epoch, first.leader, second.epoch) == (None, "b", 2)

    play(story)


@pytest.mark.parametrize("has_successors", [False, True])
@pytest.mark.parametrize("seed", range(10))
def test_there_are_never_two_leaders_nor_two_under_one_epoch(seed, has_successors):
    rng = random.Random(seed)

    def successor():
        return rng.choice("abcd") if has_successors and rng.random() < 0.2 else None

    async def rough(call, key, effect):
        await asyncio.sleep(rng.choice([0, 0, 0, 0.01, 0.3, 5]) * rng.random())
        if rng.random() < 0.1:
            asyncio.get_running_loop().call_later(rng.uniform(0, 8), effect)
            raise StoreAway("timed out")
        result = effect()
        await asyncio.sleep(rng.choice([0, 0, 0, 0.01, 0.3, 5]) * rng.random())
        return result

    async def story():
        store = MemoryStore(network=rough)
        candidates = [start(store, name, successor) for name in "abc"]
        holders, latest = {}, 0
        for _ in range(12_000):
            await asyncio.sleep(0.05)
            leaders = [election for election, _ in candidates if election.epoch is not None]
            assert len(leaders) <= 1
            for leader in leaders:
                assert leader.epoch >= latest
                assert holders.setdefault(latest := leader.epoch, leader) is leader
        assert len(holders) > 3

    play(story)
