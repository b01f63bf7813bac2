"""The specification of sparse attention's indexer, which chooses the positions that a row attends to.

    score(position) = f32(sum over heads of weight * max(query . key, 0)) * the key's scale

Queries and keys have 8 bits and the weights 16, so the sum is of integers. Whatever would multiply all of a
row's scores is left out. The highest scores are chosen, and of equal ones the earliest.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from shoal.model.arithmetic import Floats, quant, rot
from shoal.model.format import Indexer
from shoal.model.trunk.kv_cache import Entries
from shoal.model.trunk.primitives import Projector, dot, norm, rope
from shoal.model.trunk.weights import IndexerWeights

KEY_NORM_EPSILON = 1e-6
HEAD_WEIGHT_BITS = 16


class Index(NamedTuple):
    """One layer's indexer, for some rows."""

    shape: Indexer
    weights: IndexerWeights
    remember: Callable[[Entries], Entries]  # Caches the rows' keys, and returns all up to the last.

    def choose(self, x: Floats, query: Floats, project: Projector, angles: Floats, chosen: Floats) -> None:
        """Fills `chosen` with each row's positions, in rising order, unless the row sees no more than fit."""
        shape, weights = self.shape, self.weights
        key, head_weights = np.split(project(x, weights.index_key), [shape.key_dim], axis=1)
        key = norm(key, weights.index_norm, KEY_NORM_EPSILON) + weights.index_bias
        whole_key, scale = quant(rot(rope(key[:, None], angles)), 8)
        scales = np.concatenate([scale, np.zeros_like(scale)], axis=-1)
        cached = self.remember(Entries(whole_key.astype(np.int8), whole_key[..., :0].astype(np.int8), scales))
        if len(cached.keys) <= shape.positions:
            return
        queries = project(query, weights.index_queries).reshape(len(x), shape.heads, -1)
        whole_queries, query_scales = quant(rot(rope(queries, angles)), 8)
        whole_weights, _ = quant(head_weights * query_scales[..., 0], HEAD_WEIGHT_BITS)
        keys = cached.keys[:, 0].astype(np.float64)
        for row, end in enumerate(range(len(keys) - len(x) + 1, len(keys) + 1)):
            if end > shape.positions:
                products = np.maximum(dot(whole_queries[row], keys[:end].T), 0)
                scores = dot(whole_weights[row], products) * cached.scales[:end, 0, 0]
                chosen[row] = np.sort(np.argsort(-scores, kind="stable")[: shape.positions])
