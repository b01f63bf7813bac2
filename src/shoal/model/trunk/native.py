"""The C kernels of the trunk, if they were built."""

import functools
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from shoal.model.arithmetic import Floats
from shoal.model.trunk.arena import Arena
from shoal.model.trunk.attention import attention_factor
from shoal.model.trunk.kv_cache import cache_offsets, index_caches
from shoal.model.trunk.softmax import EXP
from shoal.model.trunk.spec import Last, Step
from shoal.model.trunk.weights import Weights, named_tensors

Draw = Callable[[Floats, int, int, float, float], int]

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
        numbers = msgspec.structs.asdict(shape) | {"attention_factor": float(attention_factor(shape))}
        for part in (shape.latent, shape.sigmoid_router):
            numbers |= msgspec.structs.asdict(part) if part else {}
        offsets = cache_offsets(shape)
        numbers["page_bytes"] = offsets[-1]
        if indexer := shape.indexer:
            numbers |= {
                "index_heads": indexer.heads,
                "index_dim": indexer.key_dim,
                "chosen": indexer.positions,
            }
        bounds = np.array([offsets[:-1], offsets[1:]], np.uint64).T.copy()
        indexes = {at: {"index_cache": bounds[number]} for at, number in index_caches(shape).items()}
        layers = tuple(
            named_tensors(layer) | {"cache": bounds[at]} | indexes.get(at, {})
            for at, layer in enumerate(weights.layers)
        )
        self._trunk = _trunk_kernels.bind(
            numbers, layers, named_tensors(weights.ends) | {"exp": EXP}, threads
        )
        self._build = BUILDS[build]
        self._vocab = shape.vocab
        # Takes arenas' views by number, and orders. Returns how many it left: the multi-token module's.
        self.run_orders = functools.partial(
            _trunk_kernels.run_orders, self._build, self._trunk, weights.ends.embedding.data
        )

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        return _trunk_kernels.advance(self._build, self._trunk, steps)

    def logits(self, lasts: Sequence[Last]) -> Floats:
        flat = _trunk_kernels.logits(self._build, self._trunk, lasts)
        return np.frombuffer(flat, np.float32).reshape(-1, self._vocab)


def views_of(arena: Arena) -> tuple[memoryview, ...]:
    parts = (
        arena.tokens,
        arena.tables,
        arena.hidden,
        arena.expert_output,
        arena.routed,
        arena.pages,
        arena.logits,
    )
    return tuple(part.data for part in parts)


def native_sampler(build: str) -> Draw:
    return functools.partial(_trunk_kernels.sample, BUILDS[build], EXP)
