"""Open bugs of dispatchers, carriers and batches at their limits. All run in virtual time."""

import os
from functools import partial
from unittest.mock import Mock

import pytest

from shoal.dispatch import shared_memory
from shoal.dispatch.carriers import messages as m
from shoal.dispatch.carriers.carrier import Carrier
from shoal.dispatch.planning.calls import BATCH, REPLY
from tests.dispatch.test_intake import play
from tests.engine.fleet import Fleet
from tests.engine.test_admission import ask
from tests.engine.test_batch_work import submit_many
from tests.promises.rig import Rig
from tests.promises.test_thin_links import apart as apart
from tests.promises.test_thin_links import delay

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="a layer has only its two dispatchers, however starved both are")
def test_a_layer_leaves_two_starved_dispatchers_for_a_well_one(apart):
    def first_token_s(first):
        apart.finish(reply := apart.chat(list(range(first, first + 20)), 1))
        return apart.now - reply.began_at

    well_s = first_token_s(0)
    for name in "d0", "d1":
        delay(apart.stations[name], 1.0).dispatcher.load.starvation.grade = 2
    apart.run(15)
    assert first_token_s(50) < 2 * well_s


@is_open(reason="a layer's prompts and replies all go through its primary's one core")
def test_an_idle_standby_takes_prompts_from_a_primary_whose_core_is_full():
    rig = Rig(2)
    rig.device()
    rig.warm_up()
    rig.station.cpu_share, before = 1.0, rig.stations["d1"].answers
    rig.run(2)
    rig.finish(rig.chat([1], 40), rig.chat(rig.rng.choices(range(200), k=600), 1))
    assert rig.stations["d1"].answers > before


@is_open(reason="only a device that leaves counts against its network")
def test_new_ids_that_stall_and_stay_stop_getting_work_that_chats_wait_for(monkeypatch):
    rig, spoilt = Rig(), set()
    rig.network = "shared"
    rig.phones()
    rig.warm_up()
    dispatcher, rogues = rig.station.dispatcher, [rig.device() for _ in range(8)]
    manager, pass_on = dispatcher._lease_manager, dispatcher._planner.pass_on

    def note(call, now):
        if call.purpose in (REPLY, BATCH):
            spoilt.add(call.holder.device)
        pass_on(call, now)

    monkeypatch.setattr(dispatcher._planner, "pass_on", note)
    reply = rig.chat(max_tokens=20)
    while len(rig.devices) < 80 and len(spoilt) < 50:
        if reply.done:
            reply = rig.chat([len(rig.replies)], max_tokens=20)
        for at, rogue in enumerate(rogues):
            if rogue.withheld:
                rogues[at] = rig.device()
            elif manager.holders.get(manager.devices.get(rogue.id)):
                rogue.withholds = lambda wants: True
        rig.run(0.05)
    assert len(spoilt) < 50


@is_open(reason="each socket has its own allowance, and a turn has none")
def test_what_strangers_finish_together_does_not_all_go_ahead_of_other_devices():
    told, frame, ring_file = [], b"\xff" * (128 << 10), os.memfd_create("ring")
    os.ftruncate(ring_file, shared_memory.RING_BYTES)
    carrier = Carrier(told.append, Mock(), -1, ring_file, lambda: 0.0)
    os.close(ring_file)
    socket = Mock()
    for stranger in [carrier.on_socket(socket, "10.0.0.1", "") for _ in range(3000)]:
        stranger.on_frame(frame)
    assert sum(len(each.frame) for each in told if isinstance(each, m.Frame)) <= 32 << 20


@is_open(reason="journal/porters.md")
def test_a_carrier_that_was_starved_holds_nothing_back_a_second_later():
    _, _, held_back = play(30000, seconds=12, starved_s=4)
    assert not held_back


@is_open(reason="a batch's share is one token in 50, however small it is and however long it has waited")
def test_a_batch_of_four_short_lines_ends_within_20_s_on_a_full_fleet():
    fleet = Fleet()
    fleet.rows_a_turn, fleet.health["fullness"] = 2, 1.0
    for _ in range(8):
        ask(fleet, 1, max_tokens=900)
    fleet.run(3)
    lines = submit_many(fleet, 4, 60, 24)
    fleet.run(20)
    assert all(line.done for line in lines)
