"""The proof that a device knows the secret behind its old id."""

import math
import random

import msgspec
import pytest

from shoal.wire import preimage
from shoal.wire.preimage import id_of_secret, prove
from tests.promises.lies import flip_bit

SECRET, KEY = b"0123456789abcdef" * 4, "b" * 64
DEVICE = id_of_secret(SECRET)


def verify(data, device, key):
    proof = preimage.read(data, device)
    return proof is not None and preimage.holds(proof, device, key)


@pytest.fixture(scope="module")
def proof():
    return prove(SECRET, KEY)


@pytest.mark.parametrize("seed", range(5))
def test_the_circuit_agrees_with_sha256(seed):
    secret = random.Random(seed).randbytes(64)
    assert verify(prove(secret, KEY), id_of_secret(secret), KEY)


def test_a_proof_binds_one_key_to_one_id(proof):
    assert verify(proof, DEVICE, KEY)
    assert not verify(proof, DEVICE, "c" * 64)
    assert not verify(proof, "0" * 24, KEY)


def test_another_secret_proves_nothing():
    assert not verify(preimage._prove(preimage._witness(bytes(64)), DEVICE, KEY), DEVICE, KEY)


def test_nor_do_hints_that_are_bent_to_reach_the_id():
    """The last hints are the carries of the digest's words, so they can make it come out as anything."""
    witness, other = preimage._witness(bytes(64)), id_of_secret(bytes(64))
    for word in range(3):
        digits = slice(8 * word, 8 * word + 8)
        witness[word - 8] ^= int(other[digits], 16) ^ int(DEVICE[digits], 16)
    assert not verify(preimage._prove(witness, DEVICE, KEY), DEVICE, KEY)


def test_a_changed_or_shortened_proof_is_refused(proof):
    rng, (nonce, openings) = random.Random(0), msgspec.msgpack.decode(proof)
    damaged = [flip_bit(proof, rng.randrange(8 * len(proof))) for _ in range(20)]
    damaged += [b"", proof[:-1]]
    damaged += map(msgspec.msgpack.encode, [(nonce, openings[:-1]), (nonce, []), (nonce + 1, openings)])
    assert not any(verify(each, DEVICE, KEY) for each in damaged)


def test_a_proof_without_its_work_is_refused(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(preimage, "_shows_work", lambda challenge: challenge[0] == 0xFF)
        idle = prove(SECRET, KEY)
        assert verify(idle, DEVICE, KEY)
    assert not verify(idle, DEVICE, KEY)


def test_a_cheat_needs_two_to_the_eighty_hashes():
    assert preimage.ROUNDS * math.log2(3 / 2) + preimage.WORK_BITS >= 80


def test_a_proof_fits_the_body_that_nginx_allows():
    """Its size is random. This is the rare one in which seven rounds of eight show the last party."""
    witness_words, claims = preimage._shape(DEVICE)
    assert preimage.ROUNDS * (4 * claims + 4 * witness_words * 7 / 8 + 120) < 1 << 20


def test_no_round_shows_all_three_shares(proof):
    for opening in msgspec.msgpack.decode(proof, type=preimage.Proof).openings:
        assert (opening.first == 0) == (not opening.last_shares)
