"""Runs a short text through the layers as they are converted, for their floors and their experts' picks."""

import functools
from collections.abc import Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from importlib import resources

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

from shoal.errors import BadInput
from shoal.model.arithmetic import matmul_int8, pow2
from shoal.model.experts import expert
from shoal.model.experts.expert_numpy import MAX_SHIFT, ExpertPieces, activate, batches
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import PROOFS, Work, read_rows
from shoal.model.format import Architecture, Model
from shoal.model.picks import Picks, count_picks, write_picks
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.layerwise import single_layer
from shoal.model.trunk.multi_token import Joiner
from shoal.model.trunk.spec import add_experts, as_states
from shoal.model.trunk.weights import DraftLayer, Ends, Layer, Weights
from shoal.reference import run_experts
from shoal.reference.sweep import Sweeper
from shoal.system.cores import usable_cores

_MAX_TOKENS = 1024
MAX_TEXT_CHARACTERS = 100_000
_BITS_BELOW_MEDIAN = 2
# Between them, their shifts measure any exponent that can occur.
_CANDIDATE_FLOORS = range(-48, 48, MAX_SHIFT)


class Calibration:
    def __init__(
        self, shape: Architecture, ends: Ends, tokenizer: Tokenizer, pool: Executor, threads: int
    ) -> None:
        self._tokens = tokens = _standard_tokens(tokenizer, shape)
        self._shape = shape
        self._ends = ends
        self._pool = pool
        self._threads = threads
        self.hidden = as_states(shape, ends.embedding.take(tokens, axis=0))  # Before the next layer.

    def pass_dense(self, layer: Layer) -> None:
        if self._shape.layers:
            self._advance(layer)

    def enter(self, module: DraftLayer) -> None:
        """From the last layer's output to the input of the module's."""
        join = Joiner(Weights(self._shape, [], self._ends), module, fastest_kernels)
        self.hidden = join(self.hidden, self._ends.norm, [*self._tokens[1:], self._tokens[0]])

    def fit(self, layer: Layer, slices: tuple[Slice, ...]) -> tuple[Layer, int, list[int]]:
        """The next layer, with its floor folded into `experts_scale`; that floor; and its experts' picks."""
        assert layer.routing is not None
        rows = self._advance(layer)
        floor = self._usual_exponent(slices, rows) - _BITS_BELOW_MEDIAN
        routing = layer.routing._replace(experts_scale=layer.routing.experts_scale * pow2(floor))
        compute = functools.partial(expert.compute, threads=self._threads)
        mixed = run_experts(slices, floor, rows, self._shape.top_k, compute)
        self.hidden = add_experts(self.hidden, mixed, routing)
        return layer._replace(routing=routing), floor, count_picks(rows, self._shape)

    def _advance(self, layer: Layer) -> bytes:
        alone = single_layer(self._shape, layer, self._ends)
        cache = KVCache(alone.architecture, len(self.hidden))
        (rows,) = fastest_kernels(alone, self._threads).advance([(cache, self.hidden, 0, 0, None)])
        return rows

    def _usual_exponent(self, slices: tuple[Slice, ...], rows: bytes) -> int:
        """The median over tokens of the exponent that a token's loudest expert needs."""
        loudest = np.zeros(len(self.hidden), np.int64)
        by_expert = list(batches(slices, Work(0, PROOFS, read_rows(rows, self._shape.hidden))))
        for batch, shifts in zip(by_expert, self._pool.map(_shifts, by_expert), strict=True):
            np.maximum.at(loudest, batch.rows, shifts)
        return _CANDIDATE_FLOORS[0] + int(np.median(loudest))


def calibrate(
    model: Model,
    text: str | None = None,
    on_layer: Callable[[], object] = lambda: None,
    read_slice: Callable[[bytes], Slice] = Slice.from_bytes,
    compute: expert.Compute = expert.compute,
) -> None:
    """Counts the picks of a finished model, as its import would, and writes them into its folder."""
    shape, cores = model.manifest.architecture, usable_cores()
    tokenizer = Tokenizer.from_buffer(model.read(model.manifest.tokenizer.hash))
    tokens = _standard_tokens(tokenizer, shape) if text is None else tokenizer.encode(text).ids
    if not tokens:
        raise BadInput("the text is empty")
    length = min(_MAX_TOKENS, shape.context)
    sequences = [tokens[start : start + length] for start in range(0, len(tokens), length)]
    picks: Picks = []
    with ThreadPoolExecutor(cores) as pool:
        sweeper = Sweeper(
            model,
            lambda info: read_slice(model.read(info.hash)),
            functools.partial(fastest_kernels, threads=cores),
            compute,
            pool,
            on_layer,
        )
        sweeper.sweep(sequences, lambda rows: picks.append(count_picks(rows, shape)))
    write_picks(model.files.parent, picks)


def _standard_tokens(tokenizer: Tokenizer, shape: Architecture) -> list[int]:
    text = resources.files(__package__).joinpath("calibration.txt").read_text(encoding="utf-8")
    tokens: list[int] = tokenizer.encode(text).ids
    return tokens[: min(_MAX_TOKENS, shape.context)]


def _shifts(batch: ExpertPieces[Slice]) -> NDArray[np.int64]:
    """How far each row's exponent lies above the lowest of the candidate floors."""
    accumulators = matmul_int8(batch.values, batch.holder.gate_up[batch.offset]).astype(np.int64)
    shifts = np.hstack([activate(batch, accumulators, floor)[1] for floor in _CANDIDATE_FLOORS])
    total: NDArray[np.int64] = shifts.sum(axis=1)
    return total
