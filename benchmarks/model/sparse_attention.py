"""What a row costs at one layer of a real trunk, with dense and with sparse attention, by its position.

    taskset -c 0-7 python -m benchmarks.model.sparse_attention [--rows N]... [--position N]...

The weights and the cache are random, so the chosen positions are scattered. Each row is of another chat.
The runs are in journal/sparse-attention.md.
"""

import itertools
import sys
import time
from statistics import median

import click
import numpy as np
from msgspec.structs import replace

from shoal.model.format import Architecture, Indexer, Latent
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.kv_cache import Entries, KVCache, layer_caches
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.noise import float_noise, noise
from shoal.model.trunk.spec import Step, as_states
from shoal.system.cores import usable_cores

_DEEPSEEK = replace(DEEPSEEK_V3, layers=1, dense_layers=0, vocab=16)
_GLM = replace(
    _DEEPSEEK, hidden=6144, heads=64, latent=Latent(query_rank=2048, rank=512, key_dim=192, value_dim=256)
)
SHAPES = {
    "DeepSeek-V3.2": replace(_DEEPSEEK, indexer=Indexer(heads=64, key_dim=128, positions=2048)),
    "GLM-5": replace(_GLM, indexer=Indexer(heads=32, key_dim=128, positions=2048)),
}
ROUNDS = 9
TARGET_POSITION, TARGET_GAIN = 32_000, 2.0


def make_steps(shape: Architecture, rows: int, position: int) -> list[Step]:
    first, rng, steps = KVCache(shape, position + 1), np.random.default_rng(0), []
    for number, cache in enumerate(layer_caches(shape)):
        keys, scales = noise("keys", position, 1, cache.key_width), np.full((position, 1, 2), 0.01, "f4")
        first.write(number, 0, Entries(keys, keys[..., :0], scales))
    for row in range(rows):
        cache, hidden = KVCache(shape), as_states(shape, float_noise(str(row), 1, shape.hidden))
        cache.pages = [page.copy() for page in first.pages]
        if shape.indexer and position > shape.indexer.positions:  # For a layer that reuses a choice.
            hidden[0, shape.hidden :] = np.sort(rng.choice(position, shape.indexer.positions, replace=False))
        steps.append((cache, hidden, position, 0, None))
    return steps


def cost_s(trunk: NativeTrunk, steps: list[Step]) -> float:
    """Core-seconds a row."""
    began = time.perf_counter()
    trunk.advance(steps)
    return (time.perf_counter() - began) * usable_cores() / len(steps)


@click.command()
@click.option("--rows", "batch_sizes", multiple=True, default=[1, 32])
@click.option("--position", "positions", multiple=True, default=[1300, 8000, TARGET_POSITION])
def main(batch_sizes: list[int], positions: list[int]) -> None:
    is_missed = False
    for name, sparse in SHAPES.items():
        reusing = replace(sparse, indexer=replace(sparse.indexer, reusing_layers=(0,)))
        shapes = {"dense": replace(sparse, indexer=None), "sparse": sparse, "reusing": reusing}
        trunks = [
            NativeTrunk(random_weights("wide", each), BEST_BUILD, usable_cores()) for each in shapes.values()
        ]
        for rows, position in itertools.product(batch_sizes, positions):
            steps = [make_steps(shape, rows, position) for shape in shapes.values()]
            rounds = [list(map(cost_s, trunks, steps)) for _ in range(ROUNDS)]
            costs = dict(zip(shapes, map(median, zip(*rounds, strict=True)), strict=True))
            shown = ", ".join(f"{kind} {cost * 1e3:.2f}" for kind, cost in costs.items())
            print(f"{name}, {rows} rows at {position}, core-ms a row: {shown}")
            is_missed |= position >= TARGET_POSITION and costs["dense"] < TARGET_GAIN * costs["sparse"]
    sys.exit(is_missed)


if __name__ == "__main__":
    main()
