"""Holds a GPU to the CPU's bits, on the model's own weights. No proof would catch a wrong trunk."""

import itertools
from collections.abc import Sequence

import numpy as np

from shoal.model.experts.expert import WrongArithmetic
from shoal.model.trunk.gpu.pages import StampedCache
from shoal.model.trunk.gpu.shapes import BATCH_SIZES
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache
from shoal.model.trunk.noise import float_noise
from shoal.model.trunk.spec import Hidden, Kernels, Last, Step
from shoal.model.trunk.weights import Weights

KNOWN_ROWS = 8  # They end a short chat, on both sides of a page's end. One row misses some wrong weights.


class CheckedTrunk:
    """Each call takes a known row through each of its layers, behind the others, and compares it.

    After one wrong row, every call raises WrongArithmetic.
    """

    def __init__(self, gpu: Kernels, cpu: Kernels, weights: Weights) -> None:
        self._gpu, self._shape = gpu, weights.architecture
        self._turns = [itertools.count() for _ in range(self._shape.layers + 1)]
        self._has_failed = False
        tokens = min(PAGE_TOKENS + KNOWN_ROWS // 2, self._shape.context)
        self._positions, known = range(tokens)[-KNOWN_ROWS:], slice(-KNOWN_ROWS, None)
        hidden, cache = float_noise("known rows", tokens, self._shape.hidden), KVCache(self._shape, tokens)
        self._hidden = [hidden[known].copy()]  # Before each layer, and before the head.
        self._expert_output: list[Hidden] = []  # From each layer's experts.
        self._routed: list[list[bytes]] = []
        expert_output = None
        for layer, routing in enumerate(each.routing for each in weights.layers if each.routing):
            (routed,) = cpu.advance(
                [(cache, hidden, 0, layer, None if expert_output is None else expert_output.tobytes())]
            )
            # As large as the hidden state, so that neither drowns the other.
            expert_output = float_noise(f"known {layer}", *hidden.shape) / (
                abs(routing.experts_scale).max() or 1
            )
            self._routed.append(list(map(bytes, np.frombuffer(routed, np.uint8).reshape(tokens, -1)[known])))
            self._hidden.append(hidden[known].copy())
            self._expert_output.append(expert_output[known].copy())
        self._logits = cpu.logits([(hidden, self._expert_output[-1].tobytes())])
        self._entries = cache.export(0, tokens)
        self._cache = StampedCache(self._shape, tokens)
        self._cache.load(0, self._entries)

    def check_known_answers(self, sizes: Sequence[int] = BATCH_SIZES) -> None:
        """Every layer, and every size of batch. It leaves all kernels compiled."""
        layers = self._shape.layers
        self._advance([], [layer for layer in range(layers) for _ in self._positions])
        for size in sizes:
            self._advance([], [*{0, layers - 1}] * size)
            self._score([], size)
        self._expect(self._cache.export(0, self._positions.stop) == self._entries)

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        return self._advance(steps, list({step[3] for step in steps} & set(range(self._shape.layers))))

    def logits(self, lasts: Sequence[Last]) -> Hidden:
        return self._score(lasts, 1)

    def _advance(self, steps: Sequence[Step], layers: list[int]) -> list[bytes]:
        rows = [self._next_row(layer) for layer in layers]
        known = list(map(self._step, layers, rows))
        routed = self._gpu.advance([*steps, *known])
        for row, (_, hidden, _, layer, _), result in zip(rows, known, routed[len(steps) :], strict=True):
            self._expect(result == self._routed[layer][row])
            self._expect(hidden.tobytes() == self._hidden[layer + 1][row].tobytes())
        return routed[: len(steps)]

    def _score(self, lasts: Sequence[Last], count: int) -> Hidden:
        rows = [self._next_row(self._shape.layers) for _ in range(count)]
        logits = self._gpu.logits([*lasts, (self._hidden[-1][rows], self._expert_output[-1][rows].tobytes())])
        self._expect(logits[-count:].tobytes() == self._logits[rows].tobytes())
        return logits[:-count]

    def _next_row(self, layer: int) -> int:
        return next(self._turns[layer]) % len(self._positions)

    def _step(self, layer: int, row: int) -> Step:
        expert_output = self._expert_output[layer - 1][row].tobytes() if layer else None
        return self._cache, self._hidden[layer][[row]], self._positions[row], layer, expert_output

    def _expect(self, is_right: bool) -> None:
        if not is_right:
            self._has_failed = True
        if self._has_failed:
            raise WrongArithmetic("the GPU trunk got a known row wrong")
