"""Promise 4, against devices that want credit for which no chat asked."""

import copy

import pytest

from shoal.dispatch import limits
from shoal.dispatch.devices.tickets import verify_ticket
from shoal.wire import frames, messages
from shoal.worker.receipts import Awaiting, Receipt, Receipts
from tests.promises.lies import flip_bit
from tests.promises.rig import Rig
from tests.store.fakes import away


def flap_holdings(device):
    device.wire.listener.say(messages.Holdings([]))
    device.wire.listener.say(messages.Holdings(list(device.slice_cache.slices)))


def hang_up_before_the_fates(device):
    device.wire.close()


@pytest.mark.parametrize(("trick", "every_s"), [(flap_holdings, 0.04), (hang_up_before_the_fates, 1.5)])
def test_without_chats_nothing_is_earned(trick, every_s):
    rig = Rig()
    device = rig.device()
    for _ in range(int(15 / every_s)):
        rig.run(every_s)
        trick(device)
    rig.run(2)
    rig.settle()
    assert device.right_pieces > 0
    assert rig.balances() == {device.name: 0}


def test_no_work_of_a_chat_passes_as_a_probe():
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    rig.chat(seed=1)
    rig.finish(*rig.replies)
    rig.run(2)
    rig.settle()
    shape = rig.models[0].manifest.architecture
    assert rig.balances()[device.name] >= len(rig.replies[0].tokens) * shape.layers * shape.top_k > 0


def decline_calls(device):
    """Returns the list that gets the receipt of each."""
    declined, receive = [], device.receive

    def decline(wire, frame):
        if frame[0] != frames.CALL:
            return receive(wire, frame)
        call, _, ticket, lease_ids, work = frames.unpack_call(frame)
        hashes = [wire.listener.leases[lease] for lease in frames.unpack_lease_ids(lease_ids)]
        declined.append(Receipt(ticket, bytes.fromhex("".join(hashes)), work))
        return wire.listener.say(messages.Decline(call))

    device.receive = decline
    return declined


def chats_pieces(rig, device, receipts):
    """Those of the receipts' pieces that are no probe's."""
    tickets = [verify_ticket(rig.ticket_secrets, device.id, each.claim(0, b"", b"")) for each in receipts]
    return sum(ticket.pieces for ticket in tickets if not ticket.is_probe)


@pytest.mark.parametrize("fault", ["none", "a restart", "a restart without the store"])
def test_a_declined_call_is_paid_once_however_often_it_is_claimed(fault):
    rig = Rig(dispatchers=2)
    shirker, _ = rig.device(), rig.device(delay_s=0.02)
    rig.warm_up()
    if fault == "a restart without the store":
        rig.station.store.network = away
    declined = decline_calls(shirker)
    rig.finish(rig.chat())
    if fault != "none":
        rig.run(1.1)
        for name in rig.names:
            rig.restart(name)
        rig.run(2)
    claimed = list(declined)
    for wire in [*shirker.wires.values()] * 2:
        shirker.receipts.restore(map(copy.copy, claimed))
        wire.listener.claim(len(claimed))
        rig.run(3)
    assert shirker.receipts.refused_pieces == 0
    assert rig.balances()[shirker.name] == chats_pieces(rig, shirker, claimed) > 0
    assert shirker.receipts.credited_pieces == 4 * rig.balances()[shirker.name]


def test_a_wrong_answer_earns_only_by_a_right_claim_and_its_bar_stays():
    rig = Rig()
    liar, _ = rig.device(), rig.device(delay_s=0.02)
    rig.warm_up()
    liar.lie = lambda work, sums, proofs: (sums and flip_bit(sums, 40), flip_bit(proofs, 40))
    receipts = {}
    rig.chat()
    rig.run_until(lambda: receipts.update(liar.wire.listener.awaiting.calls) or rig.station.barred_s(liar))
    liar.told.clear()
    rig.run(3)
    assert rig.balances()[liar.name] == 0
    liar.receipts.restore(Receipt(each.ticket, each.hashes, each.work) for each in receipts.values())
    rig.run(8)
    assert any(frame[0] == frames.CLAIM for frame in liar.sent)
    assert rig.balances()[liar.name] == chats_pieces(rig, liar, receipts.values()) > 0
    assert rig.station.barred_s(liar) > 0


@pytest.mark.parametrize("field", ["ticket", "proofs"])
def test_a_false_claim_bars_its_device(field):
    rig = Rig()
    device = rig.device()
    rig.warm_up()
    rig.station.store.network = away
    rig.finish(rig.chat())
    claim = device.claim_of(next(iter(device.wire.listener.awaiting.calls.values())))
    device.wire.post(frames.pack_claim(claim._replace(**{field: flip_bit(getattr(claim, field), 40)})))
    rig.run(1)
    assert rig.station.barred_s(device) > 0


def test_a_device_without_room_for_a_receipt_declines_and_loses_nothing():
    rig = Rig()
    cramped, _ = rig.device(), rig.device(delay_s=0.02)
    cramped.receipts = Receipts(max_bytes=20_000)
    cramped.wire.close()
    rig.run(2)
    rig.warm_up()
    rig.station.store.network = away
    rig.finish(*(rig.chat(seed=seed, max_tokens=40) for seed in range(3)))
    assert any(b'"decline"' in frame for frame in cramped.sent)
    rig.restart("d0")
    rig.run(3)
    assert cramped.receipts.refused_pieces == 0
    rig.run_until(lambda: cramped.receipts.credited_pieces)
    rig.run(5)
    assert rig.balances()[cramped.name] == cramped.receipts.credited_pieces


def test_another_clusters_receipts_are_not_claimed():
    receipts, awaiting = Receipts(), Awaiting("first")
    receipts.follow("first")
    receipts.keep(awaiting, 1, Receipt(bytes(frames.TICKET_BYTES), bytes(32), b"work"))
    receipts.orphan(awaiting)
    receipts.follow("first")
    assert (receipts.count, receipts.needed_slices()) == (1, {"0" * 64})
    receipts.follow("rebuilt")
    assert (receipts.count, receipts.needed_slices()) == (0, set())


def test_results_that_outlast_the_dispatchers_memory_of_their_calls_are_credited(monkeypatch):
    monkeypatch.setattr(limits, "CALLS_GIVEN_UP", 1)
    rig = Rig()
    slow, _ = rig.device(), rig.device(delay_s=0.02)
    rig.warm_up()
    slow.withholds, first_wire = lambda wants: True, slow.wire
    rig.finish(rig.chat())
    rig.run(70)
    assert not first_wire.open
    rig.settle()
    assert rig.balances()[slow.name] > 0


@pytest.mark.parametrize(("trick", "every_s"), [(flap_holdings, 0.04), (hang_up_before_the_fates, 1.5)])
def test_with_chats_a_trick_earns_no_more_than_they_asked(trick, every_s):
    def earned(trick, devices):
        rig = Rig()
        device, *_ = [rig.device() for _ in range(devices)]
        rig.warm_up()
        for turn in range(int(12 / every_s)):
            if turn % int(3 / every_s) == 0:
                rig.chat(seed=turn)
            rig.run(every_s)
            trick(device)
        rig.finish(*rig.replies)
        rig.run(2)
        rig.settle()
        return rig.balances()[device.name]

    assert earned(trick, devices=2) <= earned(lambda device: None, devices=1)
