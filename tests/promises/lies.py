"""Ways to corrupt a result."""

from shoal.model.packing import SUM_BITS, pack, unpack
from shoal.model.work import HEADER, SUMS
from tests.promises.toys import HIDDEN


def flip_bit(data, bit):
    bit %= 8 * len(data)
    return data[: bit // 8] + bytes([data[bit // 8] ^ 1 << bit % 8]) + data[bit // 8 + 1 :]


def add_to_sums(amount):
    """A well-formed lie in each sum that is sent without its proofs, so that the engine goes on with it."""

    def lie(work, sums, proofs):
        if HEADER.unpack_from(work)[3] != SUMS:
            return sums, proofs
        return pack(unpack(sums, HIDDEN, SUM_BITS) + amount), proofs

    return lie
