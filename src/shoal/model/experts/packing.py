"""Integer vectors at the fewest bits that hold them, since the fast devices' uplinks are what is scarce.

    packed = bits u8 | shift u8 | the stored values, `bits` bits each, two's complement, lowest bit first

A value is its stored value << shift. A vector has just one encoding: the largest shift, then the fewest
bits, and (0, 0) for zeros. Readers refuse any other, so that no change to a result goes unnoticed.
Lengths are multiples of 16, so the values end on a byte.
"""

import numpy as np
from numpy.typing import NDArray

Vector = NDArray[np.int64]

HEADER_BYTES = 2
SUM_BITS = 56  # the error of a lie is then below 2^61 - 1, so it is never 0 modulo that prime
PROOF_BITS = 32


def packed_bytes(values: int, bits: int) -> int:
    """The size of a packed vector of so many values."""
    return HEADER_BYTES + (values * bits + 7) // 8


def _bits_and_shift(vector: Vector) -> tuple[int, int]:
    ones = int(np.bitwise_or.reduce(vector))
    if ones == 0:
        return 0, 0
    shift = (ones & -ones).bit_length() - 1
    magnitude = max(int(vector.max()), ~int(vector.min())) >> shift
    return magnitude.bit_length() + 1, shift


def pack(vector: Vector) -> bytes:
    bits, shift = _bits_and_shift(vector)
    octets = (vector >> shift).astype("<i8").view(np.uint8).reshape(-1, 8)
    digits = np.unpackbits(octets, axis=1, count=bits, bitorder="little")
    return bytes((bits, shift)) + np.packbits(digits, bitorder="little").tobytes()


def unpack(packed: bytes, length: int, max_bits: int) -> Vector | None:
    """The vector, or None unless `packed` is the encoding of `length` values of at most `max_bits` bits."""
    if len(packed) < HEADER_BYTES:
        return None
    bits, shift = packed[:HEADER_BYTES]
    if bits + shift > max_bits or len(packed) != packed_bytes(length, bits):
        return None
    digits = np.unpackbits(np.frombuffer(packed[HEADER_BYTES:], np.uint8), bitorder="little")
    worth = 1 << np.arange(shift, shift + bits, dtype=np.int64)
    worth[-1:] *= -1
    vector: Vector = digits.reshape(length, bits) @ worth
    return vector if _bits_and_shift(vector) == (bits, shift) else None


def unpack_all(data: bytes, count: int, length: int, max_bits: int) -> list[tuple[bytes, Vector]] | None:
    """Each vector with its encoding, or None unless `data` is just `count` of them, back to back."""
    vectors: list[tuple[bytes, Vector]] = []
    start = 0
    while start < len(data) and len(vectors) < count:
        packed = bytes(data[start : start + packed_bytes(length, data[start])])
        vector = unpack(packed, length, max_bits)
        if vector is None:
            return None
        vectors.append((packed, vector))
        start += len(packed)
    return vectors if start == len(data) and len(vectors) == count else None
