"""Compact proofs: honest ones give the terms of exact ones, and no lie passes, on any implementation."""

import hashlib

import numpy as np
import pytest

from shoal.model.experts import compact, compact_numpy, expert
from shoal.model.experts.compact_numpy import MAGIC, MESSAGE_BYTES, Statement, count, pack_counts, prove
from shoal.model.experts.expert import Slice, compute, encode_slice
from shoal.model.experts.expert_native import kernels
from shoal.model.experts.expert_numpy import evaluate, read_call, round_off
from shoal.model.experts.field import ELEMENT_BYTES, Field
from shoal.model.experts.packing import pack
from shoal.model.experts.proof import P
from shoal.model.experts.work import PROOFS, Row, Work, encode_work
from tests.model.expert_cases import FLOOR, checker_for, random_slices, random_tensors, random_work, wild_work

BINDING = bytes(range(100, 176))


def each_path():
    for path in kernels.paths():  # The last is the default.
        kernels.use_path(path)
        yield kernels


def each_implementation():
    yield compact_numpy
    yield from each_path()


class Case:
    """A call, with all that its device knows."""

    def __init__(self, slices, call):
        self.slices, self.work = slices, encode_work(call._replace(wants=PROOFS))
        self.checker, self.keys = checker_for(slices)
        self.exact = compute(slices, self.work)[1]
        self.terms = self.checker.terms(self.keys, self.work, self.exact)
        call = read_call(slices, self.work)
        self.statement, self.accumulators = Statement.of(slices, call, BINDING), evaluate(slices, call)[1]
        self.values = round_off(self.accumulators, self.statement.shifts)
        self.remainders = self.left_by(self.values)
        self.counts = count(self.statement, self.remainders)

    def left_by(self, values):
        return self.accumulators - (values << self.statement.shifts)

    def told(self, **lies):
        parts = {name: getattr(self, name) for name in ("statement", "values", "remainders", "counts")}
        return prove(**parts | lies)

    def verdicts(self, proof, binding=BINDING, implementations=each_implementation):
        asked = self.checker._r1, self.keys, self.work, proof, binding
        return [each.compact_terms(*asked) for each in implementations()]

    def refuses(self, proof, binding=BINDING):
        return all(verdict is None for verdict in self.verdicts(proof, binding))

    def assert_honest_proofs_pass(self, implementations=each_implementation):
        (proof,) = {each.compact(self.slices, self.work, self.exact, BINDING) for each in implementations()}
        assert self.terms
        assert all(verdict == self.terms for verdict in self.verdicts(proof, BINDING, implementations))


def with_shifts(shifts, intermediate=16):
    rng = np.random.default_rng(shifts)
    values = rng.choice([-9, -8, 8, 9], (len(shifts), 32)).astype(np.int8)
    rows = [Row(0.1, row, [(0, 2.0 ** (5 - shift))]) for row, shift in zip(values, shifts, strict=True)]
    case = Case(random_slices(rng, 32, intermediate), Work(FLOOR, PROOFS, rows))
    assert case.statement.shifts[:, 0].tolist() == list(shifts)
    return case


@pytest.fixture(scope="module")
def case():
    """Both its pieces and its columns are padded."""
    case = with_shifts([2, 6, 6], intermediate=48)
    assert all(verdict == case.terms for verdict in case.verdicts(case.told()))
    return case


def changed(array, place, amount):
    copy = array.copy()
    copy[place] += amount
    return copy


def test_a_worker_whose_prover_fails_its_known_answer_sends_exact_proofs(case, monkeypatch):
    monkeypatch.setattr(compact, "_kernels_are_right", compact._kernels_are_right.__wrapped__)
    monkeypatch.setattr(compact, "KNOWN_ANSWER", "another")
    assert compact.compact(case.slices, case.work, case.exact, BINDING) == case.exact


def test_every_implementation_gives_the_known_transcript():
    slices, work = expert.known_call(rounded=True)
    asked = slices, work, compute(slices, work)[1], compact.KNOWN_BINDING
    made = [each.compact(*asked) for each in each_implementation()] + [compact.compact(*asked)]
    assert {hashlib.sha256(proof).hexdigest() for proof in made} == {compact.KNOWN_ANSWER}


@pytest.mark.parametrize("shifts", [*([shift] for shift in range(16)), range(16)], ids=str)
def test_honest_proofs_pass_at_every_shift(shifts):
    with_shifts(shifts).assert_honest_proofs_pass()


@pytest.mark.parametrize("shape", [(16, 16), (64, 32), (208, 80)], ids=str)
def test_wild_calls_of_mixed_slices_pass(shape):
    rng = np.random.default_rng(shape)
    slices = random_slices(rng, *shape, count=3)
    for call in (wild_work(rng, slices, 4) for _ in range(12)):
        if any(row.picks for row in call.rows):
            Case(slices, call).assert_honest_proofs_pass()


@pytest.mark.parametrize(("intermediate", "sizes"), [(16, [*range(1, 70), 255, 256]), (2048, [17, 64])])
def test_honest_proofs_pass_at_every_size(intermediate, sizes):
    rng = np.random.default_rng(2)
    slices = random_slices(rng, 32, intermediate, count=1)
    for pieces in sizes:
        Case(slices, random_work(rng, slices, pieces, 1)).assert_honest_proofs_pass(each_path)


def test_the_largest_accumulators_and_rows_of_zeros_pass():
    tensors = random_tensors(np.random.default_rng(3), 1, 2**15, 16)
    tensors["gate_up"][0, :2] = [[-128], [127]]
    picks = [(0, gate) for gate in (0.0, -1.0, 2.0**16)]
    rows = [Row(1.0, np.full(2**15, value, np.int8), picks) for value in (-128, 0)]
    slices = (Slice.from_bytes(encode_slice(0, 0, **tensors, rounded=True)),)
    Case(slices, Work(0, PROOFS, rows)).assert_honest_proofs_pass()


@pytest.mark.parametrize(("pieces", "is_provable"), [(0, False), (32, True), (33, False)])
def test_a_call_has_from_one_piece_to_two_million_leaves(pieces, is_provable):
    slices = random_slices(np.random.default_rng(4), 16, 2**15, count=1, experts=1)
    case = Case(slices, Work(0, PROOFS, [Row(1.0, np.zeros(16, np.int8), [(0, 1.0)])] * pieces))
    if is_provable:  # One count has all the leaves.
        case.assert_honest_proofs_pass(each_path)
    else:
        asked = slices, case.work, case.exact, BINDING
        assert {each.compact(*asked) for each in each_implementation()} == {None}
        assert compact.compact(*asked) == case.exact and case.refuses(MAGIC + case.exact)


@pytest.mark.parametrize("amount", [-1, 1])
def test_every_value_that_is_off_by_one_fails_with_true_or_false_remainders(amount):
    case = with_shifts([0, 3, 9])
    for place in np.ndindex(case.values.shape):
        values = changed(case.values, place, amount)
        assert case.refuses(case.told(values=values))
        assert case.refuses(case.told(values=values, remainders=case.left_by(values)))


def test_a_tie_that_is_rounded_down_fails(case):
    values = changed(case.values, (0, np.flatnonzero(case.remainders[0] == -2)[0]), -1)
    # Its remainder is one that the other shift allows.
    borrowed = {2: changed(case.counts[2], 0, -1), 6: changed(case.counts[6], 32 + 2, 1)}
    for counts in case.counts, borrowed:
        assert case.refuses(case.told(values=values, remainders=case.left_by(values), counts=counts))


@pytest.mark.parametrize("in_blend_too", [False, True])
def test_two_values_cannot_swap_their_steps(case, in_blend_too):
    """The totals and the product are then right, and only the imaginary parts are not."""
    values, shifts = changed(case.values, (0, 0), 1), case.statement.shifts.repeat(96, axis=1)
    remainders = case.left_by(values)
    shifts[0, 0], shifts[1, np.flatnonzero(abs(remainders[1]) < 2)[0]] = 6, 2
    counts = {s: np.bincount(remainders[shifts == s] + 2**s // 2, minlength=2**s) for s in (2, 6)}
    told = b"".join(map(pack, values)), pack_counts(case.statement, counts)
    transcript = case.statement.transcript(*told)
    leaves = compact_numpy.leaves_of(
        case.statement._replace(shifts=shifts), remainders, transcript.challenge()
    )
    messages, point = compact_numpy.prove_product(transcript, leaves)
    pairs = Field(remainders, shifts if in_blend_too else case.statement.shifts)
    blend = compact_numpy.blend_of(case.statement, pairs, point)
    assert case.refuses(b"".join([MAGIC, *told, *messages, bytes(blend)]))


@pytest.mark.parametrize("padding_at", [96, 3 * 128], ids=["a column", "a piece"])
def test_a_leaf_cannot_hide_in_the_padding(case, padding_at, monkeypatch):
    order, leaves_of = np.arange(4 * 128), compact_numpy.leaves_of
    order[[0, padding_at]] = padding_at, 0
    monkeypatch.setattr(compact_numpy, "leaves_of", lambda *given: leaves_of(*given)[order])
    assert case.refuses(case.told())


@pytest.mark.parametrize("amounts", [(1, 0), (-1, 0), (1, -1), (-1000, 1000), (2**30, -(2**30)), (2**30, 0)])
def test_wrong_counts_fail(case, amounts):
    assert case.refuses(case.told(counts=case.counts | {2: changed(case.counts[2], [0, 1], amounts)}))


def test_counts_have_one_encoding(case, monkeypatch):
    monkeypatch.setattr(compact_numpy, "pack", lambda v: pack(changed(v, -1, 1) if len(v) == 16 else v))
    assert case.refuses(case.told())


@pytest.mark.parametrize("amount", [2**25, 2**31, 2**55])
def test_an_oversized_value_fails(case, amount):
    """With the last, q << s grows by P + 1, so the keys would take a remainder that is one less."""
    place = 1, case.remainders[1].argmax()
    values, remainders = changed(case.values, place, amount), changed(case.remainders, place, -1)
    assert case.refuses(
        case.told(values=values, remainders=remainders, counts=count(case.statement, remainders))
    )


def test_an_unreduced_element_fails(case):
    proof, depth = case.told(), case.statement.depth
    size = depth * (depth + 1) // 2 * MESSAGE_BYTES + 96 * ELEMENT_BYTES
    words = np.frombuffer(proof[-size:], "<u8")
    for at in range(len(words)):
        assert case.refuses(proof[:-size] + changed(words, at, P).tobytes())


def test_no_bit_can_change_and_no_byte_come_or_go(case):
    proof = case.told()
    spoilt = [proof[:size] for size in range(len(proof))] + [proof + b"\0", proof + bytes(16)]
    number = int.from_bytes(proof)
    spoilt += [(number ^ 1 << bit).to_bytes(len(proof)) for bit in range(0, 8 * len(proof), 3)]
    assert not any(any(case.verdicts(each, BINDING, each_path)) for each in spoilt)
    assert all(map(case.refuses, spoilt[::97]))


def test_every_hashed_part_changes_alpha(case):
    statement, told = case.statement, (b"values", b"counts")
    others = [
        statement._replace(binding=b"\0" + BINDING[1:]),
        statement._replace(binding=BINDING[:-1] + b"\0"),
        statement._replace(width=128),
        statement._replace(shifts=statement.shifts[::-1]),
        statement._replace(shifts=statement.shifts[1:]),
    ]
    transcripts = [each.transcript(*told) for each in (statement, *others)]
    for other in (b"valuez", b"counts"), (b"values", b"countz"), (b"value", b"scounts"):
        transcripts.append(statement.transcript(*other))
    assert len({bytes(each.challenge()) for each in transcripts}) == len(transcripts)


def test_a_proof_is_good_only_for_its_own_nonce_and_ticket_and_never_for_a_claim(case):
    proof = case.told()
    assert case.checker.terms(case.keys, case.work, memoryview(proof), BINDING) == case.terms
    assert case.checker.terms(case.keys, case.work, case.exact, BINDING) == case.terms
    for binding in b"\0" + BINDING[1:], BINDING[:-1] + b"\0", BINDING[:31], b"":
        assert case.refuses(proof, binding)
    assert not case.checker.check(case.keys, case.work, b"", proof)


def test_a_lie_cannot_hide_in_the_blends_imaginary_parts(case):
    statement, values = case.statement, changed(case.values, (0, 0), 1)
    told = b"".join(map(pack, values)), pack_counts(statement, case.counts)
    transcript = statement.transcript(*told)
    leaves = compact_numpy.leaves_of(statement, case.remainders, transcript.challenge())
    messages, point = compact_numpy.prove_product(transcript, leaves)
    false, true = (
        compact_numpy.blend_of(statement, Field(each, statement.shifts), point)
        for each in (case.remainders, case.left_by(values))
    )
    weights = compact_numpy.weights_at(point[statement.piece_bits :])[:96]
    a, c, b, d = np.frombuffer(bytes(weights[:2]), "<u8").tolist()
    u, v = np.frombuffer(bytes((weights * (false - true)).sum()), "<u8").tolist()
    inverse = pow(a * d - b * c, -1, P)  # Solves (a + bi)xi + (c + di)yi = u + vi.
    amounts = [(u * c + v * d) * inverse % P, -(u * a + v * b) * inverse % P]
    blend = true + Field(0, np.array(amounts + [0] * 94))
    assert (weights * blend).sum().equals((weights * false).sum())
    assert case.refuses(b"".join([MAGIC, *told, *messages, bytes(blend)]))
