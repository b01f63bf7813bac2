"""Folded experts give the bits of their dense matrices."""

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.lab import _kernels, folded
from shoal.lab.scenario import FOLDED_WIDTHS
from shoal.model.experts import compact_numpy, expert, expert_numpy
from shoal.model.experts.compact import compact
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import view_tensors
from shoal.model.experts.work import BOTH, PROOFS, SUMS, Row, Work, encode_work
from shoal.model.toy import make_toy

BINDING = bytes(range(76))
REAL, ODD, TINY, WIDEST = (7168, 2048), (224, 96), (32, 256), (FOLDED_WIDTHS[-1], 256)


@pytest.fixture(params=_kernels.paths(), autouse=True)
def path(request):
    _kernels.use_path(request.param)
    yield
    _kernels.use_path(_kernels.paths()[-1])


@pytest.fixture(scope="module", params=[REAL, ODD, TINY, WIDEST], ids=str)
def pair(request, tmp_path_factory):
    """A layer's two slices, folded and dense."""
    hidden, intermediate = request.param
    model = make_toy(
        tmp_path_factory.mktemp("folded"),
        **{"layers": 1, "experts": 3, "top_k": 2, "experts_per_slice": 2, "arithmetic": 2},
        hidden=hidden,
        intermediate=intermediate,
        encode_slice=folded.encode_folded,
    )
    slices = tuple(folded.read_slice(model.read(info.hash)) for info in model.manifest.slices[0])
    return slices, tuple(held.dense() for held in slices)


def make_work(held, rows, floor=-7, wants=BOTH):
    """The first two rows make the largest folded values, and the third has no expert."""
    rng = np.random.default_rng(rows)
    values = np.rint(rng.standard_normal((rows, held.hidden)) * 30).clip(-127, 127).astype(np.int8)
    values[0], values[1:2] = np.where(held.gate_up_signs[0] > 0, -128, 127), -128
    counts = [0 if row == 2 else 3 - row % 3 for row in range(rows)]
    picks = [[(pick, 10 ** rng.uniform(-3, 1)) for pick in range(count)] for count in counts]
    return encode_work(Work(floor, wants, [Row(0.25, *row) for row in zip(values, picks, strict=True)]))


@pytest.mark.parametrize("floor", [-60, -30, -7, 10])
@pytest.mark.parametrize("wants", [SUMS, PROOFS, BOTH])
def test_sums_and_proofs(pair, floor, wants):
    slices, dense = pair
    work = make_work(slices[0], 5, floor, wants)
    sums, proofs = (expert if slices[0].hidden > 1000 else expert_numpy).compute(dense, work)
    assert folded.compute(slices, work) == (sums, proofs)
    assert folded.compute_sums(slices, work) == (sums, b"")


@pytest.mark.parametrize("rows", [1, 2, 4, 9, 17, 60])
def test_compact_proofs(pair, rows):
    slices, dense = pair
    work = make_work(slices[0], rows, wants=PROOFS)
    _, proofs = folded.compute(slices, work)
    proof, steps = folded.CompactProof(slices, work, BINDING), 1
    while not (made := proof.advance()):
        steps += 1
    assert made.startswith(compact_numpy.MAGIC)
    assert made == compact(dense, work, proofs, BINDING) == folded.compact(slices, work, proofs, BINDING)
    assert (proof.size_bytes, proof.advance()) == (len(made), made)
    assert (steps > 1) == (rows > 1 and slices[0].intermediate != ODD[1])


@pytest.mark.parametrize("lit", [0, 1, 2, 3, 5, 8])
@pytest.mark.parametrize("gate", [1e-5, 1e-3, 0.1])
def test_nearly_empty_rows(pair, lit, gate):
    """Their remainders crowd into a few counts, whose unary codes are long."""
    slices, dense = pair
    values = np.zeros(slices[0].hidden, np.int8)
    values[:lit] = 1
    work = encode_work(Work(-30, BOTH, [Row(0.25, values, [(0, gate), (2, gate)])] * 3))
    sums, proofs = folded.compute(slices, work)
    assert (sums, proofs) == expert.compute(dense, work)
    proof = folded.CompactProof(slices, work, BINDING)
    while not (made := proof.advance()):
        pass
    assert made == compact(dense, work, proofs, BINDING)


def test_malformed_proofs_stay_as_they_are(pair):
    slices, _ = pair
    work = make_work(slices[0], 4, wants=PROOFS)
    cut = folded.compute(slices, work)[1][:-1]
    assert folded.compact(slices, work, cut, BINDING) == cut


def test_keys(pair):
    slices, dense = pair
    checker = Checker(b"secret", slices[0].hidden, slices[0].intermediate)
    assert list(folded.make_keys(checker, slices)) == [checker.make_keys(held) for held in dense]


def test_bad_input_is_refused(pair):
    slices, _ = pair
    work = make_work(slices[0], 2)
    for held, bad in (slices[:1], work), (slices, work[:-1]), (slices, b""):
        with pytest.raises(BadInput):
            folded.compute(held, bad)
        with pytest.raises(BadInput):
            folded.CompactProof(held, bad, BINDING)


@pytest.mark.parametrize("sign", [1, -1])
def test_outliers_whose_codes_add_up_beyond_a_byte(tmp_path, monkeypatch, sign):
    """Eight codes' lengths are added within a byte, where these would wrap round to a short one."""

    def basis(lines):
        weights = np.ones((lines // folded.QUARTERS, folded.RANK), np.int8)
        weights[:2] = 127
        return weights

    monkeypatch.setattr(folded, "_basis", basis)
    monkeypatch.setattr(folded, "_tiled_basis", folded._tiled_basis.__wrapped__)
    shape = {"layers": 1, "experts": 2, "top_k": 1, "experts_per_slice": 2, "hidden": 32}
    model = make_toy(tmp_path, **shape, intermediate=1024, arithmetic=2, encode_slice=folded.encode_folded)
    held = folded.FoldedSlice(view_tensors(model.read(model.manifest.slices[0][0].hash)))
    values = np.zeros(held.hidden, np.int8)
    values[0] = sign
    work = encode_work(Work(-30, BOTH, [Row(0.25, values, [(0, 0.1)])]))
    assert folded.compute((held,), work) == expert_numpy.compute((held.dense(),), work)
