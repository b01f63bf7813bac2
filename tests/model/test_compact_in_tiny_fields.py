"""Modulo a tiny prime, lies pass often enough to count. They must stay within the argument's bound."""

import numpy as np
import pytest

from shoal.model.experts import compact_numpy, field, proof_numpy
from shoal.model.experts.compact_numpy import MAGIC, Statement, count, pack_counts, prove, verify
from shoal.model.experts.expert_numpy import round_off
from shoal.model.experts.field import Field, between, weights_at
from shoal.model.experts.packing import pack

WIDTH, TRIES = 16, 500
ZERO, ONE = Field(0), Field(1)


def inverse(x):
    """Or 0."""
    conjugate = Field(x.real, -x.imaginary)
    return conjugate * Field((x * conjugate).real ** (field.P - 2))


def steered_lie(statement, values, remainders, counts, rng):
    """From a false product, it bends each message so that two challenges would make its claim true. If none
    did, it bends the blend. So it passes every check but the keys'."""
    told = b"".join(map(pack, values)), pack_counts(statement, counts)
    transcript, messages, point = statement.transcript(*told), [], []
    alpha = transcript.challenge()
    claim = compact_numpy.promised_product(statement, counts, alpha)

    def say(*pair):
        messages.append(bytes(Field.join(*pair)))
        return transcript.challenge(messages[-1])

    for level in compact_numpy.tree_of(compact_numpy.leaves_of(statement, remainders, alpha))[1:]:
        left, right = level.halves()
        for at, old in enumerate(point):
            weights, (l0, l1), (r0, r1) = weights_at(point[at + 1 :]), left.halves(), right.halves()
            low, high, square = ((weights * x).sum() for x in (l0 * r0, l1 * r1, (l1 - l0) * (r1 - r0)))
            u, v = (Field(*rng.integers(field.P, size=2).tolist()) for _ in range(2))
            bend = (claim - between(low, high, old)) * inverse(u * v + old * (ONE - u - v))
            linear, square = high - low - square - bend * (u + v), square + bend
            new = point[at] = say(linear, square)
            claim += linear * (new - old) + square * (new * new - old)
            left, right = between(l0, l1, new), between(r0, r1, new)
        left, right = left[0], right[0]
        if not claim.equals(left * right):
            left, right = (ONE, claim) if left.equals(ZERO) else (left, claim * inverse(left))
        point.insert(0, say(left, right))
        claim = between(left, right, point[0])
    blend = compact_numpy.blend_of(statement, Field(remainders, statement.shifts), point)
    weights = weights_at(point)
    at = next(at for at in range(WIDTH) if not weights[at].equals(ZERO))
    blend += (
        Field(np.eye(WIDTH, dtype=int)[at]) * (alpha - claim - (weights * blend).sum()) * inverse(weights[at])
    )
    return b"".join([MAGIC, *told, *messages, bytes(blend)])


@pytest.mark.parametrize("prime", [11, 31])
def test_liars_pass_no_more_often_than_the_bound_allows(prime, monkeypatch):
    for module in compact_numpy, field, proof_numpy:
        monkeypatch.setattr(module, "P", prime)
    rng, passed = np.random.default_rng(prime), np.zeros(3)
    for _ in range(TRIES):
        statement = Statement(rng.bytes(32), rng.integers(3, size=(1, 1)), WIDTH)
        secret, exact = rng.integers(prime, size=WIDTH), rng.integers(-8, 9, (1, WIDTH))
        right = round_off(exact, statement.shifts)
        wrong = right + np.eye(WIDTH, dtype=int)[rng.integers(WIDTH)]
        allowed, true = (exact - (values << statement.shifts) for values in (right, wrong))
        counts, residues = count(statement, allowed), (exact @ secret).tolist()
        proofs = [prove(statement, values, allowed, counts) for values in (right, wrong)]
        proofs.append(steered_lie(statement, wrong, true, counts, rng))
        passed += [verify(statement, proof, secret, residues) is not None for proof in proofs]
    honest, plain, steered = passed
    allowed = TRIES * (1 / prime + (WIDTH + statement.depth**2) / prime**2)
    assert honest == TRIES
    assert 0 < plain < steered < allowed + 3 * allowed**0.5
