"""A layer's experts, as slices."""

from concurrent.futures import Executor

import numpy as np

from shoal.importing.checkpoint import Checkpoint
from shoal.importing.quantize import quantize_both_sides, quantize_rows
from shoal.model.arithmetic import TINY, Floats, sigmoid_table
from shoal.model.experts.slices import encode_slice


def output_scales(checkpoint: Checkpoint, index: int, pool: Executor) -> Floats:
    """The usual size of each of the experts' outputs. Sharing it is what lets their sums be added."""

    def relative_squares(expert: int) -> Floats:
        squares: Floats = np.square(checkpoint.down(index, expert)).mean(axis=1)
        squares /= max(squares.mean(), TINY)
        return squares

    experts = checkpoint.config.architecture.experts
    scales: Floats = np.sqrt(np.maximum(sum(pool.map(relative_squares, range(experts))) / experts, TINY))
    return scales


def convert_slice(
    checkpoint: Checkpoint, index: int, experts: range, column_scales: Floats, pool: Executor
) -> bytes:
    shape, count = checkpoint.config.architecture, len(experts)
    gate_up = np.empty((count, 2 * shape.intermediate, shape.hidden), np.int8)
    down = np.empty((count, shape.hidden, shape.intermediate), np.int8)
    gate_up_scales, down_scales = np.empty(gate_up.shape[:2], np.float32), np.empty(count, np.float32)

    def convert(i: int) -> None:
        gate_up[i], gate_up_scales[i] = quantize_rows(*checkpoint.gate_up(index, experts[i]))
        down[i], down_scales[i] = quantize_both_sides(
            checkpoint.down(index, experts[i]) / column_scales[:, None]
        )

    list(pool.map(convert, range(count)))
    layer = index - shape.dense_layers
    return encode_slice(
        layer, experts.start, gate_up, gate_up_scales, down, down_scales, sigmoid_table(), rounded=True
    )
