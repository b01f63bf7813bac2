"""Integer vectors in a Rice code, near their entropy, since the devices' uplinks are what is scarce.

    packed = bits u8 | shift u8 | size of the unary part u16 | planes | rests | unary part

A value v is stored as u = 2 (v >> shift), or as the complement of that if v is negative. The low `bits` bits
of u are noise, and travel as they are: a plane of one byte a value for each whole byte of them, lowest plane
first, and then the remaining bits of each value. The high part, u >> bits, is so many zeros and then a one.
Bits fill a byte from its lowest. Keeping the parts apart lets a processor read many values at once.

A vector has just one encoding: see `_encoding`. Readers refuse any other, so that no change to a result goes
unnoticed. Lengths are multiples of 16, so only the unary part ends inside a byte.
"""

import struct
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.experts import expert_native

Vector = NDArray[np.int64]

HEADER = struct.Struct("<BBH")
SUM_BITS = 56  # the error of a lie is then below 2^61 - 1, so it is never 0 modulo that prime
PROOF_BITS = 32
HIGH_BITS = 8  # so that an outlier's high part fits a byte


def _magnitudes(vector: Vector) -> Vector:
    return vector ^ (vector >> 63)


def _encoding(vector: Vector) -> tuple[int, int]:
    """(bits, shift): the largest shift, and the bits of the mean magnitude, unless an outlier needs more."""
    ones = int(np.bitwise_or.reduce(vector))
    shift = (ones & -ones).bit_length() - 1 if ones else 0
    magnitudes = _magnitudes(vector)
    total = (int((magnitudes >> 32).sum()) << 32) + int((magnitudes & 0xFFFFFFFF).sum())
    mean_bits = (total // len(vector)).bit_length()
    outlier_bits = int(magnitudes.max()).bit_length() + 1 - HIGH_BITS
    return max(mean_bits, outlier_bits, shift) - shift, shift


def pack(vector: Vector) -> bytes:
    bits, shift = _encoding(vector)
    planes, rest_bits = divmod(bits, 8)
    stored = (vector >> shift << 1) ^ (vector >> 63)
    octets = stored.astype("<i8").view(np.uint8).reshape(-1, 8)
    rests = np.unpackbits(octets[:, planes : planes + 1], axis=1, count=rest_bits, bitorder="little")
    ends = np.cumsum((stored >> bits) + 1)
    digits = np.zeros(ends[-1], np.uint8)
    digits[ends - 1] = 1
    unary = np.packbits(digits, bitorder="little")
    parts = octets[:, :planes].T, np.packbits(rests, bitorder="little"), unary
    return HEADER.pack(bits, shift, len(unary)) + b"".join([part.tobytes() for part in parts])


def unpack(packed: bytes, length: int, max_bits: int) -> Vector | None:
    """The vector, or None unless `packed` is the encoding of `length` values of at most `max_bits` bits."""
    if len(packed) < HEADER.size or len(packed) != _size_bytes(packed, 0, length):
        return None
    bits, shift, _ = HEADER.unpack_from(packed)
    planes, rest_bits = divmod(bits, 8)
    body = np.frombuffer(packed, np.uint8, offset=HEADER.size)
    low_bytes, rests, unary = np.split(body, [length * planes, length * bits // 8])
    highs = np.diff(np.flatnonzero(np.unpackbits(unary, bitorder="little")), prepend=-1) - 1
    if bits + shift >= max_bits or len(highs) != length or highs.max() >> HIGH_BITS or not unary[-1]:
        return None
    digits = np.unpackbits(rests, bitorder="little").reshape(length, rest_bits)
    stored = highs << rest_bits | digits @ (1 << np.arange(rest_bits))
    for plane in low_bytes.reshape(planes, length)[::-1]:
        stored = stored << 8 | plane
    vector: Vector = ((stored >> 1) ^ -(stored & 1)) << shift
    fits = not _magnitudes(vector).max() >> (max_bits - 1)
    return vector if fits and _encoding(vector) == (bits, shift) else None


def _size_bytes(data: bytes, start: int, length: int) -> int:
    bits, _, unary_bytes = HEADER.unpack_from(data, start)
    return int(HEADER.size + length * bits // 8 + unary_bytes)


def split(data: bytes, length: int) -> Iterator[bytes]:
    """The packed vectors that lie back to back in `data`, by their headers. The last may be cut short."""
    start = 0
    while start < len(data):
        end = start + _size_bytes(data, start, length) if start + HEADER.size <= len(data) else len(data)
        yield bytes(data[start:end])
        start = end


def unpack_all(data: bytes, count: int, length: int, max_bits: int) -> list[tuple[bytes, Vector]] | None:
    """Each vector with its encoding, or None unless `data` is just `count` of them, back to back."""
    vectors: list[tuple[bytes, Vector]] = []
    for packed in split(data, length):
        vector = unpack(packed, length, max_bits) if len(vectors) < count else None
        if vector is None:
            return None
        vectors.append((packed, vector))
    return vectors if len(vectors) == count else None


def pack_all(values: Vector, length: int) -> bytes:
    """Packs the vectors that lie back to back in `values`, which it may spoil.

    Raises BadInput if a value has more than SUM_BITS bits, as a failing GPU's may.
    """
    if expert_native.BUILT:
        return expert_native.kernels.pack_all(values, length)
    if _magnitudes(values).max(initial=0) >> (SUM_BITS - 1):
        raise BadInput("a value is too large for a sum")
    return b"".join(map(pack, values.reshape(-1, length)))
