"""FP8 checkpoints. Their makers' tools differ in names, but each weight is a stored value times a scale.

A scale is for a block, a row or a whole matrix, and its tensor's shape shows which. Activations and the
cache are not rounded to FP8 here, so their settings and scales are passed over.
"""

import math
import re
from typing import Any, NamedTuple

import msgspec
import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.format import Size
from shoal.model.importing.settings import refuse_unread, unsupported
from shoal.model.importing.shard import StoredTensor

SCALE_SUFFIXES = ("_scale_inv", "_scale")  # After a weight's name. Both multiply.
UNUSED_SCALE = re.compile(r"(?:[._](?:input|activation)|\.(?:output|q|k|v|kv|prob))_scale(?:_ub)?\Z")

_PLACE = "quantization_config"
_METHODS = ("fp8", "compressed-tensors", "modelopt", "fbgemm_fp8")
_SQUARE_BLOCKS = "FP8_PB_WO"
_UNUSED = {
    *("activation_scheme", "activation_scale_ub", "kv_cache_scheme", "kv_cache_quant_algo"),
    # Each tensor says for itself how it is stored.
    *("exclude_modules", "ignore", "ignored_layers", "modules_to_convert", "modules_to_not_convert"),
    *("fmt", "format", "scale_fmt", "quantization_status"),
    *("dequantize", "global_compression_ratio", "producer", "quant_method", "version"),
}
_IMPLIED: dict[str, Any] = {"expert_dtype": "fp8", "sparsity_config": {}, "transform_config": {}}

Block = tuple[Size, Size]  # Rows and columns that share a scale.


class _Weights(msgspec.Struct):
    type: str = "int"
    num_bits: int = 8
    symmetric: bool = True
    block_structure: Block | None = None
    group_size: int | None = None  # Of columns. -1 stands for all.

    @property
    def block(self) -> Block | None:
        return (1, self.group_size) if self.group_size and self.group_size > 0 else self.block_structure


class _Group(msgspec.Struct):
    weights: _Weights | None = None


class _Settings(msgspec.Struct):
    quant_algo: str = "FP8"
    weight_block_size: Block | None = None
    group_size: Size | None = None  # Of `_SQUARE_BLOCKS`.
    config_groups: dict[str, _Group] = {}


class Fp8(NamedTuple):
    block: Block

    def block_of(self, name: str, size: list[int], scales: list[int]) -> Block:
        """From the shapes of a matrix, or of a stack of them, and of its scales."""
        *stack, rows, columns = size
        blocks = [*stack, -(-rows // self.block[0]), -(-columns // self.block[1])]
        if scales in (blocks, [*blocks[:-1], 1, blocks[-1], 1]):
            return self.block
        if scales in ([*stack, rows], [*stack, rows, 1]):
            return 1, columns
        if math.prod(scales) == 1 or scales in (stack, [*stack, 1], [*stack, 1, 1]):
            return rows, columns
        raise BadInput(f"{name} must be floats of shape {blocks}, or one a row or a matrix, not {scales}")

    def read(self, weight: StoredTensor, scales: StoredTensor, start: int, end: int) -> Floats:
        """A range of the first axis."""
        height, width = self.block_of("", weight.shape, scales.shape)
        *stack, rows, columns = weight.shape
        grid = -(-rows // height), -(-columns // width)
        if not stack:
            first = start // height
            factors = scales._replace(shape=list(grid)).read(first, -(-end // height))
            factors = factors[np.arange(start, end) // height - first]
        else:
            matrices = (0, 1) if math.prod(scales.shape) == 1 else (start, end)
            factors = scales._replace(shape=[*stack, *grid]).read(*matrices)[:, np.arange(rows) // height]
        values = weight.read(start, end)
        with np.errstate(all="ignore"):  # The caller refuses what is not finite.
            values *= factors if width >= columns else factors.repeat(width, axis=-1)[..., :columns]
        return values


def read_fp8(given: object) -> Fp8 | None:
    """From a config's `quantization_config`. Any other quantization is refused by name."""
    if not given:
        return None
    if not isinstance(given, dict):
        raise unsupported("config.json", _PLACE, given)
    if (method := given.get("quant_method", "modelopt" if "quant_algo" in given else None)) not in _METHODS:
        raise unsupported(_PLACE, "quant_method", method)
    settings = msgspec.convert(given, _Settings)
    if settings.quant_algo not in ("FP8", "FP8_PER_CHANNEL_PER_TOKEN", _SQUARE_BLOCKS):
        raise unsupported(_PLACE, "quant_algo", settings.quant_algo)
    if (side := settings.group_size) and settings.quant_algo != _SQUARE_BLOCKS:
        raise unsupported(_PLACE, "group_size", side)
    schemes = [group.weights for group in settings.config_groups.values() if group.weights]
    for scheme in schemes:
        if (scheme.type, scheme.num_bits) != ("float", 8):
            raise unsupported(_PLACE, "weights", f"{scheme.type}{scheme.num_bits}")
        if not scheme.symmetric:
            raise unsupported(_PLACE, "symmetric", False)
    refuse_unread(_PLACE, given, {*_Settings.__struct_fields__, *_UNUSED}, **_IMPLIED)
    blocks = set(filter(None, [settings.weight_block_size, *(scheme.block for scheme in schemes)]))
    blocks |= {(side, side)} if side else set()
    if len(blocks) > 1:
        raise BadInput(f"the checkpoint's {_PLACE} has several sizes of block, which is not supported")
    return Fp8(blocks.pop() if blocks else (128, 128))
