"""The proof that a device knows the secret behind its old id."""

import random

import msgspec
import pytest

from shoal.wire import preimage
from shoal.wire.preimage import id_of_secret, prove, verify
from tests.promises.lies import flip_bit

SECRET, KEY = b"0123456789abcdef" * 4, "b" * 64
DEVICE = id_of_secret(SECRET)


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
    rng, openings = random.Random(0), msgspec.msgpack.decode(proof)
    damaged = [flip_bit(proof, rng.randrange(8 * len(proof))) for _ in range(20)]
    damaged += [b"", proof[:-1], msgspec.msgpack.encode(openings[:-1]), msgspec.msgpack.encode([])]
    assert not any(verify(each, DEVICE, KEY) for each in damaged)


def test_no_round_shows_all_three_shares(proof):
    for opening in msgspec.msgpack.decode(proof, type=list[preimage.Opening]):
        assert (opening.first == 0) == (not opening.last_shares)
