"""Proves that a device knows the secret behind an id from protocol 1, without showing that secret.

It is ZKBoo (Giacomelli, Madsen and Orlandi, 2016), with hints in place of gates that depend on each other.
The prover splits the secret among three imagined parties, and commits to what each computes. The hash of
those commitments then opens two of them: enough to catch a cheat one time in three, and too few to learn
anything. That hash covers the device's key, so a proof that is passed on can only bind the same key.

Each try at that hash also takes a proof of work, which stands in for a quarter of the rounds. So the proof
fits the 1 MiB that proxies allow a body by default.
"""

import hashlib
import itertools
import secrets
from collections.abc import Sequence
from functools import cache
from typing import Annotated

import msgspec
import numpy as np

from shoal.wire.messages import ID_CHARS
from shoal.wire.preimage_circuit import BLOCK_WORDS, Circuit, Word

ROUNDS = 106  # A cheat passes them all once in 2^62 tries,
WORK_BITS = 18  # and a try takes 2^18 hashes.
SECRET_BYTES = 4 * BLOCK_WORDS
PARTIES = 3
LAST = 2  # The party whose shares are not drawn from its seed, so that the three add up.
WORD = np.dtype("<u4")

Digest = Annotated[bytes, msgspec.Meta(min_length=32, max_length=32)]


class Opening(msgspec.Struct, array_like=True):
    """Two parties of a round: `first` and the next."""

    first: Annotated[int, msgspec.Meta(ge=0, lt=PARTIES)]
    seeds: tuple[Digest, Digest]
    last_shares: bytes  # Empty unless that party is one of the two.
    second_errors: bytes
    third_commitment: Digest


class Proof(msgspec.Struct, array_like=True):
    nonce: int
    openings: list[Opening]


def id_of_secret(secret: bytes) -> str:
    return hashlib.sha256(secret).hexdigest()[:ID_CHARS]


def prove(secret: bytes, public_key: str) -> bytes:
    return _prove(_witness(secret), id_of_secret(secret), public_key)


def read(data: bytes, device: str) -> Proof | None:
    """None unless it has a proof's shape. This is quick."""
    try:
        proof = msgspec.msgpack.decode(data, type=Proof)
    except msgspec.DecodeError:
        return None
    shape = _shape(device)
    is_whole = len(proof.openings) == ROUNDS and all(_is_whole(each, *shape) for each in proof.openings)
    return proof if is_whole else None


def holds(proof: Proof, device: str, public_key: str) -> bool:
    openings = proof.openings
    shares, masks = _draw([each.seeds for each in openings], *_shape(device))
    for at, opening in enumerate(openings):
        if opening.last_shares:
            shares[:, at, LAST - opening.first] = np.frombuffer(opening.last_shares, WORD)
    first_errors = _errors(shares, masks, device)[:, :, 0]
    rounds = [_reopen(opening, first_errors[:, at]) for at, opening in enumerate(openings)]
    challenge = _challenge(_transcript(rounds, device, public_key), proof.nonce)
    return _shows_work(challenge) and _choose(challenge) == [opening.first for opening in openings]


def _prove(witness: Word, device: str, public_key: str) -> bytes:
    seeds = [tuple(secrets.token_bytes(32) for _ in range(PARTIES)) for _ in range(ROUNDS)]
    shares, masks = _draw(seeds, *_shape(device))
    shares[:, :, LAST] = witness[:, None] ^ shares[:, :, 0] ^ shares[:, :, 1]
    errors = _errors(shares, masks, device)
    last_shares = [_pack(shares[:, at, LAST]) for at in range(ROUNDS)]
    commitments = [
        [_commit(party, seed, last_shares[at]) for party, seed in enumerate(seeds[at])]
        for at in range(ROUNDS)
    ]
    rounds = [
        [commitments[at][party] + _pack(errors[:, at, party]) for party in range(PARTIES)]
        for at in range(ROUNDS)
    ]
    transcript = _transcript(rounds, device, public_key)
    nonce = next(each for each in itertools.count() if _shows_work(_challenge(transcript, each)))
    openings = []
    for at, first in enumerate(_choose(_challenge(transcript, nonce))):
        second, third = (first + 1) % PARTIES, (first + 2) % PARTIES
        opened_seeds = seeds[at][first], seeds[at][second]
        opened_shares = b"" if third == LAST else last_shares[at]
        second_errors = _pack(errors[:, at, second])
        openings.append(Opening(first, opened_seeds, opened_shares, second_errors, commitments[at][third]))
    return msgspec.msgpack.encode(Proof(nonce, openings))


def _witness(secret: bytes) -> Word:
    """The secret's words, then the circuit's hints."""
    message = list(np.frombuffer(secret, ">u4").astype(np.uint32)[:, None])
    circuit = Circuit()
    circuit.run(message, [])
    return np.concatenate(message + circuit.hints)


@cache
def _witness_words() -> int:
    return len(_witness(bytes(SECRET_BYTES)))


def _shape(device: str) -> tuple[int, int]:
    """The words of a witness, and the claims: one for each hint, and one for each word of the id."""
    return _witness_words(), _witness_words() - BLOCK_WORDS + len(device) // 8


def _draw(seeds: Sequence[Sequence[bytes]], witness_words: int, claims: int) -> tuple[Word, Word]:
    """Shares and masks, each by word, round and party."""
    size_bytes = WORD.itemsize * (witness_words + claims)
    tapes = [
        [np.frombuffer(hashlib.shake_128(b"tape" + seed).digest(size_bytes), WORD) for seed in each]
        for each in seeds
    ]
    words = np.array(tapes).transpose(2, 0, 1).copy()
    return words[:witness_words], words[witness_words:]


def _errors(shares: Word, masks: Word, device: str) -> Word:
    """Each party's share of `x & y ^ z`, for each claim. It needs its own shares, and the next party's."""
    circuit = Circuit(iter(shares[BLOCK_WORDS:]))
    circuit.run(list(shares[:BLOCK_WORDS]), np.frombuffer(bytes.fromhex(device), ">u4").tolist())
    x, y, z = np.array(circuit.claims).swapaxes(0, 1)
    next_x, next_y, next_masks = (np.roll(words, -1, axis=-1) for words in (x, y, masks))
    errors: Word = (x & y) ^ (next_x & y) ^ (x & next_y) ^ z ^ masks ^ next_masks
    return errors


def _is_whole(opening: Opening, witness_words: int, claims: int) -> bool:
    shown_words = witness_words if (opening.first + 2) % PARTIES != LAST else 0
    sizes = len(opening.last_shares), len(opening.second_errors)
    return sizes == (WORD.itemsize * shown_words, WORD.itemsize * claims)


def _reopen(opening: Opening, first_errors: Word) -> list[bytes]:
    """What the prover hashed for each party, if the claims hold: the three errors then cancel."""
    first, second, third = ((opening.first + step) % PARTIES for step in range(PARTIES))
    third_errors = first_errors ^ np.frombuffer(opening.second_errors, WORD)
    hashed = {
        first: _commit(first, opening.seeds[0], opening.last_shares) + _pack(first_errors),
        second: _commit(second, opening.seeds[1], opening.last_shares) + opening.second_errors,
        third: opening.third_commitment + _pack(third_errors),
    }
    return [hashed[party] for party in range(PARTIES)]


def _commit(party: int, seed: bytes, last_shares: bytes) -> bytes:
    return hashlib.sha256(b"view" + seed + (last_shares if party == LAST else b"")).digest()


def _transcript(rounds: list[list[bytes]], device: str, public_key: str) -> bytes:
    transcript = hashlib.sha256(f"shoal deed\n{device}\n{public_key}\n".encode())
    for parties in rounds:
        transcript.update(b"".join(parties))
    return transcript.digest()


def _challenge(transcript: bytes, nonce: int) -> bytes:
    return hashlib.sha256(b"%b%d" % (transcript, nonce)).digest()


def _shows_work(challenge: bytes) -> bool:
    return int.from_bytes(challenge[:4]) >> (32 - WORK_BITS) == 0


def _choose(challenge: bytes) -> list[int]:
    """The first party to open in each round."""
    draws = np.frombuffer(hashlib.shake_128(challenge).digest(8 * ROUNDS), "<u8")
    return [int(draw) % PARTIES for draw in draws]


def _pack(words: Word) -> bytes:
    return words.astype(WORD).tobytes()
