"""The stewards spare the store's rounds of replication, and believe nothing stale for it."""

import asyncio
from itertools import pairwise
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from shoal.cluster.state import round_s
from shoal.steward.planner import FIRST_STATE
from shoal.store import cadence, election, guard, identity
from shoal.store.base import Record, StoreAway
from shoal.store.turns import Turns
from tests.store.fakes import MemoryStore
from tests.store.test_election import play, start
from tests.store.test_identity import used_store

KEYS = ["account/ada", "absent"]


@pytest.fixture(autouse=True)
def the_guard_checks_once(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 3600)


async def test_a_visit_that_finds_no_news_reads_in_one_batch(tmp_path):
    async def read(keys):
        batches.append(keys)
        return [store.records.get(key) for key in keys]

    (store, coordinator), batches, turns = await used_store(tmp_path), [], Turns(read, 8)
    known = await coordinator._identity_sync.read(KEYS)
    store.get = lambda key: turns.ask(key, share=0)
    assert await coordinator._identity_sync.read(KEYS) == known == [store.records[KEYS[0]], None]
    assert len(batches) == 1


async def test_news_from_a_store_that_came_just_after_the_identity_was_read_is_not_believed(tmp_path):
    async def swapping(call, key, effect):
        if key == KEYS[0]:
            await asyncio.sleep(0.01)
            store.records |= {
                key: Record(b"stray", 1),
                identity.KEY: Record(identity.encode(identity.StoreIdentity("other")), 1),
            }
        return effect()

    store, coordinator = await used_store(tmp_path)
    await coordinator._identity_sync.read(KEYS)
    store.network = swapping
    with pytest.raises(StoreAway, match="another store"):
        await coordinator._identity_sync.read(KEYS)


def test_a_follower_peeks_at_renewals_but_takes_no_stale_peek_for_silence():
    async def story():
        store = MemoryStore()
        (_, leading), (follower, _) = start(store, "a"), start(client := store.client(), "b")
        await asyncio.sleep(2.25)
        client.get = AsyncMock(side_effect=StoreAway)
        await asyncio.sleep(30)
        assert client.get.await_count < 3
        leading.cancel()
        client.peek = AsyncMock(return_value=store.records[election.KEY])
        await asyncio.sleep(30)
        del client.get
        await asyncio.sleep(2.5)
        assert follower.epoch is None
        await asyncio.sleep(0.5)
        assert follower.epoch == 2

    play(story)


@pytest.mark.parametrize(("count", "period_s"), [(3, 0.5), (80, 8.0)])
async def test_the_identities_beats_are_spread_evenly_over_their_period(
    tmp_path, monkeypatch, count, period_s
):
    _, coordinator = await used_store(tmp_path)
    sync, sleep = coordinator._identity_sync, AsyncMock()
    monkeypatch.setattr(cadence, "asyncio", Mock(sleep=sleep))
    monkeypatch.setattr(cadence, "time", Mock(time=lambda: 1000.01))
    sync.coordinators = [f"c{number}" for number in range(count)]
    for name in sync.coordinators:
        sync._settings = replace(sync._settings, name=name)
        await sync._rest()
    pauses_s = sorted(call.args[0] for call in sleep.await_args_list)
    assert [later - earlier for earlier, later in pairwise(pauses_s)] == pytest.approx(
        [period_s / count] * (count - 1)
    )
    assert max(pauses_s) <= 1.1 * period_s


def test_coordinators_hurry_for_their_first_model_only_once_it_is_published():
    waiting = replace(FIRST_STATE, members=["a", "b", "c"])
    serving = replace(waiting, wanted="v", map=replace(waiting.map, serving="v"))
    assert round_s(waiting) == round_s(serving) > round_s(replace(waiting, wanted="v")) == round_s(None)
