"""Ways to corrupt a result."""

from shoal.model.experts.packing import SUM_BITS, pack, split, unpack
from shoal.model.experts.work import HEADER, SUMS
from tests.promises.toys import HIDDEN


def flip_bit(data, bit):
    bit %= 8 * len(data)
    return data[: bit // 8] + bytes([data[bit // 8] ^ 1 << bit % 8]) + data[bit // 8 + 1 :]


def add_to_sums(amount, least_rows=1, kinds=(SUMS,), hidden=HIDDEN):
    """A well-formed lie in the last sum of a call of these kinds, so that the engine goes on with it."""

    def lie(work, sums, proofs):
        rows, _, _, wants = HEADER.unpack_from(work)
        if wants not in kinds or rows < least_rows:
            return sums, proofs
        *earlier, last = split(sums, hidden)
        return b"".join(earlier) + pack(unpack(last, hidden, SUM_BITS) + amount), proofs

    return lie
