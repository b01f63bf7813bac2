"""The specification of both recipes of attention. Each gives the heads' outputs, joined: [rows, width]."""

from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

import numpy as np

from shoal.model.arithmetic import Floats, ex, hadamard_block, pow2, quant, rot
from shoal.model.format import Architecture
from shoal.model.trunk.indexer import Index
from shoal.model.trunk.kv_cache import Entries
from shoal.model.trunk.primitives import Projector, dot, norm, rope, total
from shoal.model.trunk.softmax import softmax_weights
from shoal.model.trunk.weights import GroupedAttention, LatentAttention

QUERY_BITS = 12
LATENT_QUERY_BITS = 16
ATTENTION_BITS = 22
LATENT_NORM_EPSILON = 1e-6

_BELOW_ONE = np.float32(1 - 2.0**-ATTENTION_BITS)
_ROWS_AT_ONCE, _QUERIES_AT_ONCE = 64, 1024  # At most, so that the scores stay in the CPU's cache.
_FLOAT32_HEAD_DIM = 64  # Up to here, a query's product with a key stays below 2^24.


class Surroundings(NamedTuple):
    """What attention needs besides its input and its weights."""

    shape: Architecture
    project: Projector
    angles: Floats  # The rows' part of the RoPE table: [rows, 1, rope_dim].
    remember: Callable[[Entries], Entries]  # Caches the rows' entries, and returns all up to the last.
    chosen: Floats  # The rows' positions, in sparse attention. An `indexer` chooses them anew.
    indexer: Index | None


def attention_factor(shape: Architecture) -> np.float32:
    """Rotating both queries and keys multiplies their products by the block's size, which this undoes."""
    return np.float32(shape.attention_scale / hadamard_block(shape.head_dim))


def grouped_attention(x: Floats, weights: GroupedAttention, around: Surroundings) -> Floats:
    """Several query heads share each head of keys and values."""
    shape, rows = around.shape, len(x)
    heads = around.project(x, weights.qkv).reshape(rows, -1, shape.head_dim)
    queries, keys, values = np.split(heads, [shape.heads, shape.heads + shape.kv_heads], axis=1)
    if shape.qk_norm:
        queries, keys = (
            norm(part.reshape(rows, -1, len(weight)), weight, shape.norm_epsilon).reshape(part.shape)
            for part, weight in ((queries, weights.query_norm), (keys, weights.key_norm))
        )
    whole_keys, key_scales = quant(rot(rope(keys, around.angles)), 8)
    whole_values, value_scales = quant(values, 8)
    scales = np.concatenate([key_scales, value_scales], axis=-1)
    cached = around.remember(Entries(whole_keys.astype(np.int8), whole_values.astype(np.int8), scales))

    queries = rot(rope(queries, around.angles)).reshape(rows, shape.kv_heads, -1, shape.head_dim)
    attended = _attend(queries.transpose(1, 2, 0, 3), attention_factor(shape), cached)
    return attended.transpose(2, 0, 1, 3).reshape(rows, -1)


def _attend(queries: Floats, factor: np.float32, cached: Entries) -> Floats:
    """queries and result: [kv_heads, group, rows, head_dim]"""
    kv_heads, group, rows, head_dim = queries.shape
    exact: type[np.floating[Any]] = np.float32 if head_dim <= _FLOAT32_HEAD_DIM else np.float64
    whole_queries, query_scales = quant(queries, QUERY_BITS)
    keys = cached.keys.transpose(1, 2, 0)[:, None].astype(exact, order="C")
    values = cached.values.transpose(1, 0, 2)[:, None].astype(np.float64, order="C")
    key_scales, value_scales = cached.scales.T.copy()[:, :, None, None]
    result = np.empty(queries.shape, np.float32)
    for part, end in _runs_of_rows(rows, len(cached.keys), kv_heads * group):
        products = whole_queries[:, :, part].astype(exact) @ keys[..., :end]
        scores = products.astype(np.float32, copy=False)
        scores *= key_scales[..., :end]
        scores *= query_scales[:, :, part] * factor
        weights = _causal_weights(scores)
        whole = total(weights)
        weights *= value_scales[..., :end]
        k = ex(weights) - ATTENTION_BITS
        weights *= pow2(-k)
        result[:, :, part] = dot(np.rint(weights, out=weights), values[:, :, :end]) * pow2(k) / whole
    return result


def latent_attention(x: Floats, weights: LatentAttention, around: Surroundings) -> Floats:
    """All heads share one latent vector and one RoPE key a token. Queries move into the latent's space."""
    shape, project, latent = around.shape, around.project, around.shape.latent
    assert latent is not None
    compressed = project(x, weights.compress)
    query, latents, key = np.split(compressed, [latent.query_rank, latent.query_rank + latent.rank], axis=1)
    latents = norm(latents, weights.latent_norm, LATENT_NORM_EPSILON)
    whole_latents, latent_scales = quant(rot(latents[:, None]), 8)
    whole_keys, key_scales = quant(rot(rope(key[:, None], around.angles)), 8)
    keys = np.concatenate([whole_latents, whole_keys], axis=-1).astype(np.int8)
    scales = np.concatenate([latent_scales, key_scales], axis=-1)
    cached = around.remember(Entries(keys, keys[..., :0], scales))

    query = rot(norm(query, weights.query_norm, LATENT_NORM_EPSILON)) if latent.query_rank else x
    queries = project(query, weights.queries).reshape(len(x), shape.heads, -1)
    moved = project.by_head(rot(queries[..., : latent.key_dim]), weights.keys)
    turned = rot(rope(queries[..., latent.key_dim :], around.angles))
    if around.indexer:
        around.indexer.choose(x, query, project, around.angles, around.chosen)
    attended = _attend_to_chosen(moved.swapaxes(0, 1), turned.swapaxes(0, 1), around, cached)
    return project.by_head(attended.swapaxes(0, 1), weights.values).reshape(len(x), -1)


def _attend_to_chosen(moved: Floats, turned: Floats, around: Surroundings, cached: Entries) -> Floats:
    """A row that has made a choice attends as if those were the only positions."""
    shape, rows, end = around.shape, moved.shape[1], len(cached.keys)
    choosing = min(max(end - shape.indexer.positions, 0), rows) if shape.indexer else 0
    first = rows - choosing
    seen: list[tuple[slice, Any]] = [(slice(first), slice(end - choosing))] if first else []
    seen += [(slice(row, row + 1), around.chosen[row].astype(np.intp)) for row in range(first, rows)]
    results = [
        _attend_to_latents(moved[:, part], turned[:, part], shape, Entries(*(each[at] for each in cached)))
        for part, at in seen
    ]
    return np.concatenate(results, axis=1)


def _attend_to_latents(moved: Floats, turned: Floats, shape: Architecture, cached: Entries) -> Floats:
    """moved and result: [heads, rows, rank]; turned: [heads, rows, head_dim]"""
    heads, rows, rank = moved.shape
    whole_moved, moved_scales = quant(moved, LATENT_QUERY_BITS)
    whole_turned, turned_scales = quant(turned, LATENT_QUERY_BITS)
    moved_scales *= np.float32(shape.attention_scale)
    turned_scales *= attention_factor(shape)
    latents, keys = np.split(cached.keys[:, 0].astype(np.float64), [rank], axis=1)
    latent_scales, key_scales = cached.scales[:, 0].T
    # A row's f keeps its weights below 2^22, whichever of the latents that it sees is the largest.
    fs = (_BELOW_ONE / np.maximum.accumulate(latent_scales))[-rows:, None]
    result = np.empty(moved.shape, np.float32)
    for part, end in _runs_of_rows(rows, len(latents), heads):
        scores = dot(whole_moved[:, part], latents[:end].T) * latent_scales[:end] * moved_scales[:, part]
        scores += dot(whole_turned[:, part], keys[:end].T) * key_scales[:end] * turned_scales[:, part]
        weights = _causal_weights(scores)
        sums = dot(np.rint(weights * (latent_scales[:end] * fs[part])), latents[:end])
        result[:, part] = sums * (np.float32(1) / (fs[part] * total(weights)))
    return result


def _runs_of_rows(rows: int, positions: int, heads: int) -> Iterator[tuple[slice, int]]:
    """The rows are the last of the positions. With each run comes how many positions its last row sees."""
    most = min(_ROWS_AT_ONCE, _QUERIES_AT_ONCE // heads)
    for first in range(0, rows, most):
        last = min(first + most, rows)
        yield slice(first, last), positions - rows + last


def _causal_weights(scores: Floats) -> Floats:
    """scores: [..., rows, positions]. A row gives no weight to the rows after it."""
    rows = scores.shape[-2]
    np.copyto(scores[..., -rows:], -np.inf, where=~np.tri(rows, dtype=bool))
    return softmax_weights(scores)
