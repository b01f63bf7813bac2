"""Ids are free, so a bar alone stops nobody who keeps taking new ones."""

import asyncio
from dataclasses import replace

import pytest

from shoal.dispatch.devices.health import Event
from shoal.dispatch.planning.calls import BATCH, REPLY
from shoal.ledger.balances import Balances
from shoal.wire import messages
from shoal.wire.market_messages import Grants
from tests.dispatch.asking import Asker
from tests.dispatch.test_policy import throttle
from tests.promises.invariants import check_tables
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig
from tests.promises.station import RULES
from tests.promises.toys import SLICES


def test_a_chat_ends_though_a_liar_keeps_taking_new_ids():
    rig = Rig()
    rig.phones()
    liars = [rig.device() for _ in range(12)]
    rig.warm_up()
    reply = rig.chat()
    while not reply.done:
        assert rig.rollbacks < 30
        liars = [rig.device() if rig.station.barred_s(liar) else liar for liar in liars]
        for liar in liars:
            liar.lie = add_to_sums(1)
        rig.run(0.01)
    reply.assert_exact()


def false_sums(device):
    device.lie = add_to_sums(1)


def false_proofs(device):
    device.lie = lambda work, sums, proofs: (sums, proofs and flip_bit(proofs, 77))


def hanging_up(device):
    device.withholds = lambda wants: device.wire.close() or True


@pytest.mark.parametrize(
    ("fail", "right_pieces"), [(false_sums, 0), (false_sums, 6), (false_proofs, 0), (hanging_up, 0)]
)
def test_a_networks_new_ids_stop_getting_work_that_chats_wait_for(fail, right_pieces, monkeypatch):
    rig, spoilt, joined_at = Rig(), set(), {}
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
    while len(rig.devices) < 150:
        assert rig.rollbacks + len(spoilt) < 50 and len(rig.replies) < 50
        if reply.done:
            reply = rig.chat([len(rig.replies)], max_tokens=20)
        for at, rogue in enumerate(rogues):
            is_impatient = rig.now > joined_at.setdefault(rogue, rig.now) + 2  # Canaries ask for no proofs.
            if rig.station.barred_s(rogue) or not rogue.wire.open or is_impatient:
                rogue.alive, rogues[at] = False, rig.device()
            elif (
                manager.holders.get(seen := manager.devices.get(rogue.id))
                and seen.right_pieces >= right_pieces
            ):
                fail(rogue)
        rig.run(0.01)
    rig.finish(*rig.replies)


def test_new_ids_that_answer_late_and_leave_stop_getting_work_that_chats_wait_for(monkeypatch):
    rig, spoilt, due_at = Rig(), set(), {}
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
    while len(rig.devices) < 80:
        assert len(spoilt) < 50
        if reply.done:
            reply = rig.chat([len(rig.replies)], max_tokens=20)
        for at, rogue in enumerate(rogues):
            if rogue.withheld and rig.now > due_at.setdefault(rogue, rig.now + 0.5):
                rogue.wire.listener.say(messages.Goodbye())
                rogue.let_go()
                rogues[at] = rig.device()
            elif manager.holders.get(manager.devices.get(rogue.id)):
                rogue.withholds = lambda wants: True
        rig.run(0.02)
    rig.finish(*rig.replies)


@pytest.mark.parametrize("then", ["answer", "leave", "hang up", "never answer"])
@pytest.mark.parametrize("waves", [1, 3])
def test_late_newcomers_bring_probation_only_if_more_leave_than_their_network_has(then, waves):
    rig = Rig(rules=replace(RULES, most_pieces_after_drops=1000))
    rig.network = "shared"
    for wave in range(waves):
        late = [rig.device() for _ in range(6)]
        rig.warm_up()
        for device in late:
            device.withholds = lambda wants: True
        rig.chat([wave + 1])
        rig.run(3)
        assert wave or all(device.withheld for device in late)
        for device in late if then != "never answer" else ():
            if then == "leave":
                device.wire.listener.say(messages.Goodbye())
            if then != "hang up":
                device.let_go()
        rig.run(1)
        for device in late if then in ("leave", "hang up") else ():
            device.alive = False
            device.wire.close()
    rig.run(10)
    spells = rig.station.dispatcher._planner.probation._by_network.values()
    assert any(spell.pieces for spell in spells) == (waves > 1 and then in ("leave", "hang up"))


def test_a_liars_neighbours_keep_earning_and_a_new_one_gets_real_work():
    rig = Rig()
    rig.network = "shared"
    phones, liars = rig.phones(), [rig.device() for _ in range(3)]
    rig.warm_up()
    for liar in liars:
        false_sums(liar)
    rig.finish(rig.chat())
    assert all(map(rig.station.barred_s, liars))
    pools = [policy.pool for policy in rig.station.dispatcher._planner.policies.values()]
    newcomer = rig.device()
    rig.warm_up()
    assert all(newcomer.id in [holder.device.id for holder in pool.on_probation] for pool in pools)
    rig.finish(rig.chat([5, 6], max_tokens=40))
    assert all(pool.ranking.holders[0].device.id == newcomer.id for pool in pools)
    rig.run(3)
    assert all(rig.balances()[device.name] for device in (*phones, newcomer))


def after_many_lies(rig, liar, name="d0"):
    dispatcher = rig.stations[name].dispatcher
    seen = dispatcher._lease_manager.devices[liar.id]
    seen.right_pieces = rig.rules.most_pieces_after_lies
    for _ in range(20):
        dispatcher._planner.probation.on_lie(seen, rig.now)
    return [policy.pool for policy in dispatcher._planner.policies.values()]


def test_one_networks_lies_put_no_other_on_probation():
    rig = Rig()
    kept = rig.device()
    rig.warm_up()
    pools = after_many_lies(rig, kept)
    rig.phones()
    rig.warm_up()
    assert not any(pool.on_probation for pool in pools)


def test_a_device_keeps_its_right_work_when_it_redials():
    rig = Rig()
    rig.network = "shared"
    kept, veteran = rig.device(), rig.device()
    rig.warm_up()
    after_many_lies(rig, veteran)
    pools = after_many_lies(rig, kept)
    veteran.wire.close()
    rig.warm_up()
    assert all(len(pool.ranking.holders) == 2 for pool in pools)


def test_a_slow_holder_does_not_keep_those_on_probation_from_serving():
    rig = Rig()
    rig.network = "shared"
    kept, _ = rig.device(), rig.phones()
    rig.warm_up()
    pool, probation = after_many_lies(rig, kept)[0], rig.station.dispatcher._planner.probation
    pool.arrange(rig.now, probation=probation)
    [alone] = pool.ranking.holders
    alone.device.on(Event.UNFIT, rig.now)
    pool.arrange(rig.now, probation=probation)
    assert not pool.ranking.lacks_holders


@pytest.mark.parametrize("fail", [None, false_proofs, hanging_up])
def test_devices_on_probation_prove_rows_that_wait_and_no_row_waits_for_them(fail):
    def seconds_to_read(phones):
        rig = Rig()
        rig.network, rig.after_tick = "shared", lambda station: check_tables(station.dispatcher)
        kept = throttle(rig.device(delay_s=0.02), 0.004)
        idle = [throttle(phone, 0.004) for phone in rig.phones(phones)]
        rig.warm_up()
        pool, asker, began_at = after_many_lies(rig, kept)[0], Asker(rig), rig.now
        rig.run(1.5)
        for phone in idle if fail else ():
            fail(phone)
        for _ in range(20):
            asker.ask(*(asker.row() for _ in range(16)), prompt_tokens=600)
        rig.run_until(lambda: len(asker.checked_at) == 20)
        assert fail or len(pool.on_probation) == len(idle)
        assert fail or all(phone.right_pieces > 100 for phone in idle)  # Canaries alone give about 25.
        return rig.now - began_at - 1.5

    assert seconds_to_read(2) < (1.1 if fail else 0.7) * seconds_to_read(0)


def tell_credit(rig):
    """As the leader does."""
    for station in rig.stations.values():
        asked = {device for report in station.reports for device in report.on_probation}
        station.reports.clear()
        credited = asyncio.run(Balances(rig.store).totals(asked))
        station.tell(station.market, Grants(0, [], credited=credited))


@pytest.mark.parametrize("fault", ["a failover", "a restart"])
def test_right_work_counts_at_a_dispatcher_that_never_saw_it_and_a_new_id_has_none(fault):
    rig = Rig(dispatchers=2, rules=replace(RULES, most_pieces_after_lies=16))
    rig.network = "shared"
    veterans = rig.phones()
    rig.warm_up()
    rig.finish(rig.chat(max_tokens=40))
    rig.run(2)
    assert min(rig.balances().values()) >= 16
    successor = "d1" if fault == "a failover" else "d0"
    rig.restart("d0")
    liar, newcomer = rig.device(), rig.device()
    rig.warm_up()
    pools = after_many_lies(rig, liar, successor)

    def on_probation():
        rig.run(2)
        return {holder.device.id for pool in pools for holder in pool.on_probation}

    assert on_probation() == {device.id for device in (*veterans, newcomer)}
    tell_credit(rig)
    assert on_probation() == {newcomer.id}
    assert rig.stations[successor].dispatcher.metrics()["on_probation"] == 1


def test_the_log_says_once_that_most_of_a_working_cell_is_on_probation(caplog):
    rig = Rig()
    rig.network = "shared"
    kept, _ = rig.device(), rig.phones()
    rig.warm_up()
    rig.run(10)  # Its probes count as work for a while.
    after_many_lies(rig, kept)
    rig.run(2)
    assert "on probation" not in caplog.text
    rig.chat(max_tokens=40)
    rig.run(3)
    assert caplog.text.count(f"cell 0 has {SLICES} of its {SLICES + 1} holders on probation") == 1
