import os

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.experts import expert_numpy, proof_numpy
from shoal.model.experts.expert import Slice, compute, encode_slice
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.packing import SUM_BITS, pack, unpack
from shoal.model.experts.proof import Checker, P, add_up, key_shape, mix_totals
from shoal.model.experts.work import PROOFS, SUMS, encode_work
from tests.model.expert_backends import backend, path  # noqa: F401
from tests.model.expert_cases import checker_for, random_slices, random_tensors, random_work, wild_work

FUZZ_ROUNDS = int(os.environ.get("FUZZ_ROUNDS", 300))


@pytest.fixture(scope="module")
def toy():
    return random_slices(np.random.default_rng(0), 64, 32)


def flips(data):
    for bit in range(8 * len(data)):
        flipped = bytearray(data)
        flipped[bit // 8] ^= 1 << bit % 8
        yield bytes(flipped)


def random_secret(rng, length):
    return rng.choice([0, P - 1, *rng.integers(0, P, 6)], length).astype("<u8").tobytes()


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize("shape", [(16, 16), (80, 48), (576, 192)], ids=str)
def test_honest_results_pass(shape):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape)
    checker, keys = checker_for(slices)
    for _ in range(15):
        work = encode_work(wild_work(rng, slices))
        assert checker.check(keys, work, *compute(slices, work))


@pytest.mark.usefixtures("backend")
def test_every_flipped_bit_is_refused():
    rng = np.random.default_rng(1)
    slices = random_slices(rng, 32, 16)
    checker, keys = checker_for(slices)
    call = random_work(rng, slices, 2, 1)
    work = encode_work(
        call._replace(rows=[call.rows[0]._replace(values=np.zeros(32, np.int8)), call.rows[1]])
    )
    sums, proofs = compute(slices, work)
    assert checker.check(keys, work, sums, proofs)
    assert not any(
        checker.check(keys, work, wrong, proofs) for wrong in [*flips(sums), sums[:-1], sums + b"\0"]
    )
    assert all(
        checker.terms(keys, work, wrong) is None for wrong in [*flips(proofs), proofs[:-1], proofs + b"\0\0"]
    )


@pytest.mark.usefixtures("backend")
def test_a_sum_that_is_off_by_any_power_of_two_is_refused(toy):
    """Modulo 2^64, the high powers would often pass."""
    checker, keys = checker_for(toy)
    work = encode_work(random_work(np.random.default_rng(2), toy, 1, 8))
    sums, proofs = compute(toy, work)
    for error in [*(2**power for power in range(62)), P]:
        assert not checker.check(keys, work, pack(unpack(sums, 64, SUM_BITS) + error), proofs)


@pytest.mark.usefixtures("backend")
@pytest.mark.parametrize("name", ["gate_up", "down", "gate_up_scales", "down_scales"])
def test_the_results_of_other_weights_are_refused(name):
    rng = np.random.default_rng(3)
    tensors = random_tensors(rng, 1, 64, 32)
    slices = (Slice.from_bytes(encode_slice(0, 0, **tensors)),)
    checker, keys = checker_for(slices)
    for _ in range(20):
        changed = tensors[name].copy()
        if changed.dtype == np.int8:
            changed.flat[rng.integers(changed.size)] ^= 1
        else:
            changed *= np.float32(1.1)
        work = encode_work(random_work(rng, slices, 4, 1))
        result = compute((Slice.from_bytes(encode_slice(0, 0, **tensors | {name: changed})),), work)
        assert result != compute(slices, work)
        assert not checker.check(keys, work, *result)


@pytest.mark.usefixtures("backend")
def test_one_devices_sum_is_checked_by_the_proofs_of_others(toy):
    checker, keys = checker_for(toy)
    work = random_work(np.random.default_rng(4), toy, 1, 8, SUMS)
    terms = []
    for pick in work.rows[0].picks:
        alone = encode_work(work._replace(wants=PROOFS, rows=[work.rows[0]._replace(picks=[pick])]))
        terms += checker.terms(keys, alone, compute(toy, alone)[1])
    sums, _ = compute(toy, encode_work(work))
    assert checker.read_sums(sums, 1) == [(sums, sum(terms) % P)]


def test_keys_belong_to_one_secret_and_one_shape(toy):
    stored = Checker(b"one", 64, 32).make_keys(toy[0])
    assert key_shape(stored) == (64, 32)
    assert stored == Checker(b"one", 64, 32).make_keys(toy[0])
    assert stored != Checker(b"two", 64, 32).make_keys(toy[0])
    with pytest.raises(BadInput, match="another secret"):
        Checker(b"two", 64, 32).load_keys(stored)
    with pytest.raises(BadInput, match="shape"):
        Checker(b"one", 64, 16).load_keys(stored)
    with pytest.raises(BadInput, match="shape"):
        Checker(b"one", 64, 16).make_keys(toy[0])


@pytest.mark.usefixtures("backend")
def test_a_malformed_sum_is_not_mixed():
    with pytest.raises(BadInput, match="malformed"):
        mix_totals(bytes([0, 0, 0]), 16)
    with pytest.raises(BadInput, match="malformed"):
        add_up([[bytes([0, 0, 0])] * 2], 16)


@pytest.mark.usefixtures("path")
def test_c_gives_the_keys_and_residues_of_numpy_at_the_extremes():
    rng = np.random.default_rng(5)
    for lines, width in [(16, 16), (96, 208), (65536, 16)]:
        for secret in (random_secret(rng, lines), np.full(lines, P - 1, "<u8").tobytes()):
            for weights in (
                np.full((lines, width), -128, "i1"),
                rng.integers(-128, 128, (lines, width), "i1"),
            ):
                assert kernels.project(secret, weights) == proof_numpy.project(secret, weights)
            sums = pack(np.full(lines, 2**55 - 1)) + pack(np.full(lines, -(2**55)))
            assert kernels.read_sums(secret, sums, 2) == proof_numpy.read_sums(secret, sums, 2)
    overflowing = [pack(rng.integers(2**54, 2**55, 64)) for _ in range(9)]
    assert kernels.add_sums(overflowing, 64) == proof_numpy.add_sums(overflowing, 64)


def damage(rng, data):
    """An array rather than bytes, so that a sanitizer sees a read of even one byte past its end."""
    damaged = bytearray(data)
    for _ in range(rng.integers(0, 3)):
        place = int(rng.integers(0, 8 if rng.random() < 0.3 else len(damaged) + 1))
        size = int(rng.integers(1, 4))
        damaged[place : place + size] = rng.bytes(size if rng.random() < 0.8 else int(rng.integers(0, 6)))
    return np.frombuffer(damaged, np.uint8).copy().data


def outcome(function, *arguments):
    try:
        return function(*arguments)
    except BadInput:
        return BadInput


@pytest.mark.usefixtures("path")
def test_c_and_numpy_agree_on_damaged_bytes():
    rng = np.random.default_rng(6)
    slices = random_slices(rng, 48, 16)
    checker, keys = checker_for(slices)
    r1, r2 = checker._r1, checker._r2
    for _ in range(FUZZ_ROUNDS):
        call = wild_work(rng, slices, 2)
        rows = len(call.rows)
        work, sums, proofs = (
            damage(rng, data) for data in (encode_work(call), *compute(slices, encode_work(call)))
        )
        assert outcome(kernels.compute, slices, work, 1) == outcome(expert_numpy.compute, slices, work)
        assert outcome(kernels.terms, r1, keys, work, proofs) == outcome(
            proof_numpy.terms, r1, keys, work, proofs
        )
        assert kernels.read_sums(r2, sums, rows) == proof_numpy.read_sums(r2, sums, rows)
        assert outcome(kernels.mix_totals, sums, 48) == outcome(proof_numpy.mix_totals, sums, 48)
