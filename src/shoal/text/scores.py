"""Log-probabilities, with the same bits on every machine: no step calls the platform's `exp` or `log`."""

from decimal import Context, Decimal
from typing import NamedTuple

import msgspec
import numpy as np

from shoal.model.arithmetic import EXP_SIZE, TABLE_STEPS, Floats

_EXACT = Context(prec=20)
_ONE = 2**42  # The largest vocabulary's weights then sum within 63 bits.
_STEP = float(_EXACT.exp(_EXACT.divide(-1, TABLE_STEPS)))
_WEIGHTS = np.cumprod([float(_ONE), *[_STEP] * (EXP_SIZE - 1)])


class Scores(NamedTuple):
    logprob: float  # Of the chosen token.
    likeliest: list[tuple[int, float]]

    def pack(self) -> bytes:
        return msgspec.msgpack.encode(self)

    @staticmethod
    def unpack(packed: bytes) -> "Scores":
        return msgspec.msgpack.decode(packed, type=Scores)


def score(logits: Floats, token: int, count: int) -> Scores:
    """The model's own distribution, before any temperature, penalty or grammar."""
    gaps = np.float64(logits.max()) - logits.astype(np.float64)
    steps = np.fmin(gaps * TABLE_STEPS, EXP_SIZE - 1)
    levels = np.rint(steps)
    rest = (steps - levels) / TABLE_STEPS
    weights = _WEIGHTS[levels.astype(np.intp)] * (1 - rest + rest * rest / 2)
    total = int(np.rint(weights).astype(np.int64).sum())
    logprobs = -gaps - float(_EXACT.ln(_EXACT.divide(Decimal(total), _ONE)))
    likeliest = [(best, float(logprobs[best])) for best in _best_tokens(logits, count)]
    return Scores(float(logprobs[token]), likeliest)


def least_of_best(logits: Floats, count: int) -> np.float32:
    place = max(len(logits) - count, 0)
    return np.float32(np.partition(logits, place)[place])


def _best_tokens(logits: Floats, count: int) -> list[int]:
    """Among equals, the lower token comes first."""
    if not count:
        return []
    contenders = np.flatnonzero(logits >= least_of_best(logits, count))
    order = np.argsort(-logits[contenders], kind="stable")
    return [int(token) for token in contenders[order[:count]]]
