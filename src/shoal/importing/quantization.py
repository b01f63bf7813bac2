"""A quantized checkpoint's settings. Their makers' tools differ in names, but each weight is a stored value
times its scales, and the names of its tensors show which kind it is.

Activations and the cache are not rounded in their way here, so those settings and scales are passed over.
"""

import re
from typing import Any, Literal

import msgspec

from shoal.errors import BadInput
from shoal.importing.encodings import FP4_VALUES, INT4_VALUES, Block, Encoding, FourBits, Fp8
from shoal.importing.settings import refuse_unread, unsupported
from shoal.model.format import Size

Quantization = tuple[Encoding, ...]  # Those that a weight may have. The first whose tensors are there counts.

UNUSED_TENSOR = re.compile(
    r"(?:(?:[._](?:input|activation)|\.(?:output|q|k|v|kv|prob))_scale(?:_ub)?|\.weight_shape)\Z"
)

_PLACE = "quantization_config"
_METHODS = ("fp8", "compressed-tensors", "modelopt", "fbgemm_fp8")
_SQUARE_BLOCKS, _NVFP4, _PACKED = "FP8_PB_WO", "NVFP4", "pack-quantized"
_NVFP4_GROUP = 16
_UNUSED = {
    *("activation_scheme", "activation_scale_ub", "kv_cache_scheme", "kv_cache_quant_algo"),
    # Each tensor says for itself how it is stored.
    *("exclude_modules", "ignore", "ignored_layers", "modules_to_convert", "modules_to_not_convert"),
    *("fmt", "format", "scale_fmt", "quantization_status"),
    *("dequantize", "global_compression_ratio", "producer", "quant_method", "version"),
}
_IMPLIED: dict[str, Any] = {"expert_dtype": "fp8", "sparsity_config": {}, "transform_config": {}}


class _Weights(msgspec.Struct):
    type: str = "int"
    num_bits: int = 8
    symmetric: bool = True
    block_structure: Block | None = None
    group_size: int | None = None  # Of columns. -1 stands for all.
    actorder: Literal["weight", "static", False] | None = None  # Any other stores its columns out of order.

    @property
    def block(self) -> Block | None:
        return (1, self.group_size) if self.group_size and self.group_size > 0 else self.block_structure


class _Group(msgspec.Struct):
    weights: _Weights | None = None


class _Settings(msgspec.Struct):
    quant_algo: str = "FP8"
    weight_block_size: Block | None = None
    group_size: Size | None = None  # Of `_SQUARE_BLOCKS`, or of `_NVFP4`.
    config_groups: dict[str, _Group] = {}


def read_quantization(given: object) -> Quantization | None:
    """From a config's `quantization_config`. Any other quantization is refused by name."""
    if not given:
        return None
    if not isinstance(given, dict):
        raise unsupported("config.json", _PLACE, given)
    if (method := given.get("quant_method", "modelopt" if "quant_algo" in given else None)) not in _METHODS:
        raise unsupported(_PLACE, "quant_method", method)
    settings = msgspec.convert(given, _Settings)
    if settings.quant_algo not in ("FP8", "FP8_PER_CHANNEL_PER_TOKEN", _SQUARE_BLOCKS, _NVFP4):
        raise unsupported(_PLACE, "quant_algo", settings.quant_algo)
    side, is_nvfp4 = settings.group_size, settings.quant_algo == _NVFP4
    if side and settings.quant_algo != _SQUARE_BLOCKS and not (is_nvfp4 and side == _NVFP4_GROUP):
        raise unsupported(_PLACE, "group_size", side)
    schemes = [group.weights for group in settings.config_groups.values() if group.weights]
    kind = "float4" if is_nvfp4 else "int4" if given.get("format") == _PACKED else "float8"
    for scheme in schemes:
        if (own_kind := f"{scheme.type}{scheme.num_bits}") != kind:
            raise unsupported(_PLACE, "weights", own_kind)
        if not scheme.symmetric:
            raise unsupported(_PLACE, "symmetric", False)
    refuse_unread(_PLACE, given, {*_Settings.__struct_fields__, *_UNUSED}, **_IMPLIED)
    if is_nvfp4:  # It may have been made from FP8, and have left some matrices so.
        return FourBits(("", "_scale", "_scale_2"), FP4_VALUES, _NVFP4_GROUP), *_fp8(None)
    blocks = set(filter(None, [settings.weight_block_size, *(scheme.block for scheme in schemes)]))
    blocks |= {(side, side)} if side else set()
    if len(blocks) > 1:
        raise BadInput(f"the checkpoint's {_PLACE} has several sizes of block, which is not supported")
    block = blocks.pop() if blocks else None
    if kind == "int4":
        return (FourBits(("_packed", "_scale"), INT4_VALUES, block[1] if block else None),)
    return _fp8(block)


def _fp8(block: Block | None) -> Quantization:
    return tuple(
        Fp8(("", scales), block or (128, 128)) for scales in ("_scale_inv", "_scale")
    )  # Both multiply.
