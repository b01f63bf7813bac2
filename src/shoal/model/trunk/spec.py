"""The specification of the forward pass, less the experts. Every other implementation must give these bits.

Products of integers go through BLAS, in a float type wide enough to hold every partial sum exactly.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats, ex, hadamard_block, pow2, quant, rot
from shoal.model.format import Architecture
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.softmax import softmax_weights
from shoal.model.trunk.weights import Layer, Linear, Weights

Hidden = Floats  # [rows, hidden]
Step = tuple[KVCache, Hidden, int, int, bytes | None]  # With its first position, its layer, and `mixed`.

# Far above any real hidden state. Whatever the experts' sums hold, every later step then stays finite.
MAX_HIDDEN = np.float32(2.0**40)
NORM_BITS = 20
QUERY_BITS = 12
ATTENTION_BITS = 22

_QUERY_ROWS = 64  # Attended at once, so that the scores stay in the CPU's cache.
_FLOAT32_HEAD_DIM = 64  # Up to here, a query's product with a key stays below 2^24.
_KEPT_MATRIX_BYTES = 2**31


class NumpyTrunk:
    def __init__(self, weights: Weights) -> None:
        self._shape, self._layers, self._ends = weights
        self._matrices: dict[int, NDArray[np.float64]] = {}
        self._kept_bytes = 0
        picks = [("expert", "<u2"), ("gate", "<f4")]
        self._row = np.dtype(
            [
                ("scale", "<f4"),
                ("values", "i1", (self._shape.hidden,)),
                ("count", "<u2"),
                ("picks", picks, (self._shape.top_k,)),
            ]
        )

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        results = []
        for cache, hidden, position, layer, mixed in steps:
            if not 0 <= layer < self._shape.layers or (mixed is None) != (layer == 0):
                raise BadInput("a step needs a layer of the model, and `mixed` unless that is layer 0")
            if mixed is not None:
                hidden[:] = add_experts(hidden, mixed, self._layers[layer - 1])
            hidden += self._attention(cache, hidden, position, layer)
            results.append(self._route(hidden, self._layers[layer]))
        return results

    def logits(self, lasts: Sequence[tuple[Hidden, bytes]]) -> Floats:
        if not lasts:
            return np.empty((0, self._shape.vocab), np.float32)
        rows = np.concatenate([hidden[-1:] for hidden, _ in lasts])
        rows = add_experts(rows, b"".join(mixed for _, mixed in lasts), self._layers[-1])
        return self._project(rot(self._norm(rows, self._ends.norm)), self._ends.head)

    def _attention(self, cache: KVCache, hidden: Hidden, position: int, layer: int) -> Floats:
        shape, weights, rows = self._shape, self._layers[layer], len(hidden)
        if not 0 <= position < position + rows <= min(cache.capacity, shape.context):
            raise BadInput("a step's rows must fit its cache and the model's context")
        qkv = self._project(rot(self._norm(hidden, weights.attention_norm)), weights.qkv)
        qkv = qkv.reshape(rows, -1, shape.head_dim)
        keys_end = shape.heads + shape.kv_heads
        if shape.qk_norm:
            qkv[:, : shape.heads] = self._norm(qkv[:, : shape.heads], weights.query_norm)
            qkv[:, shape.heads : keys_end] = self._norm(qkv[:, shape.heads : keys_end], weights.key_norm)
        qkv[:, :keys_end] = rot(rope(qkv[:, :keys_end], self._ends.rope[position : position + rows, None]))

        quantized, scales = quant(qkv[:, shape.heads :].reshape(rows, 2, shape.kv_heads, -1), 8)
        cache.write(layer, position, quantized, scales[..., 0])

        queries = qkv[:, : shape.heads].reshape(rows, shape.kv_heads, -1, shape.head_dim)
        factor = attention_factor(shape)
        attended = attend(queries.transpose(1, 2, 0, 3), factor, *cache.read(layer, position + rows))
        return self._project(rot(attended.transpose(2, 0, 1, 3).reshape(rows, -1)), weights.output)

    def _route(self, hidden: Hidden, weights: Layer) -> bytes:
        rotated = rot(self._norm(hidden, weights.experts_norm))
        scores = self._project(rotated, weights.router)
        experts = top_k(scores, self._shape.top_k)
        chosen = softmax_weights(np.take_along_axis(scores, experts, axis=1))
        counted = chosen if self._shape.renormalize_gates else softmax_weights(scores)
        values, scales = quant(rotated, 8)

        rows = np.empty(len(hidden), self._row)
        rows["scale"], rows["values"], rows["count"] = scales[:, 0], values, self._shape.top_k
        rows["picks"]["expert"], rows["picks"]["gate"] = experts, chosen / _total(counted)
        return rows.tobytes()

    def _norm(self, x: Floats, weight: Floats) -> Floats:
        k = ex(x) - NORM_BITS
        whole = np.rint(x * pow2(-k)).astype(np.int64)
        squares = np.einsum("...i,...i", whole, whole)[..., None].astype(np.float32)
        mean = squares * pow2(k) * pow2(k) / np.float32(x.shape[-1])
        normed: Floats = x / np.sqrt(mean + np.float32(self._shape.norm_epsilon)) * weight
        return normed

    def _project(self, rotated: Floats, linear: Linear) -> Floats:
        values, scale = quant(rotated, 16)
        sums = (values.astype(np.float64) @ self._matrix(linear).T).astype(np.float32)
        sums += np.float32(0)  # BLAS may give -0, which no integer sum does.
        sums *= linear.scales
        sums *= scale
        sums += linear.bias
        return sums

    def _matrix(self, linear: Linear) -> NDArray[np.float64]:
        matrix = self._matrices.get(id(linear))
        if matrix is None:
            matrix = linear.rows().astype(np.float64)
            if self._kept_bytes + matrix.nbytes <= _KEPT_MATRIX_BYTES:
                self._matrices[id(linear)] = matrix
                self._kept_bytes += matrix.nbytes
        return matrix


def add_experts(hidden: Hidden, mixed: bytes, weights: Layer) -> Hidden:
    """`mixed` may not have been checked yet. A NaN in it becomes MAX_HIDDEN."""
    if len(mixed) != hidden.nbytes:
        raise BadInput("`mixed` must have one float32 for each value of the hidden state")
    with np.errstate(over="ignore", invalid="ignore"):
        total = hidden + np.frombuffer(mixed, "<f4").reshape(hidden.shape) * weights.experts_scale
    clipped: Hidden = np.fmax(np.fmin(total, MAX_HIDDEN), -MAX_HIDDEN)
    return clipped


def attention_factor(shape: Architecture) -> np.float32:
    """Rotating both queries and keys multiplies their products by the block's size, which this undoes."""
    return np.float32(shape.attention_scale / hadamard_block(shape.head_dim))


def rope(x: Floats, table: Floats) -> Floats:
    half = x.shape[-1] // 2
    first, second, cos, sin = x[..., :half], x[..., half:], table[..., :half], table[..., half:]
    return np.concatenate([first * cos - second * sin, second * cos + first * sin], axis=-1)


def attend(
    queries: Floats, factor: np.float32, keys: NDArray[np.int8], values: NDArray[np.int8], scales: Floats
) -> Floats:
    """Causal attention of the last positions. queries and result: [kv_heads, group, rows, head_dim]."""
    rows, head_dim = queries.shape[-2:]
    exact: type[np.floating[Any]] = np.float32 if head_dim <= _FLOAT32_HEAD_DIM else np.float64
    whole_queries, query_scales = quant(queries, QUERY_BITS)
    wide_keys, wide_values = keys[:, None].astype(exact), values[:, None].astype(np.float64)
    result = np.empty(queries.shape, np.float32)
    for first in range(0, rows, _QUERY_ROWS):
        count = min(_QUERY_ROWS, rows - first)
        part, end = slice(first, first + count), keys.shape[-1] - rows + first + count
        products = whole_queries[:, :, part].astype(exact) @ wide_keys[..., :end]
        scores = products.astype(np.float32, copy=False)
        scores *= scales[:, 0, None, None, :end]
        scores *= query_scales[:, :, part] * factor
        np.copyto(scores[..., end - count :], -np.inf, where=~np.tri(count, dtype=bool))

        weights = softmax_weights(scores)
        total = _total(weights)
        weights *= scales[:, 1, None, None, :end]
        k = ex(weights) - ATTENTION_BITS
        weights *= pow2(-k)
        sums = np.rint(weights, out=weights).astype(np.float64) @ wide_values[:, :, :end]
        result[:, :, part] = sums.astype(np.float32) * pow2(k) / total
    return result


def top_k(scores: Floats, count: int) -> NDArray[np.intp]:
    """The best `count` of each row, best first. Ties go to the lowest index."""
    left, rows = scores.copy(), np.arange(len(scores))
    best = np.empty((len(scores), count), np.intp)
    for rank in range(count):
        best[:, rank] = left.argmax(axis=1)
        left[rows, best[:, rank]] = -np.inf
    return best


def _total(weights: Floats) -> Floats:
    total: Floats = weights.sum(axis=-1, keepdims=True, dtype=np.float64).astype(np.float32)
    return total
