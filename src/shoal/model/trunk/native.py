"""The C kernels of the trunk, if they were built."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats
from shoal.model.trunk.softmax import EXP
from shoal.model.trunk.spec import Hidden, Step, attention_factor
from shoal.model.trunk.weights import Weights, named_tensors

Sampler = Callable[[Floats, int, int, float, float], int]

try:
    from shoal.model import _trunk_kernels
except ImportError:
    BUILDS: dict[str, int] = {}
else:
    BUILDS = _trunk_kernels.supported_builds()  # Those that this CPU can run, fastest first.

BEST_BUILD = next(iter(BUILDS), None)


class NativeTrunk:
    def __init__(self, weights: Weights, build: str, threads: int = 1) -> None:
        shape = weights.architecture
        numbers = (
            *(shape.layers, shape.experts, shape.top_k, shape.hidden),
            *(shape.heads, shape.kv_heads, shape.head_dim, shape.vocab, shape.context),
            *(shape.norm_epsilon, float(attention_factor(shape)), shape.qk_norm, shape.renormalize_gates),
        )
        arrays: list[NDArray[Any]] = []
        for layer in weights.layers:
            arrays += named_tensors(layer).values()
        self._trunk = _trunk_kernels.bind(
            numbers, (*arrays, *named_tensors(weights.ends).values(), EXP), threads
        )
        self._build = BUILDS[build]
        self._vocab = shape.vocab

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        return _trunk_kernels.advance(self._build, self._trunk, steps)

    def logits(self, lasts: Sequence[tuple[Hidden, bytes]]) -> Floats:
        out = np.empty((len(lasts), self._vocab), np.float32)
        _trunk_kernels.logits(self._build, self._trunk, lasts, out)
        return out


def native_sampler(build: str) -> Sampler:
    return functools.partial(_trunk_kernels.sample, BUILDS[build], EXP)
