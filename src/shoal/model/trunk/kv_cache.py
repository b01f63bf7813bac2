"""The keys and values of one sequence, for all layers."""

from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.weights import PANEL


def kv_bytes_per_token(shape: Architecture) -> int:
    """int8 keys and values, and a float32 scale for each."""
    return shape.layers * shape.kv_heads * 2 * (shape.head_dim + 4)


class KVCache:
    """Each layer and head has one stretch of `memory`, laid out for the C kernels.

    Both products of attention then read panels, as a `Linear` does: for the keys the outputs are tokens,
    and for the values the inputs are.
    """

    __slots__ = ("_keys", "_record", "_scales", "_values", "capacity", "memory", "nbytes")

    def __init__(self, shape: Architecture, capacity: int) -> None:
        self.capacity = capacity
        slots, width = -(-max(capacity, 1) // PANEL) * PANEL, shape.head_dim
        heads = shape.layers, shape.kv_heads
        self.memory = np.zeros((*heads, slots * 2 * (width + 4)), np.int8)
        self.nbytes = self.memory.nbytes
        size = slots * width
        self._keys = self.memory[..., :size].reshape(*heads, -1, width // 2, PANEL, 2)
        self._values = self.memory[..., size : 2 * size].reshape(*heads, -1, width, 2)
        self._scales = self.memory[..., 2 * size :].view(np.float32).reshape(*heads, 2, slots)
        self._record: np.dtype[Any] = np.dtype(
            [
                ("keys", "i1", (*heads, width // 2, 2)),
                ("values", "i1", (*heads, width)),
                ("scales", "<f4", (*heads, 2)),
            ]
        )

    def export(self, start: int, end: int) -> bytes:
        """One record a token, so the exports of adjacent ranges can be joined."""
        at = self._positions(start, end)
        records = np.empty(len(at), self._record)
        records["keys"] = self._keys[:, :, at // PANEL, :, at % PANEL]
        records["values"] = self._values[:, :, at // 2, :, at % 2]
        records["scales"] = self._scales[..., start:end].transpose(3, 0, 1, 2)
        return records.tobytes()

    def load(self, start: int, data: bytes) -> None:
        if len(data) % self._record.itemsize:
            raise BadInput("exported keys and values must be a whole number of tokens")
        records = np.frombuffer(data, self._record)
        at = self._positions(start, start + len(records))
        self._keys[:, :, at // PANEL, :, at % PANEL] = records["keys"]
        self._values[:, :, at // 2, :, at % 2] = records["values"]
        self._scales[..., start : start + len(at)] = records["scales"].transpose(1, 2, 3, 0)

    def copy_from(self, other: Self, tokens: int) -> None:
        """Take over the first `tokens` positions. What this cache held after them is lost."""
        if not 0 <= tokens <= min(self.capacity, other.capacity):
            raise BadInput(f"{tokens} tokens do not fit both caches")
        panels, pairs = -(-tokens // PANEL), -(-tokens // 2)
        self._keys[:, :, :panels] = other._keys[:, :, :panels]
        self._values[:, :, :pairs] = other._values[:, :, :pairs]
        self._scales[..., :tokens] = other._scales[..., :tokens]

    def write(self, layer: int, start: int, quantized: NDArray[np.int32], scales: Floats) -> None:
        """quantized: [tokens, 2, kv_heads, head_dim], keys before values; scales: [tokens, 2, kv_heads]"""
        tokens, _, kv_heads, _ = quantized.shape
        at = self._positions(start, start + tokens)
        self._keys[layer][:, at // PANEL, :, at % PANEL] = quantized[:, 0].reshape(tokens, kv_heads, -1, 2)
        self._values[layer][:, at // 2, :, at % 2] = quantized[:, 1]
        self._scales[layer, ..., start : start + tokens] = scales.T

    def read(self, layer: int, end: int) -> tuple[NDArray[np.int8], NDArray[np.int8], Floats]:
        """Keys: [kv_heads, head_dim, end]; values: [kv_heads, end, head_dim]; scales: [kv_heads, 2, end]"""
        _, kv_heads, _, width, _ = self._values.shape
        keys = self._keys[layer, :, : -(-end // PANEL)].transpose(0, 2, 4, 1, 3).reshape(kv_heads, width, -1)
        values = self._values[layer, :, : -(-end // 2)].transpose(0, 1, 3, 2).reshape(kv_heads, -1, width)
        return keys[..., :end], values[:, :end], self._scales[layer, ..., :end]

    def _positions(self, start: int, end: int) -> NDArray[np.intp]:
        if not 0 <= start <= end <= self.capacity:
            raise BadInput(f"positions {start} to {end} do not fit a cache of {self.capacity}")
        return np.arange(start, end)
