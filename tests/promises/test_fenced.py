"""Promise 3: a result is judged when it arrives, and is used only under a lease that is live then."""

import pytest

from shoal.dispatch.devices.leases import LeaseSet
from shoal.dispatch.planning.policy import Policy
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy
from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire import messages
from shoal.wire.market_messages import STAND_IN_SERIAL, Grant, Grants, Lead
from tests.dispatch.asking import Asker
from tests.promises.rig import Rig
from tests.promises.station import Link
from tests.promises.wires import LEASE_S


@pytest.fixture(params=[WholeProofPolicy, Policy])
def rig(request):
    """One device is the only holder of everything, and a chat is under way."""
    rig = Rig(policy=request.param)
    rig.holder = rig.device()
    rig.warm_up()
    rig.reply = rig.chat(max_tokens=40)
    rig.run_until(lambda: len(rig.reply.tokens) >= 2)
    return rig


def lease_ids(device):
    return {lease for lease, _ in device.wire.told(messages.Leases)[-1].leases}


def stall(rig):
    """Runs until the chat can go no further without the results that the holder has kept back."""
    rig.holder.withholds = lambda wants: True
    rig.run(1.5)
    assert rig.holder.withheld
    return list(rig.reply.tokens), rig.station.answers


def test_the_only_holder_is_paused_past_its_lease_and_then_answers(rig):
    holder, old_ids = rig.holder, lease_ids(rig.holder)
    before = stall(rig)
    holder.pause()
    rig.run(LEASE_S + 2)
    holder.let_go()
    rig.run(3)
    assert rig.station.pieces("stale")
    assert (rig.reply.tokens, rig.station.answers) == before
    holder.wake()
    rig.finish(rig.reply)
    assert lease_ids(holder)
    assert not lease_ids(holder) & old_ids
    rig.settle()


def test_a_result_that_left_in_time_is_judged_after_the_revocation(rig):
    before = stall(rig)
    slots, rig.holder.slots = rig.holder.slots, []
    rig.holder.let_go()
    rig.grant(rig.holder)
    rig.run(3)
    assert rig.station.pieces("stale")
    assert (rig.reply.tokens, rig.station.answers) == before
    rig.holder.slots = slots
    rig.grant(rig.holder)
    rig.finish(rig.reply)
    rig.settle()


def answer_after_a_revocation(kind, may_run_ahead):
    """The results of one kind come without their leases, and are all that a bundle still lacks."""
    rig = Rig()
    holder = rig.device()
    rig.warm_up()
    holder.withholds, asker = lambda wants: wants == kind, Asker(rig)
    asker.ask(asker.row(), may_run_ahead=may_run_ahead)
    rig.run(0.5)
    assert holder.withheld
    holder.slots = []
    rig.grant(holder)
    holder.let_go()
    rig.run(3)
    return asker


@pytest.mark.parametrize("may_run_ahead", [False, True])
@pytest.mark.parametrize("kind", [SUMS, PROOFS], ids=["sums", "proofs"])
def test_no_later_step_uses_a_stale_result_and_the_rig_would_notice(kind, may_run_ahead, monkeypatch):
    assert not answer_after_a_revocation(kind, may_run_ahead).checked_at
    monkeypatch.setattr(LeaseSet, "honours", lambda self, ids, now: True)
    with pytest.raises(AssertionError, match="without a lease"):
        answer_after_a_revocation(kind, may_run_ahead)


def test_a_new_lease_on_the_same_slice_does_not_revive_an_old_call(rig):
    stall(rig)
    old_results, rig.holder.withheld = rig.holder.withheld, []
    for slots in [], rig.holder.slots:
        rig.holder.slots = slots
        rig.grant(rig.holder)
    rig.run(1)
    answers = rig.station.answers
    for wire, frame in old_results:
        wire.post(frame)
    rig.run(1)
    assert rig.station.answers == answers
    rig.holder.let_go()
    rig.finish(rig.reply)
    rig.settle()


def test_a_paused_dispatcher_honours_no_lease_that_ran_out_meanwhile(rig):
    """The results left in time, and heartbeats lie unread before and behind them."""
    old_ids = lease_ids(rig.holder)
    stall(rig)
    rig.station.pause()
    rig.run(1.5)
    rig.holder.let_go()
    rig.run(LEASE_S)
    answers = rig.station.answers
    rig.station.wake()
    assert rig.station.answers == answers
    rig.finish(rig.reply)
    assert not lease_ids(rig.holder) & old_ids
    rig.settle()
    assert rig.station.pieces("stale")


def test_leases_are_renewed_without_the_market_and_come_back_after_a_redial(rig):
    ids, rig.grant = lease_ids(rig.holder), lambda device: None
    rig.run(3 * LEASE_S)
    assert lease_ids(rig.holder) == ids
    rig.holder.wire.close()
    rig.finish(rig.chat(seed=2))


def test_a_deposed_markets_grants_are_ignored():
    rig = Rig()
    device, station = rig.device(), rig.station
    successor, returned = Link(lambda report: None), Link(lambda report: None)
    rig.warm_up()
    ids = lease_ids(device)
    station.tell(successor, Lead(rig.epoch + 1))
    station.tell(returned, Lead(rig.epoch))
    assert (station.market.closed, returned.closed, successor.closed) == (True, True, False)
    revocation = Grants(10**6, [Grant(device.id, [], barred_s=60)])
    station.tell(station.market, revocation)
    station.tell(returned, revocation)
    assert (lease_ids(device), rig.station.barred_s(device)) == (ids, 0)
    station.tell(successor, revocation)
    assert (lease_ids(device), rig.station.barred_s(device)) == (set(), 60)


def test_a_stand_in_leads_only_where_no_market_of_its_epoch_does():
    rig = Rig()
    station = rig.station
    copy, needed, returned, newer = (Link(lambda report: None) for _ in range(4))
    rig.warm_up()
    station.tell(copy, Lead(rig.epoch, stands_in=True))
    assert (station.market.closed, copy.closed) == (False, True)
    station.dispatcher.on_link_closed(station.market)
    station.tell(needed, Lead(rig.epoch, stands_in=True))
    assert not needed.closed
    station.tell(returned, Lead(rig.epoch))
    assert (needed.closed, returned.closed) == (True, False)
    station.tell(newer, Lead(rig.epoch + 1, stands_in=True))
    assert (returned.closed, newer.closed) == (True, False)


def test_a_stand_in_changes_leases_but_not_what_the_market_has_told_a_device():
    rig = Rig()
    device, station, stand_in = rig.device(), rig.station, Link(lambda report: None)
    rig.warm_up()
    connected = station.dispatcher._lease_manager.devices[device.id]
    told = connected.assignment
    station.dispatcher.on_link_closed(station.market)
    station.tell(stand_in, Lead(rig.epoch, stands_in=True))
    station.tell(stand_in, Grants(STAND_IN_SERIAL, [Grant(device.id, connected.grant.slots[:1])]))
    assert len(lease_ids(device)) == 1 < len(told.slices) and connected.assignment is told


def test_a_lease_ends_at_the_instant_of_its_term():
    leases = LeaseSet(30, now=0)
    leases.hold(["a"], now=0)
    ids = frozenset(leases.by_hash.values())
    assert leases.honours(ids, 29.999)
    assert not leases.honours(ids, 30)
    leases.renew(30)
    leases.hold(["a"], 30)
    assert not leases.honours(ids, 30)
