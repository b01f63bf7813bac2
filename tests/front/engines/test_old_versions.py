"""After a publish, a conversation stays with its KV cache until the fleet can spare a move."""

import math

import pytest

from shoal.front.engines.choice import EngineLoad
from shoal.front.engines.old_versions import OldVersions
from shoal.wire.chat_messages import Load
from shoal.wire.cluster_map import ClusterMap
from tests.front.scripted import Rig, chat, until

OPENING = "sea " * 70  # Over a page.


def second_turn(text=OPENING, **more):
    body = chat(text, **more)
    body["messages"] += [{"role": "assistant", "content": "yes"}, {"role": "user", "content": "go on"}]
    return body


async def report(rig, **load):
    rig.script(load=load, room=(room := rig.engines[0].room + 1))
    await until(lambda: all(each.load.room == room for each in rig.fronts[0]._engines.reached))


async def publish_after_a_turn(rig, old, new, **load):
    rig.roles[0].confirmed_at = math.inf
    rig.serve(old)
    await rig.ask(chat(OPENING))
    rig.serve(new, old)
    await report(rig, **{"versions": [old.version], "capacity_tokens_per_s": 1.0} | load)


async def version_of(rig, *asked):
    return (await rig.ask(*asked))[1]["system_fingerprint"]


async def test_a_conversation_stays_until_there_is_capacity_and_its_ids_keep_their_versions(rig: Rig):
    old, new = rig.models
    await publish_after_a_turn(rig, old, new)
    assert await version_of(rig, second_turn(), "id") == old.version
    for other in chat(OPENING), second_turn("net " * 70), second_turn(model=new.version):
        assert await version_of(rig, other) == new.version
    assert await version_of(rig, second_turn(), "id") == old.version


@pytest.mark.parametrize("cause", ["capacity_tokens_per_s", "versions", "stalled", "closing", "an old map"])
async def test_it_moves_when_it_can_or_its_version_might_not_finish_it(rig: Rig, cause):
    old, new = rig.models
    loads = {"capacity_tokens_per_s": 1e4, "versions": [], "stalled": [old.version]}
    await publish_after_a_turn(rig, old, new, **{cause: loads[cause]} if cause in loads else {})
    if cause == "closing":
        rig.serve(new, old, closing=(old.version,))
    elif cause == "an old map":
        rig.roles[0].confirmed_at = -math.inf
    assert await version_of(rig, second_turn()) == new.version


@pytest.mark.parametrize("settings", [{"old_version_s": 0}])
async def test_the_operator_can_have_all_move_at_once(rig: Rig):
    await publish_after_a_turn(rig, *rig.models)
    assert await version_of(rig, second_turn()) == rig.models[1].version


async def test_it_moves_if_only_the_new_version_takes_its_request(rig: Rig):
    roomy, narrow = rig.models
    await publish_after_a_turn(rig, narrow, roomy)
    assert await version_of(rig, second_turn()) == narrow.version
    assert await version_of(rig, second_turn(max_tokens=300)) == roomy.version


def test_short_conversations_move_first_and_none_stays_beyond_the_limit():
    versions, engine = OldVersions(600), EngineLoad("engine", "c0")
    engine.report(Load(1, 1, ["old"], capacity_tokens_per_s=10_000, fullness=[0.5]))
    for serving, now_s in ("old", -9), ("new", 0), ("new", 100):
        versions.follow(ClusterMap(1, 1, "", [], [], [], [], ["old", "new"], serving), now_s)

    def moves_at(tokens):
        return next(at for at in range(600) if versions.should_move("old", tokens, [engine], at))

    assert 0 == moves_at(500) < moves_at(10_000) < moves_at(100_000)
    engine.reserve(9000)
    assert moves_at(500) > 0
    assert [versions.usable([engine], at) for at in (599, 600)] == [["old"], []]
