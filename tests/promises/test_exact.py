"""Promise 1: whatever devices send, a reply is the reference's. Promise 5: without a holder, it waits."""

import pytest

from shoal.model.experts.work import HEADER, PROOFS, SUMS
from shoal.wire.row_messages import Verdict
from tests.dispatch.asking import Asker
from tests.engine.drafters import Oracle
from tests.promises.lies import add_to_sums, flip_bit
from tests.promises.rig import FAR_S, Rig
from tests.promises.toys import SLICES, toy, weights


@pytest.fixture
def split():
    """A near holder of everything gives the sums, and far phones give the proofs."""
    rig = Rig(dispatchers=2)
    rig.gpu, rig.provers = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    return rig


def withhold_proofs(rig):
    for device in rig.devices:
        device.withholds = lambda wants: wants == PROOFS


@pytest.mark.parametrize("bit", [0, 9, 16, 101, -8, -1])
@pytest.mark.parametrize("part", ["sums", "proofs"])
def test_one_flipped_bit_is_refused(part, bit):
    rig = Rig()
    summer, provers = rig.device(), rig.phones()
    liar = summer if part == "sums" else provers[0]
    rig.warm_up()
    reply = rig.chat()
    if part == "sums":
        liar.lie = lambda work, sums, proofs: (sums and flip_bit(sums, bit), proofs)
    else:
        liar.lie = lambda work, sums, proofs: (sums, flip_bit(proofs, bit))
    rig.finish(reply)
    assert rig.station.barred_s(liar)
    assert not any(rig.station.barred_s(device) for device in rig.devices if device is not liar)
    rig.settle()
    assert liar.receipts.refused_pieces


@pytest.mark.parametrize("proven_first", [False, True])
def test_another_versions_weights_are_never_used(proven_first):
    rig = Rig()
    stale = rig.device()
    rig.phones()
    if proven_first:
        rig.warm_up()
    other = dict(zip(weights(toy()), weights(toy(1)).values(), strict=True))
    stale.slice_cache.slices.update(other)
    stale.wire.listener.forget_slices()
    rig.finish(rig.chat())
    assert rig.station.barred_s(stale)


def test_two_versions_run_side_by_side_each_on_its_own_holders():
    rig = Rig(models=[toy(), toy(1)])
    rig.device()
    rig.warm_up()
    old, new = rig.chat(), rig.chat(model=toy(1))
    rig.finish(old)
    rig.run(2)
    assert (new.tokens, bool(new.waiting_for)) == ([], True)
    rig.device(model=toy(1))
    rig.finish(new)
    assert new.digest != old.digest


def test_a_lie_in_one_sum_of_a_bundle_is_rolled_back_and_earns_the_whole_call_nothing():
    rig = Rig(drafter=Oracle())
    gpu, provers = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    replies = [rig.chat(max_tokens=40, seed=seed) for seed in range(6)]
    rig.run_until(lambda: all(reply.tokens for reply in replies))
    gpu.lie = add_to_sums(1, least_rows=2)
    rig.finish(*replies)
    assert rig.rollbacks
    assert rig.station.barred_s(gpu) and not any(map(rig.station.barred_s, provers))
    rig.settle()
    assert gpu.receipts.refused_pieces


@pytest.mark.parametrize("amount", [1, 1 << 54])
def test_a_lying_sum_is_rolled_back_and_only_its_device_is_barred(split, amount):
    split.gpu.lie = add_to_sums(amount)
    split.finish(split.chat())
    assert split.rollbacks
    assert split.station.barred_s(split.gpu)
    assert not any(map(split.station.barred_s, split.provers))
    split.settle()


def test_no_token_and_no_prefix_rests_on_a_sum_without_its_proofs(split):
    split.finish(split.chat(range(10, 25), max_tokens=1))
    split.run(1)
    split.gpu.lie = add_to_sums(1 << 20)
    withhold_proofs(split)
    first = split.chat(range(10, 26))
    split.run(1)
    assert split.gpu.lies_told
    assert first.tokens == []
    second = split.chat(range(10, 30))
    assert second.cached_tokens == 15
    for device in split.devices:
        device.let_go()
    split.finish(first, second)
    split.settle()


def test_a_lying_prover_is_barred_and_the_sum_still_counts(split):
    liars = split.provers[:SLICES]
    for liar in liars:
        liar.lie = lambda work, sums, proofs: (sums, flip_bit(proofs, 40))
    split.finish(split.chat(max_tokens=20))
    caught = [liar for liar in liars if liar.lies_told]
    assert caught
    split.settle()
    assert all(any(station.barred_s(liar) for station in split.stations.values()) for liar in caught)
    assert (split.station.barred_s(split.gpu), split.rollbacks) == (0, 0)


@pytest.mark.parametrize("lying", [False, True])
def test_the_dispatcher_dies_before_its_verdict(split, lying):
    if lying:
        split.gpu.lie = add_to_sums(1)
    split.station.withholds = lambda message: isinstance(message, Verdict)
    reply = split.chat([5])
    split.run_until(lambda: split.station.withheld)
    assert reply.tokens == []
    split.gpu.lie = None
    split.station.crash()
    split.finish(reply)
    assert bool(split.rollbacks) == lying
    split.settle()


@pytest.mark.parametrize("lying", [False, True])
def test_verdicts_may_come_late_backwards_and_twice(split, lying):
    station = split.station
    if lying:
        split.gpu.lie = add_to_sums(1)
    station.withholds = lambda message: isinstance(message, Verdict)
    reply = split.chat([5])
    split.run(1)
    assert station.withheld
    assert reply.tokens == []
    station.withholds = lambda message: False
    for verdict in station.withheld[::-1] * 2:
        station.deliver(verdict, station.peer)
    split.finish(reply)


@pytest.mark.parametrize("answers_after_s", [0.01, 0.02, 0.03, 0.05, 0.1, 1.0])
def test_a_hedge_with_another_grouping_races_the_first_call(answers_after_s):
    rig = Rig()
    whole = rig.device()
    for slices, delay_s in ([0, 1], 0.004), ([1, 2], FAR_S), ([2, 3], 2 * FAR_S), ([3, 0], 2 * FAR_S):
        rig.device(slices, delay_s)
    rig.warm_up()
    replies = [rig.chat(seed=seed) for seed in range(3)]
    for _ in range(5):
        whole.withholds = lambda wants: wants == SUMS
        rig.run(answers_after_s)
        whole.let_go()
        rig.run(0.005)
    rig.finish(*replies)
    rig.settle()


def test_a_sum_that_overlaps_an_earlier_one_is_not_used_and_its_other_picks_are_asked_for_again():
    rig = Rig()
    phones, asker = rig.phones(), Asker(rig)
    rig.warm_up()
    for phone in phones:
        phone.pause()
    bundle = asker.ask(asker.row([0, 2, 4, 6]))
    whole = rig.device(delay_s=0.05)
    rig.run_until(lambda: any(HEADER.unpack_from(work)[1::2] == (4, SUMS) for work in whole.works))
    phones[0].wake()
    rig.run(1)
    assert bundle in asker.checked_at
    assert (3, SUMS) in {HEADER.unpack_from(work)[1::2] for work in whole.works}


@pytest.mark.parametrize("prompt", [[5], range(5, 45)])
def test_an_uncovered_slice_holds_its_chats_until_it_has_a_holder(prompt):
    rig = Rig()
    rig.device(range(1, SLICES))
    rig.warm_up()
    reply = rig.chat(prompt)
    rig.run(10)
    assert reply.tokens == []
    assert reply.waiting_for in {layer[0].name for layer in toy().manifest.slices}
    rig.device([0])
    rig.finish(reply)
    rig.settle()


def test_a_stuck_row_finds_the_holder_that_only_the_standby_has():
    rig = Rig(dispatchers=2)
    device = rig.device()
    rig.warm_up()
    reply = rig.chat()
    device.wires["d0"].post = lambda frame: None
    rig.finish(reply)
    assert rig.stations["d1"].pieces("used")
