"""From float weights to rotated int8. This is ordinary float maths: what is exact is its output."""

import numpy as np
from numpy.typing import NDArray

from shoal.model.arithmetic import TINY, Floats, hadamard, hadamard_block, quant, sigmoid_table
from shoal.model.experts.slices import encode_slice
from shoal.model.importing.checkpoint import EMBEDDING, HEAD, LAST_NORM, Checkpoint
from shoal.model.trunk.rope import rope_frequencies, rope_table
from shoal.model.trunk.weights import Ends, GroupedAttention, Layer, Linear, Routing

_HEAD_ROWS = 8192  # Converted at once.


def convert_ends(checkpoint: Checkpoint) -> Ends:
    config, shape = checkpoint.config, checkpoint.config.architecture
    head_name = EMBEDDING if config.tied_embedding else HEAD
    parts = [
        _quantize_rows(checkpoint.tensor(head_name, slice(first, min(first + _HEAD_ROWS, shape.vocab))))
        for first in range(0, shape.vocab, _HEAD_ROWS)
    ]
    rows, scales = (np.concatenate(column) for column in zip(*parts, strict=True))
    embedding = checkpoint.tensor(EMBEDDING)
    embedding *= config.embedding_factor
    return Ends(
        embedding=embedding,
        rope=rope_table(shape.context, rope_frequencies(shape.head_dim, config.rope_theta)),
        norm=checkpoint.tensor(LAST_NORM),
        head=Linear.from_rows(rows, scales * config.logits_factor),
    )


def convert_layer(checkpoint: Checkpoint, layer: int, column_scales: Floats) -> Layer:
    """Its `experts_scale` is for a floor of 0."""
    config, shape = checkpoint.config, checkpoint.config.architecture

    def attention(parts: str, factor: float) -> Linear:
        def joined(kind: str) -> Floats:
            tensors = [checkpoint.of_layer(layer, f"self_attn.{part}_proj.{kind}") for part in parts]
            return np.concatenate(tensors) * factor

        return Linear.from_rows(
            *_quantize_rows(joined("weight")), joined("bias") if config.attention_bias else None
        )

    def head_norm(part: str) -> Floats:
        if shape.qk_norm:
            return checkpoint.of_layer(layer, f"self_attn.{part}_norm.weight")
        return np.ones(shape.head_dim, np.float32)

    return Layer(
        attention_norm=checkpoint.of_layer(layer, "input_layernorm.weight"),
        attention=GroupedAttention(
            attention("qkv", 1.0), head_norm("q"), head_norm("k"), attention("o", config.residual_factor)
        ),
        experts_norm=checkpoint.of_layer(layer, "post_attention_layernorm.weight"),
        routing=Routing(
            Linear.from_rows(*_quantize_rows(checkpoint.router(layer))),
            column_scales * config.residual_factor,
        ),
    )


def output_scales(checkpoint: Checkpoint, layer: int) -> Floats:
    """The usual size of each of the experts' outputs. Sharing it is what lets their sums be added."""
    shape = checkpoint.config.architecture
    total = np.zeros(shape.hidden, np.float32)
    for expert in range(shape.experts):
        squares = np.square(checkpoint.down(layer, expert)).mean(axis=1)
        total += squares / max(squares.mean(), TINY)
    scales: Floats = np.sqrt(np.maximum(total / shape.experts, TINY))
    return scales


def convert_slice(checkpoint: Checkpoint, layer: int, experts: range, column_scales: Floats) -> bytes:
    shape, count = checkpoint.config.architecture, len(experts)
    gate_up = np.empty((count, 2 * shape.intermediate, shape.hidden), np.int8)
    down = np.empty((count, shape.hidden, shape.intermediate), np.int8)
    gate_up_scales, down_scales = np.empty(gate_up.shape[:2], np.float32), np.empty(count, np.float32)
    for i, expert in enumerate(experts):
        gate_up[i], gate_up_scales[i] = _quantize_rows(checkpoint.gate_up(layer, expert))
        # The outputs are rotated too, so that one scale suits all of them.
        both_sides = _unrotate(_unrotate(checkpoint.down(layer, expert) / column_scales[:, None]).T).T
        values, (down_scales[i],) = quant(both_sides.ravel(), 8)
        down[i] = values.reshape(down[i].shape)
    return encode_slice(layer, experts.start, gate_up, gate_up_scales, down, down_scales, sigmoid_table())


def _unrotate(weights: Floats) -> Floats:
    """Weights that give the same product with a rotated input.

    In float32, the order in which BLAS adds would show, and two imports would give two versions.
    """
    return (hadamard(weights.astype(np.float64)) / hadamard_block(weights.shape[-1])).astype(np.float32)


def _quantize_rows(weights: Floats) -> tuple[NDArray[np.int8], Floats]:
    values, scales = quant(_unrotate(weights), 8)
    return values.astype(np.int8), scales[:, 0]
