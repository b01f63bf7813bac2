"""The promises, while batches of proofs are compact."""

from dataclasses import replace

import pytest

from shoal.model.experts.compact_numpy import MAGIC
from shoal.model.experts.packing import PROOF_BITS, pack, split, unpack
from shoal.model.experts.work import HEADER, PROOFS
from shoal.wire import frames
from tests.promises.lies import flip_bit
from tests.promises.rig import Rig
from tests.promises.station import RULES
from tests.promises.toys import HIDDEN, SLICES, TOP_K, shaped_toy, toy, weights
from tests.promises.wires import NEXT_DOOR_S, Wire

PROMPT = range(5, 105)
WIDTH = 32


def rounded_toy():
    return shaped_toy(2 * SLICES, 2, TOP_K, HIDDEN, arithmetic=2)


def make_rig(model=None, rules=RULES):
    model = model or rounded_toy()
    rig = Rig(models=[model], rules=rules)
    rig.gpu, rig.provers = rig.device(model=model), rig.phones(copies=2, model=model)
    rig.warm_up()
    return rig


def chat(rig):
    return rig.chat(PROMPT, model=rig.models[0])


def is_compact(frame):
    return frame[0] == frames.RESULT and frames.unpack_result(frame)[2].startswith(MAGIC)


def compact_results(devices):
    return [frame for device in devices for frame in device.sent if is_compact(frame)]


def tamper(device, change):
    """`change` gives what goes out in place of a compact result, if anything does."""
    intercept = device.intercept

    def tampering(wire, frame):
        is_withheld = intercept(wire, frame)
        if is_compact(frame) and (changed := change(frame)):
            wire.post(changed)
        return is_withheld or is_compact(frame)

    device.intercept = tampering


@pytest.fixture
def calls(monkeypatch):
    sent, send_down = [], Wire._send_down

    def noting(wire, frame):
        if frame[0] == frames.CALL:
            sent.append(frame)
        send_down(wire, frame)

    monkeypatch.setattr(Wire, "_send_down", noting)
    return sent


def test_just_the_calls_for_sixteen_proofs_are_compact_and_each_is_paid_once(calls):
    rig = make_rig()
    rig.finish(chat(rig))
    rig.settle()
    for frame in calls:
        _, pieces, _, wants = HEADER.unpack_from(frames.unpack_call(frame)[4])
        assert bool(frames.nonce_of(frame)) == (wants == PROOFS and pieces >= 16)
    assert len(compact_results(rig.devices)) == len(list(filter(frames.nonce_of, calls))) > 0


@pytest.mark.parametrize(("model", "is_on"), [(toy, True), (rounded_toy, False)])
def test_an_earlier_version_and_a_cluster_that_says_no_get_exact_proofs(calls, model, is_on):
    rig = make_rig(model(), replace(RULES, compact_proofs=is_on))
    rig.finish(chat(rig))
    assert not any(map(frames.nonce_of, calls))


def test_a_device_next_door_sends_exact_proofs(calls):
    rig = Rig(models=[rounded_toy()])
    rig.device(delay_s=NEXT_DOOR_S, model=rounded_toy())
    rig.warm_up()
    rig.finish(chat(rig))
    assert not any(map(frames.nonce_of, calls))


def test_a_large_probe_is_compact_too():
    model = shaped_toy(32, 1, TOP_K, HIDDEN, arithmetic=2)
    rig = make_rig(model)
    assert compact_results([rig.gpu]) and rig.gpu.receipts.probe_pieces >= 32


def test_a_lone_chat_is_no_slower():
    rigs = [make_rig(rules=replace(RULES, compact_proofs=is_on)) for is_on in (False, True)]
    for rig in rigs:
        rig.finish(rig.chat(max_tokens=20, model=rounded_toy()))
    assert rigs[0].replies[0].heard_at == rigs[1].replies[0].heard_at


@pytest.mark.parametrize("bit", [0, 50, -5000, -100], ids=["mark", "value", "message", "blend"])
def test_a_wrong_proof_vouches_for_nothing_earns_nothing_and_bars_its_device(bit):
    rig = make_rig(rules=replace(RULES, least_compact_pieces=1))

    def flip(frame):
        call, sums, proofs = frames.unpack_result(frame)
        return frames.pack_result(call, sums, flip_bit(proofs, bit))

    for device in rig.devices:
        tamper(device, flip)
    reply = chat(rig)
    rig.run(10)
    assert reply.tokens == [] and rig.station.pieces("wrong") and not rig.station.pieces("used")
    assert all(map(rig.station.barred_s, rig.devices))
    assert not any(rig.balances()[prover.name] for prover in rig.provers)
    rig.device(model=rounded_toy())
    rig.finish(reply)


def test_an_overdue_proof_is_hedged_under_a_new_nonce_and_its_claim_is_paid_once(calls):
    rig = make_rig()
    silent = rig.provers[:SLICES]
    for device in silent:
        tamper(device, lambda frame: None)
    rig.finish(chat(rig))
    nonces = list(filter(None, map(frames.nonce_of, calls)))
    assert compact_results(silent) and len(set(nonces)) == len(nonces) > len(compact_results(silent))
    for device in silent:
        device.wire.close()
    rig.settle()
    assert any(frame[0] == frames.CLAIM for device in silent for frame in device.sent)


def test_a_proof_of_other_accumulators_is_refused_even_if_they_round_alike():
    rig = make_rig()

    def lie(work, sums, proofs):
        *earlier, last = split(proofs, WIDTH)
        is_batch = len(earlier) >= 16
        return sums, b"".join(earlier) + pack(unpack(last, WIDTH, PROOF_BITS) ^ is_batch)

    for liar in rig.provers[:SLICES]:
        liar.lie = lie
    rig.finish(chat(rig))
    assert any(device.lies_told for device in rig.devices)
    assert all(bool(rig.station.barred_s(device)) == bool(device.lies_told) for device in rig.devices)
    rig.settle()


def test_devices_that_agree_on_other_weights_change_no_reply():
    """Their sums fit their proofs, and their sumchecks are flawless. Only the keys can tell."""
    rig = make_rig(rules=replace(RULES, least_compact_pieces=1))
    others = {
        name: type(held)({**held.common_tensors(), "gate_up": ~held.gate_up, "down": held.down})
        for name, held in weights(rounded_toy()).items()
    }
    ring = [rig.gpu, *rig.provers[:SLICES]]
    for liar in ring:
        liar.slice_cache.slices.update({name: others[name] for name in liar.slice_cache.slices})
        liar.wire.listener.forget_slices()
    rig.finish(chat(rig))
    assert rig.rollbacks and all(map(rig.station.barred_s, ring))
    assert not any(map(rig.station.barred_s, rig.provers[SLICES:]))


def test_a_worker_of_the_first_revision_is_never_leased_a_rounded_slice(monkeypatch):
    """Even if a market grants it one. A browser would compute it unrounded, and be barred."""
    monkeypatch.setattr("shoal.wire.credentials.ARITHMETIC_LEVEL", 1)
    rig = Rig(models=[toy(), rounded_toy()])
    with_old, with_new = rig.device(), rig.device(model=rounded_toy())
    rig.warm_up()
    rig.finish(rig.chat())
    assert with_old.wire.listener.leases and not with_new.wire.listener.leases and not with_new.works
