"""What an engine says of slices and dispatchers is true now."""

from shoal.engine.rules import QUIET_TICKS, TICK_S
from shoal.wire.cluster_map import Cell
from shoal.wire.row_messages import CellHealth, Drop, Health, Rows, Stuck
from tests.engine.fleet import Fleet
from tests.engine.hosting import Link
from tests.promises.rig import Rig
from tests.promises.toys import LAYERS, Reply, toy


def stuck_fleet():
    fleet = Fleet()
    fleet.rows_a_turn = 0
    reply = fleet.start(Reply(range(100)))
    fleet.run_until(lambda: fleet.asked)
    return fleet, reply, fleet.asked[0].bundle


def fall_quiet(fleet):
    for _ in range(QUIET_TICKS + 2):
        fleet.engine.tick(fleet.now)


def test_a_dispatcher_too_busy_to_report_in_time_is_still_said_to_be_busy():
    fleet = Fleet()
    fleet.health["busy"] = 0.95
    fleet.tick()
    fall_quiet(fleet)
    assert fleet.engine.load().dispatchers_busy == {"d": 0.95}


def test_a_version_is_unreached_only_if_an_unheard_dispatcher_may_have_a_layer_that_it_lacks():
    fleet, versions = Fleet(), {toy().version, toy(1).version}

    def unreached(*last: Cell) -> set[str]:
        fleet.engine.follow(versions, [*(Cell(layer, ("d",)) for layer in range(LAYERS - 1)), *last], 1, 0)
        return set(fleet.engine.load().unreached)

    assert not unreached(Cell(LAYERS - 1, ("d", "far")), Cell(LAYERS, ("far",)))
    fleet.engine.handle(fleet._link, Health([CellHealth(0, 1, **fleet.health)]), fleet.now)
    assert not unreached(Cell(LAYERS - 1, ("d",))) and fleet.engine.load().lacking_layers
    assert unreached(Cell(LAYERS - 1, ("d", "far"))) == versions
    fall_quiet(fleet)
    assert unreached(Cell(LAYERS - 1, ("d",))) == versions


def test_a_prompt_waits_for_a_slice_only_until_its_bundle_is_done_and_a_retry_hears_so_too():
    fleet, reply, bundle = stuck_fleet()
    fleet.engine.handle(fleet._link, Stuck(bundle, "a slice"), fleet.now)
    fleet.pass_time(2 * TICK_S)
    assert reply.waiting_for == fleet.start(Reply(range(100))).waiting_for == "a slice"
    assert fleet.engine.load().stalled == [toy().version]
    fleet._answer(bundle, fleet.owed.pop(bundle))
    while bundle in fleet.owed:
        fleet._answer(bundle, fleet.owed.pop(bundle))
    fleet.pass_time(2 * TICK_S)
    assert not reply.waiting_for and not reply.tokens and not fleet.engine.load().stalled


def test_a_standby_without_holders_does_not_make_a_slow_primary_a_missing_slice():
    (fleet, reply, bundle), standby = stuck_fleet(), Link(lambda message: None)
    fleet.engine.follow({toy().version}, [Cell(layer, ("d", "e")) for layer in range(LAYERS)], 1, fleet.now)
    fleet.engine.on_dispatcher("e", standby)
    fall_quiet(fleet)
    for message in (Health([]), Stuck(bundle, "a slice")):
        fleet.engine.handle(standby, message, fleet.now)
    fleet.pass_time(2 * TICK_S)
    assert not reply.waiting_for


def test_a_slice_that_is_held_again_is_not_named():
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    every, names = device.slots, [info.name for info in toy().manifest.slices[0]]
    device.slots = every[len(names) :]
    rig.grant(device)
    reply = rig.chat(range(30))
    rig.run(10)
    assert reply.waiting_for == names[0]
    device.slots = [every[0], *device.slots]
    rig.grant(device)
    rig.run(10)
    assert reply.waiting_for == names[1]


def test_a_bundle_that_a_dispatcher_may_still_have_is_dropped_before_it_is_sent_again():
    (fleet, _, bundle), sent = stuck_fleet(), []
    fleet.engine._peers[fleet._link].send = sent.append
    fleet.engine.handle(fleet._link, Stuck(bundle, "", dropped=True), fleet.now)
    fleet.pass_time(2 * TICK_S)
    assert [type(message) for message in sent if message.bundle == bundle] == [Drop, Rows]
