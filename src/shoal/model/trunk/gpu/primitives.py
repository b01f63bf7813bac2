"""The specification's primitives, for blocks of [vectors, width]. Zeros pad a width to a power of two.

On a GPU, `/` and `tl.sqrt` are approximate, and the interpreter hides that. Use `div_rn` and `sqrt_rn`.
"""

import triton
import triton.language as tl
from triton.language import constexpr, tensor

from shoal.model import arithmetic
from shoal.model.trunk import primitives

TINY = constexpr(float(arithmetic.TINY))
ROT_BITS = constexpr(arithmetic.ROT_BITS)
ROT_STAGES = constexpr(arithmetic.MAX_BLOCK.bit_length() - 1)
NORM_BITS = constexpr(primitives.NORM_BITS)
TABLE_STEPS = constexpr(float(arithmetic.TABLE_STEPS))
SIGMOID_MIDDLE = constexpr(arithmetic.SIGMOID_MIDDLE)
ROUNDER = constexpr(1.5 * 2**23)  # The floats near it are the whole numbers.
ROUNDER_BITS = constexpr(0x4B400000)


@triton.jit
def rint(x: tensor) -> tensor:
    """As int32. It needs |x| <= 2^22."""
    return tl.cast(x + ROUNDER, tl.int32, bitcast=True) - ROUNDER_BITS


@triton.jit
def pow2(k: tensor) -> tensor:
    return tl.cast((127 + k) << 23, tl.float32, bitcast=True)


@triton.jit
def clip(x: tensor, limit: constexpr) -> tensor:
    """A NaN becomes the limit."""
    return tl.where(x < limit, tl.where(x > -limit, x, -limit), limit)


@triton.jit
def peak(x: tensor) -> tensor:
    return tl.maximum(tl.max(tl.abs(x), axis=1), TINY)[:, None]


@triton.jit
def fixed_point(x: tensor, bits: constexpr) -> tuple[tensor, tensor]:
    """Whole numbers up to 2^bits, and the power of two that is their unit."""
    k = (tl.cast(peak(x), tl.int32, bitcast=True) >> 23) - (126 + bits)
    return rint(x * pow2(-k)), pow2(k)


@triton.jit
def norm(x: tensor, weight: tensor, width: constexpr, epsilon: constexpr) -> tensor:
    whole, unit = fixed_point(x, NORM_BITS)
    squares = tl.sum(whole.to(tl.int64) * whole.to(tl.int64), axis=1)[:, None]
    mean = tl.div_rn(squares.to(tl.float32) * unit * unit, 1.0 * width)
    return tl.div_rn(x, tl.sqrt_rn(mean + epsilon)) * weight


@triton.jit
def rot(x: tensor, width: constexpr) -> tensor:
    sums, unit = fixed_point(x, ROT_BITS)
    for stage in tl.static_range(ROT_STAGES):
        if width % (2 << stage) == 0:
            sums = _butterflies(sums, 1 << stage)
    return sums.to(tl.float32) * unit


@triton.jit
def _butterflies(x: tensor, distance: constexpr) -> tensor:
    """Each a and b that lie `distance` apart become a + b and a - b."""
    both = tl.reshape(x, (x.shape[0] * x.shape[1] // (2 * distance), 2, distance))
    added = tl.sum(both, axis=1)[:, None, :]
    is_first = tl.arange(0, 2)[None, :, None] == 0
    return tl.reshape(tl.where(is_first, added, added - both - both), x.shape)


@triton.jit
def quant(x: tensor, bits: constexpr) -> tuple[tensor, tensor]:
    scale = tl.div_rn(peak(x), (1 << (bits - 1)) - 1.0)
    return rint(tl.div_rn(x, scale)), scale


@triton.jit
def sigmoid(x: tensor, table: tensor) -> tensor:
    steps = rint(clip(x * TABLE_STEPS, 1.0 * SIGMOID_MIDDLE))
    return tl.load(table + (steps + SIGMOID_MIDDLE))


@triton.jit
def split_bytes(whole: tensor) -> tuple[tensor, tensor]:
    """Tensor cores multiply signed bytes, so a number of 16 bits goes as 256 high + low + 128."""
    high = whole >> 8
    return high.to(tl.int8), (whole - high * 256 - 128).to(tl.int8)


@triton.jit
def join_products(high: tensor, low: tensor, others_sum: tensor, terms: constexpr) -> tensor:
    """A vector's product with another, from those of its split bytes. It is rounded once."""
    if terms > 512:
        high = high.to(tl.int64)
    return (high * 256 + low + others_sum * 128).to(tl.float32)
