"""The reference's forward pass for many known sequences at once, with one layer in memory at a time."""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor

import numpy as np

from shoal.model.arithmetic import Floats
from shoal.model.experts import expert
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import row_bytes
from shoal.model.format import Model, SliceInfo
from shoal.model.trunk.check import check_known_answer
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.layerwise import single_layer
from shoal.model.trunk.native import NativeTrunk
from shoal.model.trunk.sampling import sample_numpy
from shoal.model.trunk.spec import NumpyTrunk, add_experts, as_states
from shoal.model.trunk.weights import Weights, load_ends, load_layer
from shoal.reference import ROWS_PER_PASS, run_experts
from shoal.system.cores import usable_cores

Kernels = Callable[[Weights], NumpyTrunk | NativeTrunk]


class Swept:
    """A sequence after its last layer. Logits are made when asked for, since they are far larger."""

    def __init__(
        self, tokens: list[int], last: NumpyTrunk | NativeTrunk, hidden: Floats, expert_output: Floats
    ) -> None:
        self.tokens = tokens
        self._last, self._hidden, self._expert_output = last, hidden, expert_output

    def logits(self, first: int) -> Iterator[Floats]:
        """Those that follow each of `tokens[first:]`."""
        for start in range(first, len(self.tokens), ROWS_PER_PASS):
            part = slice(start, start + ROWS_PER_PASS)
            yield from self._last.logits([(self._hidden[part], self._expert_output[part].tobytes())])


class Sweeper:
    def __init__(
        self,
        model: Model,
        read_slice: Callable[[SliceInfo], Slice],
        kernels: Kernels,
        compute: expert.Compute,
        pool: Executor,
        on_layer: Callable[[], object] = lambda: None,
    ) -> None:
        """`read_slice` checks the hash. It and `compute` run in the pool's threads."""
        model.manifest.check_servable()
        expert.self_test(compute)
        check_known_answer(kernels, sample_numpy)
        self._model, self._shape = model, model.manifest.architecture
        self._read_slice, self._kernels, self._compute = read_slice, kernels, compute
        self._pool, self._on_layer = pool, on_layer
        self._ends = load_ends(model.path(model.manifest.ends.hash), self._shape)

    def sweep(
        self, sequences: Sequence[list[int]], on_rows: Callable[[bytes], object] = lambda rows: None
    ) -> list[Swept]:
        """Reads each file of the model once, however many sequences there are.

        `on_rows` is shown what each layer sends to its experts.
        """
        hidden = as_states(self._shape, self._ends.embedding.take(list(itertools.chain(*sequences)), axis=0))
        cuts = list(itertools.accumulate(map(len, sequences)))[:-1]
        for index, info in enumerate(self._model.manifest.layers):
            layer = load_layer(self._model.path(info.hash), self._shape, index)
            weights = single_layer(self._shape, layer, self._ends)
            trunk = self._kernels(weights)
            rows = b"".join(_advance(trunk, weights, part) for part in np.split(hidden, cuts))
            if layer.routing:
                on_rows(rows)
                expert_output = self._run_experts(index - self._shape.dense_layers, rows)
                if index < self._shape.depth - 1:  # The logits add the last layer's.
                    hidden = add_experts(hidden, expert_output, layer.routing)
            self._on_layer()
        last_output = np.frombuffer(expert_output, np.float32).reshape(len(hidden), -1)
        parts = zip(sequences, np.split(hidden, cuts), np.split(last_output, cuts), strict=True)
        return [Swept(tokens, trunk, own_hidden, own_output) for tokens, own_hidden, own_output in parts]

    def _run_experts(self, layer: int, rows: bytes) -> bytes:
        manifest, top_k = self._model.manifest, self._shape.top_k
        slices = tuple(self._pool.map(self._read_slice, manifest.slices[layer]))
        size = row_bytes(self._shape.hidden, top_k)
        step = size * min(ROWS_PER_PASS, math.ceil(len(rows) / size / usable_cores()))

        def run(start: int) -> bytes:
            return run_experts(
                slices, manifest.floors[layer], rows[start : start + step], top_k, self._compute
            )

        return b"".join(self._pool.map(run, range(0, len(rows), step)))


def _advance(trunk: NumpyTrunk | NativeTrunk, weights: Weights, hidden: Floats) -> bytes:
    """One whole sequence through one layer, in place. Returns its rows for the experts."""
    cache, rows = KVCache(weights.architecture, len(hidden)), []
    for start in range(0, len(hidden), ROWS_PER_PASS):
        rows += trunk.advance([(cache, hidden[start : start + ROWS_PER_PASS], start, 0, None)])
    return b"".join(rows)
