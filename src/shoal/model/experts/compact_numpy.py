"""The specification of compact proofs. docs/compact-proofs.md has the argument for them.

A device sends each accumulator v only as q, rounded by its piece's shift s. That is right exactly if the
remainder e = v - (q << s) is within half a step. It shows so for a whole call, and sends no remainder:

1. It counts how often each allowed pair (e, s) occurs.
2. For a hashed alpha, it proves that the product of the leaves, alpha - e - is, is what the counts promise.
   That takes one sumcheck for each level of a tree of products, and leaves one claim about the leaves.
3. It sends the blend: the pieces' vectors e + is, weighted as that claim says. The secret keys check it.

    compact = MAGIC | packed q of each piece | packed counts of each shift | messages | blend

The `binding` is the call's nonce and then its ticket. The work is not hashed, so the nonce must be drawn
after the work is fixed, and for one call alone.
"""

import struct
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from shoal.model.experts.expert_numpy import batches, read_call, round_off, rounding_shifts
from shoal.model.experts.field import ELEMENT_BYTES, Field, Transcript, between, weights_at
from shoal.model.experts.packing import PROOF_BITS, Vector, pack, split, unpack, unpack_all
from shoal.model.experts.proof_numpy import P, SliceKeys, dot, read_secret, terms_of, true_residues
from shoal.model.experts.slices import WIDTH_STEP, ExpertRange, Slice
from shoal.model.experts.work import Work

MAGIC = b"\xff"  # No packed vector begins so.
LABEL = b"shoal compact proofs 1"
NONCE_BYTES = 32
MAX_DEPTH = 21
ROUNDED_BITS = 31  # Of q << s, with its sign. No wrong remainder then equals an allowed one modulo P.
MESSAGE_BYTES = 2 * ELEMENT_BYTES

Counts = dict[
    int, Vector
]  # For each of a call's shifts, the least first: of each remainder, the least first.


class Statement(NamedTuple):
    """What the dispatcher knows without the device."""

    binding: bytes
    shifts: Vector  # [pieces, 1]
    width: int

    @classmethod
    def of(cls, held: Sequence[ExpertRange], call: Work, binding: bytes) -> "Statement":
        shifts = np.zeros((sum(len(row.picks) for row in call.rows), 1), np.int64)
        for batch in batches(held, call):
            shifts[batch.pieces] = rounding_shifts(batch)
        return cls(binding, shifts, 2 * held[0].intermediate)

    @property
    def piece_bits(self) -> int:
        return (len(self.shifts) - 1).bit_length()

    @property
    def depth(self) -> int:
        return self.piece_bits + (self.width - 1).bit_length()

    @property
    def is_provable(self) -> bool:
        return len(self.shifts) > 0 and self.depth <= MAX_DEPTH and len(self.binding) >= NONCE_BYTES

    def totals(self) -> dict[int, int]:
        """How many remainders each shift has."""
        shifts, pieces = np.unique(self.shifts, return_counts=True)
        return dict(zip(shifts.tolist(), (pieces * self.width).tolist(), strict=True))

    def transcript(self, packed_values: bytes, packed_counts: bytes) -> Transcript:
        nonce, ticket = self.binding[:NONCE_BYTES], self.binding[NONCE_BYTES:]
        sizes, shifts = struct.pack("<II", len(self.shifts), self.width), self.shifts.astype("u1").tobytes()
        return Transcript(LABEL, nonce, ticket, sizes, shifts, packed_values, packed_counts)


def compact(slices: tuple[Slice, ...], work: bytes, proofs: bytes, binding: bytes) -> bytes | None:
    """From exact proofs. None if they are malformed, or the call is empty or too large."""
    statement = Statement.of(slices, read_call(slices, work), binding)
    unpacked = unpack_all(proofs, len(statement.shifts), statement.width, PROOF_BITS)
    if unpacked is None or not statement.is_provable:
        return None
    accumulators = np.array([vector for _, vector in unpacked])
    values = round_off(accumulators, statement.shifts)
    remainders = accumulators - (values << statement.shifts)
    return prove(statement, values, remainders, count(statement, remainders))


def compact_terms(
    r1: bytes, keys: tuple[SliceKeys, ...], work: bytes, proofs: bytes | memoryview, binding: bytes
) -> list[int] | None:
    """The terms that exact proofs would give, or None if these are malformed or wrong."""
    call = read_call(keys, work)
    statement = Statement.of(keys, call, binding)
    values = verify(statement, bytes(proofs), read_secret(r1, keys), true_residues(keys, call))
    return None if values is None else terms_of(keys, call, values << statement.shifts)


def count(statement: Statement, remainders: Vector) -> Counts:
    places = remainders + (1 << statement.shifts >> 1)
    return {
        shift: np.bincount(places[statement.shifts[:, 0] == shift].ravel(), minlength=1 << shift)
        for shift in statement.totals()
    }


def pack_counts(statement: Statement, counts: Counts) -> bytes:
    """Each less their mean, rounded down. Zeros fill a short vector."""
    return b"".join(
        pack(np.pad(counts[shift] - (total >> shift), (0, -len(counts[shift]) % WIDTH_STEP)))
        for shift, total in statement.totals().items()
    )


def leaves_of(statement: Statement, remainders: Vector, alpha: Field) -> Field:
    """Pieces and columns are padded to powers of two, with e = s = 0."""
    padded = np.zeros((2, 1 << statement.piece_bits, 1 << statement.depth - statement.piece_bits), np.int64)
    padded[0, : len(remainders), : statement.width] = remainders
    padded[1, : len(remainders), : statement.width] = statement.shifts
    return alpha - Field(*padded.reshape(2, -1))


def tree_of(leaves: Field) -> list[Field]:
    """Its levels, from the root. A level is the product of the next one's two halves."""
    levels = [leaves]
    while len(levels[0]) > 1:
        left, right = levels[0].halves()
        levels.insert(0, left * right)
    return levels


def blend_of(statement: Statement, vectors: Field, point: list[Field]) -> Field:
    """Of one vector for each piece."""
    return (weights_at(point[: statement.piece_bits])[: len(vectors), None] * vectors).sum()


def prove(statement: Statement, values: Vector, remainders: Vector, counts: Counts) -> bytes:
    told = b"".join(map(pack, values)), pack_counts(statement, counts)
    transcript = statement.transcript(*told)
    messages, point = prove_product(transcript, leaves_of(statement, remainders, transcript.challenge()))
    blend = blend_of(statement, Field(remainders, statement.shifts), point)
    return b"".join([MAGIC, *told, *messages, bytes(blend)])


def prove_product(transcript: Transcript, leaves: Field) -> tuple[list[bytes], list[Field]]:
    """The messages, and the point of the last claim. It divides nowhere, so no challenge makes it fail."""
    messages: list[bytes] = []
    point: list[Field] = []

    def say(first: Field, second: Field) -> Field:
        messages.append(bytes(Field.join(first, second)))
        return transcript.challenge(messages[-1])

    for level in tree_of(leaves)[1:]:
        left, right = level.halves()
        for at in range(len(point)):
            weights = weights_at(point[at + 1 :])
            (left_0, left_1), (right_0, right_1) = left.halves(), right.halves()
            square = (weights * (left_1 - left_0) * (right_1 - right_0)).sum()
            linear = (weights * (left_1 * right_1 - left_0 * right_0)).sum() - square
            point[at] = say(linear, square)
            left, right = between(left_0, left_1, point[at]), between(right_0, right_1, point[at])
        point.insert(0, say(left, right))
    return messages, point


def verify(statement: Statement, proof: bytes, secret: Vector, residues: list[int]) -> Vector | None:
    """The rounded values, if they are right. `residues` is secret . accumulators for each piece."""
    if not statement.is_provable or (parsed := _parse(statement, proof)) is None:
        return None
    transcript, values, counts, messages, blend = parsed
    alpha = transcript.challenge()
    claim = promised_product(statement, counts, alpha)
    point: list[Field] = []
    for _ in range(statement.depth):
        for at, old in enumerate(point):
            message = next(messages)
            new = point[at] = transcript.challenge(bytes(message))
            claim += message[0] * (new - old) + message[1] * (new * new - old)
        message = next(messages)
        if not claim.equals(message[0] * message[1]):
            return None
        point.insert(0, transcript.challenge(bytes(message)))
        claim = between(message[0], message[1], point[0])
    by_column = weights_at(point[statement.piece_bits :])[: statement.width]
    if not (by_column * blend).sum().equals(alpha - claim):
        return None

    # Freivalds' test of the blend. For each piece, the key gives secret . (e + is).
    told = Field([dot(secret, vector) for vector in values << statement.shifts])
    by_piece = Field(residues) - told + Field(0, statement.shifts[:, 0]) * Field(secret).sum()
    expected = blend_of(statement, by_piece[:, None], point)
    return values if (Field(secret) * blend).sum().equals(expected) else None


def promised_product(statement: Statement, counts: Counts, alpha: Field) -> Field:
    pairs = Field.join(
        *(Field(np.arange(1 << s).repeat(times) - (1 << s >> 1), s) for s, times in counts.items())
    )
    padding = Field(np.zeros((1 << statement.depth) - len(pairs), np.int64))
    return tree_of(alpha - Field.join(pairs, padding))[0][0]


class _Reader:
    def __init__(self, data: bytes) -> None:
        self.rest = data

    def vectors(self, shapes: list[tuple[int, int]]) -> tuple[bytes, list[Vector]] | None:
        """Each has its length and its most bits. Also returns the bytes that they took."""
        taken, vectors = [], []
        for length, max_bits in shapes:
            taken.append(next(split(self.rest, length), b""))
            self.rest = self.rest[len(taken[-1]) :]
            if (vector := unpack(taken[-1], length, max_bits)) is None:
                return None
            vectors.append(vector)
        return b"".join(taken), vectors


def _parse(
    statement: Statement, proof: bytes
) -> tuple[Transcript, Vector, Counts, Iterator[Field], Field] | None:
    """Every size follows from the statement, and every part has just one encoding."""
    reader, totals = _Reader(proof[len(MAGIC) :]), statement.totals()
    values = reader.vectors([(statement.width, ROUNDED_BITS - s) for s in statement.shifts[:, 0].tolist()])
    tables = reader.vectors([(max(1 << shift, WIDTH_STEP), PROOF_BITS) for shift in totals])
    if not proof.startswith(MAGIC) or values is None or tables is None:
        return None
    counts: Counts = {}
    for (shift, total), table in zip(totals.items(), tables[1], strict=True):
        counts[shift] = table[: 1 << shift] + (total >> shift)
        if counts[shift].min() < 0 or counts[shift].sum() != total or table[1 << shift :].any():
            return None
    rest, blend_at = reader.rest, statement.depth * (statement.depth + 1) // 2 * MESSAGE_BYTES
    if len(rest) != blend_at + statement.width * ELEMENT_BYTES or np.frombuffer(rest, "<u8").max() >= P:
        return None
    messages = (Field.from_bytes(rest[at : at + MESSAGE_BYTES]) for at in range(0, blend_at, MESSAGE_BYTES))
    transcript = statement.transcript(values[0], tables[0])
    return transcript, np.array(values[1]), counts, messages, Field.from_bytes(rest[blend_at:])
