"""What the toy model's frames would weigh at full size, and how much computing they stand for."""

import math
from array import array
from bisect import bisect_left
from collections import Counter
from functools import cache
from statistics import NormalDist

import numpy as np

from shoal.lab.scenario import ModelShape
from shoal.model.experts import packing
from shoal.model.experts.compact_numpy import MAGIC, MESSAGE_BYTES, Statement, pack_counts
from shoal.model.experts.expert_numpy import MAX_ROUNDING_SHIFT
from shoal.model.experts.field import ELEMENT_BYTES
from shoal.model.experts.work import COUNT, HEADER, PICK, PROOFS, input_bytes
from shoal.wire import frames

FURTHER_ROW_COST = 0.1  # Of an expert's first row.
RESULT_HEADER_BYTES = len(frames.pack_result(0, b"", b""))
HEADER_WORDS, COUNT_WORDS, PICK_WORDS = HEADER.size // 2, COUNT.size // 2, PICK.size // 2  # Of 16 bits.
VECTOR_OVERHEAD_BYTES = packing.HEADER.size + 7 / 16  # And the mean padding of its last byte.
PROVING_S_PER_LEAF = 0.25e-3 / 4096  # On a server's core in portable C.


def _magnitude(terms: int) -> float:
    """Of a sum of so many products, up to a constant factor.

    It grows with the root of their number. But their inputs are scaled to make the largest fit a byte, and
    the largest of many normal values stands further above the rest.
    """
    usual_peak = -NormalDist().inv_cdf(math.exp(-np.euler_gamma) / (2 * terms))
    return math.sqrt(terms) / usual_peak


class Vectors:
    """Packed vectors whose values are each a sum of products: `terms` of them, or `full_terms`."""

    def __init__(self, length: int, full_length: int, terms: int, full_terms: int) -> None:
        extra_bits = math.log2(_magnitude(full_terms) / _magnitude(terms))
        self._stretch = full_length / length
        self._extra_bytes = full_length * extra_bits / 8 - VECTOR_OVERHEAD_BYTES * (self._stretch - 1)

    def full_bytes(self, count: int, toy_bytes: int) -> float:
        """Starts from the bits that the toy values really took, so it follows the product's encoding."""
        return toy_bytes * self._stretch + count * self._extra_bytes if toy_bytes else 0.0


@cache
def _counts_bytes(shift: int, pieces: int, width: int) -> int:
    """Remainders are spread evenly, so those that are drawn here pack as real ones do."""
    places = np.random.default_rng(0).integers(1 << shift, size=pieces * width)
    counts = {shift: np.bincount(places, minlength=1 << shift)}
    return len(pack_counts(Statement(b"", np.full((pieces, 1), shift), width), counts))


class Charges:
    def __init__(self, shape: ModelShape) -> None:
        hidden, full_hidden = shape.hidden, shape.full_hidden
        intermediate, full_intermediate = shape.intermediate, shape.full_intermediate
        self._sums = Vectors(hidden, full_hidden, intermediate, full_intermediate)
        self._proofs = Vectors(2 * intermediate, 2 * full_intermediate, hidden, full_hidden)
        self._extra_row_bytes = input_bytes(full_hidden) - input_bytes(hidden)
        self._input_words = input_bytes(hidden) // 2
        self._full_width, full_length = 2 * full_intermediate, 127 * _magnitude(full_hidden)
        # The largest gate of each shift, for a full row of the usual length.
        self._gates = [full_length / math.sqrt(2 * 4**shift) for shift in range(MAX_ROUNDING_SHIFT, 0, -1)]

    def call_bytes(self, toy_bytes: int, rows: int) -> int:
        return toy_bytes + rows * self._extra_row_bytes

    def work_bytes(self, work: bytes) -> int:
        return len(work) + (work[0] | work[1] << 8) * self._extra_row_bytes  # It begins with its rows' count.

    def result_bytes(self, rows: int, pieces: int, wants: int, sums: bytes, proofs: bytes) -> float:
        size_bytes = RESULT_HEADER_BYTES + self._sums.full_bytes(rows, len(sums))
        return size_bytes + self._proofs.full_bytes(pieces, len(proofs)) if wants & PROOFS else size_bytes

    def compact_bytes(self, work: bytes, proofs: bytes) -> float:
        """Its values weigh what the exact `proofs` would, less the bits that are rounded off."""
        shifts, width = self._full_shifts(work), self._full_width
        depth = self._depth(len(shifts))
        values_bytes = self._proofs.full_bytes(len(shifts), len(proofs)) - sum(shifts) * width / 8
        counts_bytes = sum([_counts_bytes(*its, width) for its in Counter(shifts).items()])
        elements_bytes = depth * (depth + 1) // 2 * MESSAGE_BYTES + width * ELEMENT_BYTES
        return RESULT_HEADER_BYTES + len(MAGIC) + values_bytes + counts_bytes + elements_bytes

    def proving_s(self, pieces: int) -> float:
        """What a server's core takes for a compact proof."""
        return (1 << self._depth(pieces)) * PROVING_S_PER_LEAF

    def _depth(self, pieces: int) -> int:
        return (pieces - 1).bit_length() + (self._full_width - 1).bit_length()

    def _full_shifts(self, work: bytes) -> list[int]:
        picks, at = [], HEADER.size
        while at < len(work):
            start = at + 2 * self._input_words + COUNT.size
            at = start + PICK.size * work[start - COUNT.size]
            picks.append(work[start:at])
        each = PICK.iter_unpack(b"".join(picks))
        return [MAX_ROUNDING_SHIFT - bisect_left(self._gates, abs(gate)) for _, gate in each]

    def claim_bytes(self, toy_bytes: int, claim: frames.Claim) -> float:
        rows, pieces, _, _ = HEADER.unpack_from(claim.work)
        sums_bytes, proofs_bytes = len(claim.sums), len(claim.proofs)
        return (
            self.call_bytes(toy_bytes - sums_bytes - proofs_bytes, rows)
            + self._sums.full_bytes(rows, sums_bytes)
            + self._proofs.full_bytes(pieces, proofs_bytes)
        )

    def expert_times(self, work: bytes, rows: int, pieces: int) -> float:
        """How many times `expert_ms` the work takes."""
        if rows == 1:
            return pieces
        words = array("H", work)
        at = HEADER_WORDS + self._input_words + COUNT_WORDS  # The first row's first pick.
        if rows == pieces:  # As in a batch of proofs.
            experts = set(words[at :: self._input_words + COUNT_WORDS + PICK_WORDS])
        else:
            experts = set()
            for _ in range(rows):
                end = at + PICK_WORDS * words[at - COUNT_WORDS]
                experts.update(words[at:end:PICK_WORDS])
                at = end + self._input_words + COUNT_WORDS
        return len(experts) + (pieces - len(experts)) * FURTHER_ROW_COST
