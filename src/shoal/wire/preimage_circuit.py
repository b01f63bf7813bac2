"""SHA-256 of 64 bytes, as a circuit that works on XOR shares of its words as well as on the words.

Shares pass through XOR, shifts and rotations unchanged. There are three, so a constant is XORed into each.
The result of every other step is a *hint*, which the prover supplies and a claim `x & y == z` pins down.
"""

import math
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

Word = NDArray[Any]  # Of 32 bits, unsigned.

BLOCK_WORDS = 16
_PRIMES = [number for number in range(2, 312) if all(number % factor for factor in range(2, number))]
_START = [int(math.sqrt(prime) % 1 * 2**32) for prime in _PRIMES[:8]]
_ROUND_CONSTANTS = [int(math.cbrt(prime) % 1 * 2**32) for prime in _PRIMES]
_PADDING = [1 << 31, *[0] * 14, 32 * BLOCK_WORDS]


class Circuit:
    """Without `given` hints it works them out, which needs the words themselves."""

    def __init__(self, given: Iterator[Word] | None = None) -> None:
        self.hints: list[Word] = []
        self.claims: list[tuple[Word, Word, Word]] = []
        self._given = given

    def run(self, message: list[Word], digest_start: list[int]) -> None:
        """Its claims all hold only if the message's digest starts with these words."""
        zero = np.zeros_like(message[0])
        state = self._compress([zero ^ word for word in _START], self._schedule(message))
        padding = Circuit()._schedule([np.array([word], np.uint32) for word in _PADDING])
        state = self._compress(state, padding)
        self.claims += [(zero, zero, word ^ told) for word, told in zip(state, digest_start, strict=False)]

    def _schedule(self, block: list[Word]) -> list[Word]:
        """Each round's word, with its constant added."""
        words = list(block)
        while len(words) < len(_ROUND_CONSTANTS):
            early = _rotations(words[-15], 7, 18) ^ words[-15] >> 3
            late = _rotations(words[-2], 17, 19) ^ words[-2] >> 10
            words.append(self._add(words[-16], early, words[-7], late))
        return [
            self._add(word, np.array([constant], np.uint32))
            for word, constant in zip(words, _ROUND_CONSTANTS, strict=True)
        ]

    def _compress(self, state: list[Word], schedule: list[Word]) -> list[Word]:
        a, b, c, d, e, f, g, h = state
        for word in schedule:
            choice = self._and(e, f ^ g) ^ g
            majority = self._and(a ^ b, a ^ c) ^ a
            shared = self._add(h, _rotations(e, 6, 11, 25), choice, word)
            new_a = self._add(shared, _rotations(a, 2, 13, 22), majority)
            a, b, c, d, e, f, g, h = new_a, a, b, c, self._add(d, shared), e, f, g
        return [self._add(old, new) for old, new in zip(state, (a, b, c, d, e, f, g, h), strict=True)]

    def _and(self, x: Word, y: Word) -> Word:
        product = self._hint(x & y)
        self.claims.append((x, y, product))
        return product

    def _add(self, total: Word, *terms: Word) -> Word:
        for term in terms:
            carries = self._hint((total + term) ^ total ^ term)
            # Each carry is the majority of the three bits below it.
            self.claims.append(((total ^ carries) << 1, (term ^ carries) << 1, carries ^ carries << 1))
            total = total ^ term ^ carries
        return total

    def _hint(self, worked_out: Word) -> Word:
        self.hints.append(worked_out if self._given is None else next(self._given))
        return self.hints[-1]


def _rotations(word: Word, *amounts: int) -> Word:
    mixed = np.zeros_like(word)
    for amount in amounts:
        mixed ^= word >> amount | word << (32 - amount)
    return mixed
