"""An engine may have loaded the model, and have room, before it reaches the devices."""

import pytest

from shoal.engine.rules import Rules
from shoal.front.engines.choice import EngineLoad, Wish, choose
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import CellHealth, Health
from tests.engine.fleet import Fleet, Pair
from tests.engine.test_memory import pages_bytes
from tests.promises.toys import LAYERS, Reply, toy


def reported(name, covered_layers):
    fleet, engine = Fleet(), EngineLoad(name, name)
    cells = [CellHealth(layer, 1, **fleet.health) for layer in range(covered_layers)]
    fleet.engine.handle(fleet._link, Health(cells), fleet.now)
    if not covered_layers:
        fleet.engine.on_close(fleet._link, fleet.now)
    engine.report(fleet.engine.load())
    return engine


@pytest.mark.parametrize("covered_layers", [0, LAYERS - 1])
@pytest.mark.parametrize("wish", [Wish(20), Wish(2000, {"restarted": 1984}, is_later_turn=True)])
def test_a_chat_passes_over_an_engine_that_lacks_a_layer_unless_all_do(covered_layers, wish):
    restarted, well = reported("restarted", covered_layers), reported("well", LAYERS)
    assert choose([restarted, well], wish) is well
    assert choose([restarted, reported("other", covered_layers)], wish) is restarted


def test_it_passes_over_one_that_lacks_more_while_all_lack_a_layer():
    stranded, well = reported("stranded", 0), reported("well", LAYERS - 1)
    assert choose([stranded, well], Wish(20)) is well


def without_dispatchers(pair, seconds, *fleets):
    for fleet in fleets:
        fleet.engine.on_close(fleet._link, fleet.now)
    for _ in range(round(seconds / 0.1)):
        for fleet in pair.fleet, pair.successor:
            fleet.now += 0.1
            fleet.tick() if fleet._link in fleet.engine._peers else fleet.engine.tick(fleet.now)
        pair.deliver()


def test_an_engine_that_reaches_no_dispatcher_gives_its_chats_up_to_one_that_does():
    pair = Pair()
    reply = pair.start(Reply(max_tokens=200))
    pair.run_to(reply, 5)
    prompt = pair.fleet.start(Reply(range(100), seed=1))
    without_dispatchers(pair, Rules().stranded_s - 1, pair.fleet)
    assert not reply.failure and not prompt.failure
    without_dispatchers(pair, 2)
    assert reply.failure == prompt.failure == "full"
    reply.failure = None
    assert pair.take_over(reply) <= Rules().tokens_worth_a_copy


def test_also_while_a_deeper_version_waits_for_holders_of_its_last_layer():
    pair = Pair()
    for fleet in pair.fleet, pair.successor:
        fleet.engine.follow(
            {toy().version}, [Cell(layer, ("d",)) for layer in range(LAYERS + 1)], 1, fleet.now
        )
    reply = pair.start(Reply(max_tokens=200))
    pair.run_to(reply, 5)
    without_dispatchers(pair, 20)
    assert not reply.failure
    without_dispatchers(pair, Rules().stranded_s + 1, pair.fleet)
    assert reply.failure == "full"


def test_also_a_chat_that_waits_only_for_its_last_proofs():
    pair = Pair()
    pair.fleet.judges = False
    reply = pair.start(Reply(max_tokens=3))
    (chat,) = pair.fleet.engine._chats.by_key.values()
    pair.fleet.run_until(lambda: chat.sampled_all)
    assert chat.token_buffer.checked < chat.token_buffer.sampled
    without_dispatchers(pair, Rules().stranded_s + 1, pair.fleet)
    assert reply.failure == "full"
    reply.failure = None
    pair.take_over(reply)


def test_it_keeps_them_while_the_others_reach_none_either():
    pair = Pair()
    reply = pair.start(Reply(max_tokens=200))
    pair.run_to(reply, 5)
    without_dispatchers(pair, 20, pair.fleet, pair.successor)
    pair.successor.engine.on_dispatcher("d", pair.successor._link)
    without_dispatchers(pair, Rules().stranded_s - 1)
    assert not reply.failure


def test_it_keeps_a_chat_that_no_other_has_room_for():
    pair = Pair(successor=Fleet(kv_bytes=pages_bytes(1)))
    reply = pair.start(Reply(range(100), max_tokens=200))
    pair.run_to(reply, 5)
    without_dispatchers(pair, 20, pair.fleet)
    assert not reply.failure
