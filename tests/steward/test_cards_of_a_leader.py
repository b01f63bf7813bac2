"""What a leader's card remembers for other fleets' fronts."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from shoal.cluster.fleets import Fleet
from shoal.deploy.local import plan_cluster
from shoal.front.engines import contexts
from shoal.steward import leader as leaders
from shoal.steward.planner import FIRST_STATE
from shoal.store.sqlite import SqliteStore

ROSTER = SimpleNamespace(members={"small": SimpleNamespace(context=500, entrance=None)})


@pytest.fixture
async def store(tmp_path):
    yield (store := SqliteStore(tmp_path / "store.db"))
    await store.close()


@pytest.fixture
def leader(tmp_path, store):
    def manifest(version):
        return SimpleNamespace(name=f"toy-{version[0]}", architecture=SimpleNamespace(context=8192))

    [settings] = plan_cluster(tmp_path, [{}])
    role = SimpleNamespace(settings=settings, library=SimpleNamespace(manifest=manifest))
    return leaders.Leader(role, store, 1, None, None)


def card_of(leader, *versions, last=None):
    cluster_map = replace(FIRST_STATE.map, versions=list(versions), serving=versions[-1])
    state = replace(FIRST_STATE, map=cluster_map, members=["small"], fleets=(last,) * bool(last))
    return leader._card_for(state, ROSTER)


async def test_it_keeps_an_absent_engines_context_for_as_long_as_its_own_fronts_do(
    leader, store, monkeypatch
):
    monkeypatch.setattr(leaders, "CONTEXTS_LOOK_S", 0)
    await contexts._merge(store, {"large/engine-0": {"a1": 8000}}, 0)
    for now_s, context in (60, 8000), (2 * 86_400, 500):
        await contexts._merge(store, {"small/engine-0": {"a1": 500}}, now_s)
        await leader._read_contexts(SimpleNamespace(all=[Fleet("main"), Fleet("other")]))
        assert card_of(leader, "a1").context == card_of(leader, "a1", "a2").context == context


def test_it_keeps_a_former_name_until_the_last_version_with_that_has_retired(leader):
    card = card_of(leader, "a1", "a2", last=card_of(leader, "a1"))
    assert not card.former_names
    for _ in range(2):
        card = card_of(leader, "a1", "a2", "b1", last=card)
        assert card.former_names == {"toy-a": "a2"}
    assert not card_of(leader, "b1", last=card).former_names


@pytest.mark.parametrize("live", [["front"], ["engine"], ["front", "engine"]])
def test_a_fleet_lacks_something_unless_a_front_and_an_engine_are_live(leader, live):
    members = {
        "front": SimpleNamespace(entrance="url", engines=[]),
        "engine": SimpleNamespace(entrance=None, engines=["one"]),
    }
    state = replace(FIRST_STATE, map=replace(FIRST_STATE.map, serving="a1"), members=list(members))
    assert bool(leader._lacking(state, SimpleNamespace(members=members, live=live))) == (len(live) < 2)
