"""The trunk's weights, and the files that hold them."""

from pathlib import Path
from typing import Any, NamedTuple, Self

import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.model.arithmetic import Floats
from shoal.model.experts.slices import Tensors, take, view_tensors
from shoal.model.format import Architecture, Model, read_verified

PANEL = 16


class Linear(NamedTuple):
    """Rotated int8 weights, with a scale and a bias for each output.

    The weights are in panels, [outputs / 16, inputs / 2, 16, 2], so that one instruction multiplies a pair
    of inputs into 16 outputs, and no sum runs across a vector. The last panel is filled up with zeros.
    """

    panels: NDArray[np.int8]
    scales: Floats
    bias: Floats

    @classmethod
    def from_rows(cls, rows: NDArray[np.int8], scales: Floats, bias: Floats | None = None) -> Self:
        """rows: [outputs, inputs]"""
        padded = np.pad(rows, ((0, -len(rows) % PANEL), (0, 0)))
        panels = padded.reshape(-1, PANEL, rows.shape[1] // 2, 2).transpose(0, 2, 1, 3)
        return cls(np.ascontiguousarray(panels), scales, np.zeros_like(scales) if bias is None else bias)

    def rows(self) -> NDArray[np.int8]:
        pairs = np.ascontiguousarray(self.panels.view(np.int16)[..., 0].transpose(0, 2, 1))
        return pairs.view(np.int8).reshape(len(pairs) * PANEL, -1)[: len(self.scales)]


class Layer(NamedTuple):
    attention_norm: Floats
    qkv: Linear  # The outputs of all queries, then keys, then values.
    query_norm: Floats  # This and the next are unused without `qk_norm`.
    key_norm: Floats
    output: Linear
    experts_norm: Floats
    router: Linear
    experts_scale: Floats  # From the experts' mixed sums to the hidden state's units.


class Ends(NamedTuple):
    embedding: Floats
    rope: Floats  # [context, head_dim]: a position's cosines, then its sines.
    norm: Floats
    head: Linear


class Weights(NamedTuple):
    architecture: Architecture
    layers: list[Layer]
    ends: Ends

    @classmethod
    def load(cls, model: Model) -> Self:
        """Into this process's own memory, since a mapped file could change under it. Raises Damaged."""
        shape = model.manifest.architecture
        layers = [_load_layer(model.path(info.hash), shape) for info in model.manifest.layers]
        return cls(shape, layers, load_ends(model.path(model.manifest.ends.hash), shape))


def named_tensors(part: Layer | Ends) -> dict[str, NDArray[Any]]:
    """In the order of the fields."""
    tensors: dict[str, NDArray[Any]] = {}
    for name, value in part._asdict().items():
        if isinstance(value, Linear):
            tensors |= {f"{name}.{field}": tensor for field, tensor in value._asdict().items()}
        else:
            tensors[name] = np.ascontiguousarray(value)
    return tensors


def encode_weights(part: Layer | Ends) -> bytes:
    return safetensors.numpy.save(named_tensors(part))


def rope_table(context: int, head_dim: int, theta: float) -> Floats:
    angles = np.outer(np.arange(context), theta ** (-np.arange(0, head_dim, 2) / head_dim))
    return np.hstack([np.cos(angles), np.sin(angles)]).astype(np.float32)


def _read_linear(tensors: Tensors, name: str, outputs: int, inputs: int) -> Linear:
    return Linear(
        take(tensors, f"{name}.panels", np.int8, -(-outputs // PANEL), inputs // 2, PANEL, 2),
        take(tensors, f"{name}.scales", np.float32, outputs),
        take(tensors, f"{name}.bias", np.float32, outputs),
    )


def _load_layer(path: Path, shape: Architecture) -> Layer:
    tensors = view_tensors(read_verified(path))
    return Layer(
        attention_norm=take(tensors, "attention_norm", np.float32, shape.hidden),
        qkv=_read_linear(tensors, "qkv", (shape.heads + 2 * shape.kv_heads) * shape.head_dim, shape.hidden),
        query_norm=take(tensors, "query_norm", np.float32, shape.head_dim),
        key_norm=take(tensors, "key_norm", np.float32, shape.head_dim),
        output=_read_linear(tensors, "output", shape.hidden, shape.heads * shape.head_dim),
        experts_norm=take(tensors, "experts_norm", np.float32, shape.hidden),
        router=_read_linear(tensors, "router", shape.experts, shape.hidden),
        experts_scale=take(tensors, "experts_scale", np.float32, shape.hidden),
    )


def load_ends(path: Path, shape: Architecture) -> Ends:
    tensors = view_tensors(read_verified(path))
    return Ends(
        embedding=take(tensors, "embedding", np.float32, shape.vocab, shape.hidden),
        rope=take(tensors, "rope", np.float32, shape.context, shape.head_dim),
        norm=take(tensors, "norm", np.float32, shape.hidden),
        head=_read_linear(tensors, "head", shape.vocab, shape.hidden),
    )
