"""Promise 4. `Rig.settle` holds the ledger against each device's own count of its right pieces."""

import pytest

from shoal.model.experts.work import PROOFS, SUMS
from shoal.wire import frames, messages
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import Rig
from tests.store.fakes import Delay, away, direct


def fates(device, name):
    renewals = [renewal.fates for renewal in device.wire.told(messages.Renewal) if renewal.fates]
    return [each for told in device.wire.told(messages.Fates) + renewals for each in getattr(told, name)]


@pytest.fixture
def rig():
    rig = Rig()
    rig.holder, rig.spare = rig.device(), rig.device(delay_s=0.02)
    rig.warm_up()
    return rig


@pytest.fixture
def claim(rig):
    """The holder's claim for a call whose dispatcher died before it committed. Only the test sends it."""
    rig.holder.claims, rig.station.store.network = False, away
    rig.finish(rig.chat())
    rig.restart("d0")
    rig.run(3)
    for device in rig.devices:
        device.wire.listener.say(messages.Goodbye())
    rig.run(3)
    claims = map(rig.holder.claim_of, rig.holder.receipts.unclaimed)
    return max(claims, key=lambda claim: len(claim.sums))


def test_a_hedges_loser_is_credited_once(rig):
    rig.holder.withholds = lambda wants: True
    rig.finish(rig.chat())
    losers = {frames.unpack_result(frame)[0] for _, frame in rig.holder.withheld}
    rig.settle()
    assert losers
    assert losers <= set(fates(rig.holder, "late"))


def test_work_for_a_cancelled_chat_is_credited_once(rig):
    rig.holder.withholds = lambda wants: True
    reply = rig.chat()
    rig.run_until(lambda: rig.holder.withheld)
    reply.stop_on(rig.engine, rig.now)
    rig.settle()
    assert reply.tokens == []


def leave_with_an_unproved_sum(rig, lie=None):
    """The only holder answers a sum and leaves, so the chat waits for a proof."""
    holder = rig.device()
    rig.warm_up()
    holder.withholds, holder.lie = lambda wants: wants == SUMS, lie
    reply = rig.chat([5])
    rig.run_until(lambda: holder.withheld)
    holder.wire.listener.say(messages.Goodbye())
    holder.let_go()
    return holder, reply


@pytest.mark.parametrize("claims", [True, False])
def test_the_last_holder_is_paid_for_its_sums_when_it_leaves_though_a_chat_still_waits(claims):
    rig = Rig()
    holder, reply = leave_with_an_unproved_sum(rig)
    holder.claims = claims
    rig.run(rig.rules.proofs_timeout_s + 5)
    assert (holder.receipts.count == 0) == claims
    rig.device()
    rig.finish(reply)
    rig.run(3)
    assert rig.balances()[holder.name] == holder.earned_pieces
    assert not rig.rollbacks
    assert not set(fates(holder, "unchecked")) & set(fates(holder, "used"))
    rig.settle()


def test_a_wrong_sum_that_was_handed_back_is_still_caught():
    rig = Rig()
    holder, reply = leave_with_an_unproved_sum(rig, add_to_sums(1))
    holder.claims = False
    rig.run(rig.rules.proofs_timeout_s + 5)
    assert fates(holder, "unchecked")
    rig.device()
    rig.finish(reply)
    assert rig.station.barred_s(holder)
    rig.settle()


def test_a_result_that_is_sent_again_is_credited_once(rig):
    rig.finish(rig.chat())
    for frame in rig.holder.sent * 2:
        if frame[0] == frames.RESULT:
            rig.holder.wire.post(frame)
    rig.settle()
    told = fates(rig.holder, "used") + fates(rig.holder, "late")
    assert len(told) == len(set(told))


def test_a_result_that_the_dispatcher_gave_up_on_is_claimed(rig):
    rig.holder.withholds = lambda wants: True
    rig.finish(rig.chat())
    rig.run(70)
    rig.settle()
    assert fates(rig.holder, "claims_credited")


def test_a_sum_whose_proofs_never_come_is_claimed():
    rig = Rig()
    holder = rig.device()
    rig.warm_up()
    holder.withholds = lambda wants: wants == PROOFS
    reply = rig.chat([5])
    rig.run(1)
    reply.stop_on(rig.engine, rig.now)
    rig.run_until(lambda: fates(holder, "claims_credited"))
    rig.settle()


@pytest.mark.parametrize("network", [away, Delay()])
def test_nothing_is_acknowledged_until_it_is_committed(rig, network):
    rig.station.store.network = network
    rig.run(2)
    acknowledged = rig.holder.receipts.credited_pieces
    rig.finish(rig.chat())
    rig.run(5)
    assert rig.holder.receipts.credited_pieces == acknowledged < rig.holder.right_pieces
    rig.station.store.network = direct
    rig.settle()


@pytest.mark.parametrize("crash_after_s", [0.02, 0.5, 1.01, 1.5, 2.01])
def test_a_crash_before_or_after_the_commit_loses_and_doubles_nothing(rig, crash_after_s):
    reply = rig.chat(max_tokens=100)
    rig.run(crash_after_s)
    rig.restart("d0")
    rig.assert_acknowledged_is_durable()
    rig.finish(reply)
    rig.settle()


def test_a_write_that_lands_after_the_claims_doubles_nothing(rig):
    delay = rig.station.store.network = Delay()
    rig.finish(rig.chat())
    rig.run(2)
    rig.restart("d0")
    rig.settle()
    balances = rig.balances()
    delay.land()
    assert rig.balances() == balances


def test_a_replayed_claim_earns_once(rig, claim):
    before = rig.balances()[rig.holder.name]
    for _ in range(3):
        rig.holder.wire.post(frames.pack_claim(claim))
        rig.run(1.5)
    assert rig.balances()[rig.holder.name] == before + frames.INTERVAL.unpack_from(claim.ticket)[2]
    rig.settle()


@pytest.mark.parametrize("field", ["ticket", "hashes", "work", "sums", "proofs"])
def test_a_claim_with_any_part_changed_earns_nothing(rig, claim, field):
    before, right = rig.balances(), getattr(claim, field)
    forgeries = [flip_bit(right, bit) for bit in range(0, 8 * len(right), len(right) // 8)] + [right[:-1]]
    for forged in forgeries:
        if forged.ljust(len(right), b"\0") != right:
            rig.holder.wire.post(frames.pack_claim(claim._replace(**{field: forged})))
    rig.run(3)
    assert len(fates(rig.holder, "claims_refused")) >= len(forgeries) - 1
    rig.run(3)  # A claim that passed would be paid by now.
    assert rig.balances() == before


def test_someone_elses_claim_earns_nothing(rig, claim):
    before = rig.balances()
    rig.spare.wire.post(frames.pack_claim(claim))
    rig.run(3)
    assert fates(rig.spare, "claims_refused") == [claim.id]
    rig.run(3)
    assert rig.balances() == before


def test_a_claim_never_feeds_a_token():
    rig = Rig()
    holder = rig.device()
    rig.warm_up()
    holder.withholds = lambda wants: True
    reply = rig.chat([5], max_tokens=1)
    rig.run(1)
    for receipt in holder.wire.listener.awaiting.calls.values():
        holder.wire.post(frames.pack_claim(holder.claim_of(receipt)))
    rig.run(3)
    assert fates(holder, "claims_credited")
    assert rig.station.answers == 0
    holder.let_go()
    rig.finish(reply)
    rig.settle()


def test_sums_whose_proofs_only_wait_their_turn_are_paid_with_no_claim():
    rig = Rig()
    summer, _ = rig.device(), rig.phones()
    rig.warm_up()
    policies = rig.station.dispatcher._planner.policies.values()
    for policy in policies:
        policy.deal = lambda *_: None
    reply = rig.chat(max_tokens=4)
    rig.run(rig.rules.proofs_timeout_s + 10)
    assert summer.receipts.count and not reply.tokens
    for policy in policies:
        del policy.deal
    rig.finish(reply)
    rig.run(3)
    assert not summer.receipts.count and not fates(summer, "unchecked")
    rig.settle()
