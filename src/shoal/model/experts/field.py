"""The field of compact proofs: a + bi modulo P. As P is 3 modulo 4, it has P^2 elements."""

import hashlib
import struct
from typing import Any

import numpy as np

from shoal.model.experts.proof_numpy import P

ELEMENT_BYTES = 16


class Field:
    """One element, or an array of them that is indexed and broadcast as NumPy's are."""

    def __init__(self, real: Any, imaginary: Any = 0) -> None:
        parts = (np.asarray(np.asarray(part, object) % P, object) for part in (real, imaginary))
        self.real, self.imaginary = np.broadcast_arrays(*parts)

    def __add__(self, other: "Field") -> "Field":
        return Field(self.real + other.real, self.imaginary + other.imaginary)

    def __sub__(self, other: "Field") -> "Field":
        return Field(self.real - other.real, self.imaginary - other.imaginary)

    def __mul__(self, other: "Field") -> "Field":
        return Field(
            self.real * other.real - self.imaginary * other.imaginary,
            self.real * other.imaginary + self.imaginary * other.real,
        )

    def __len__(self) -> int:
        return len(self.real)

    def __getitem__(self, index: Any) -> "Field":
        return Field(self.real[index], self.imaginary[index])

    def __bytes__(self) -> bytes:
        """All the real parts, and then all the imaginary ones."""
        return np.stack([self.real, self.imaginary]).astype("<u8").tobytes()

    @classmethod
    def from_bytes(cls, data: bytes) -> "Field":
        return cls(*np.frombuffer(data, "<u8").reshape(2, -1))

    @classmethod
    def join(cls, *parts: "Field") -> "Field":
        return cls(np.hstack([part.real for part in parts]), np.hstack([part.imaginary for part in parts]))

    def equals(self, other: "Field") -> bool:
        return bytes(self) == bytes(other)

    def sum(self) -> "Field":
        """Along the first axis."""
        return Field(self.real.sum(axis=0), self.imaginary.sum(axis=0))

    def halves(self) -> tuple["Field", "Field"]:
        return self[: len(self) // 2], self[len(self) // 2 :]


class Transcript:
    """Fiat-Shamir: each challenge is the hash of all that was said before it."""

    def __init__(self, *statement: bytes) -> None:
        self._state = _hash(b"".join(map(_hash, statement)))

    def challenge(self, message: bytes = b"") -> Field:
        self._state = _hash(self._state + message)
        return Field(*(word % 2**61 for word in struct.unpack_from("<QQ", self._state)))


def between(low: Field, high: Field, at: Field) -> Field:
    return low + at * (high - low)


def weights_at(point: list[Field]) -> Field:
    """Those that evaluate a table's multilinear extension. The first coordinate is the index's top bit."""
    weights = Field([1])
    for coordinate in reversed(point):
        upper = weights * coordinate
        weights = Field.join(weights - upper, upper)
    return weights


def _hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
