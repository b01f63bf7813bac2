"""Finds each layer's floor, by running a short text through the layers as they are converted."""

from importlib import resources

import msgspec
import numpy as np
from tokenizers import Tokenizer

from shoal.model.arithmetic import matmul_int8, pow2
from shoal.model.experts.expert_numpy import MAX_SHIFT, activate, batches
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import PROOFS, Work, read_rows
from shoal.model.format import Architecture
from shoal.model.reference import run_experts
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.spec import NumpyTrunk, add_experts
from shoal.model.trunk.weights import Ends, Layer, Weights

_MAX_TOKENS = 1024
_BITS_BELOW_MEDIAN = 2
_TRIAL_FLOORS = range(-48, 48, MAX_SHIFT)  # Between them, their shifts measure any exponent that can occur.


class Calibration:
    def __init__(self, shape: Architecture, ends: Ends, tokenizer: Tokenizer) -> None:
        text = resources.files(__package__).joinpath("calibration.txt").read_text(encoding="utf-8")
        tokens = tokenizer.encode(text).ids[: min(_MAX_TOKENS, shape.context)]
        self._shape = msgspec.structs.replace(shape, layers=1)
        self._ends = ends
        self._hidden = ends.embedding.take(tokens, axis=0)

    def fit(self, layer: Layer, slices: tuple[Slice, ...]) -> tuple[Layer, int]:
        """The next layer, with its floor folded into `experts_scale`, and that floor."""
        trunk = NumpyTrunk(Weights(self._shape, [layer], self._ends))
        (rows,) = trunk.advance([(KVCache(self._shape, len(self._hidden)), self._hidden, 0, 0, None)])
        floor = self._usual_exponent(slices, rows) - _BITS_BELOW_MEDIAN
        assert layer.routing is not None
        routing = layer.routing._replace(experts_scale=layer.routing.experts_scale * pow2(floor))
        self._hidden = add_experts(self._hidden, run_experts(slices, floor, rows, self._shape.top_k), routing)
        return layer._replace(routing=routing), floor

    def _usual_exponent(self, slices: tuple[Slice, ...], rows: bytes) -> int:
        """The median over tokens of the exponent that a token's loudest expert needs."""
        loudest = np.zeros(len(self._hidden), np.int64)
        for batch in batches(slices, Work(0, PROOFS, read_rows(rows, self._shape.hidden))):
            accumulators = matmul_int8(batch.values, batch.holder.gate_up[batch.offset]).astype(np.int64)
            shifts = np.hstack([activate(batch, accumulators, floor)[1] for floor in _TRIAL_FLOORS])
            np.maximum.at(loudest, batch.rows, shifts.sum(axis=1))
        return _TRIAL_FLOORS[0] + int(np.median(loudest))
