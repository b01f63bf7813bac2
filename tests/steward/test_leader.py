"""Fronts take a version that the leader's status lacks for retired, and end its retries for good."""

from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from shoal.cluster.state import STATE_KEY
from shoal.deploy.local import plan_cluster
from shoal.market.service import MarketService
from shoal.steward.leader import Leader
from shoal.steward.planner import FIRST_STATE
from shoal.store.sqlite import SqliteStore
from shoal.wire.peers import Security


async def test_a_new_leader_has_no_status_until_it_has_taken_over_the_map(tmp_path, monkeypatch):
    [settings] = plan_cluster(tmp_path, [{}])
    store, said = SqliteStore(tmp_path / "store.db"), []
    state = replace(FIRST_STATE, map=replace(FIRST_STATE.map, epoch=1, versions=["v"], serving="v"))
    await store.put_if_absent(STATE_KEY, msgspec.msgpack.encode(state))
    role = SimpleNamespace(settings=settings, library=SimpleNamespace(manifest=lambda version: None))
    leader = Leader(role, store, 2, MarketService(2, Security(bytes(32)), lambda: True), lambda state: None)

    async def ask_meanwhile(key, edition, value):
        said.append(leader.status())
        return len(said) > 1

    monkeypatch.setattr(store, "cas", ask_meanwhile)
    for _ in range(2):
        await leader._round(0.0)
    await store.close()
    assert said == [None, None] and leader.status()["versions"] == ["v"]
