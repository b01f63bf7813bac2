"""The ways in which a checkpoint stores a weight: plain, or as a small number times its scales."""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from shoal.errors import BadInput
from shoal.importing.shard import FLOAT_TYPES, FP8, StoredTensor
from shoal.model.arithmetic import Floats
from shoal.model.format import Size

Block = tuple[Size, Size]  # Rows and columns that share a scale.
Tensors = dict[str, StoredTensor]  # One weight's, by name and in the order of `suffixes`.

INT4_VALUES = tuple(range(-8, 8))
FP4_VALUES = tuple(sign * size for sign in (1, -1) for size in (0, 0.5, 1, 1.5, 2, 3, 4, 6))  # E2M1.

_WORDS: dict[str, Any] = {"I32": np.int32, "U8": np.uint8}
_NIBBLES = np.array([(byte & 15, byte >> 4) for byte in range(256)])


class Plain(NamedTuple):
    suffixes: tuple[str, ...] = ("",)  # After the weight's name, those of its tensors.

    def check(self, tensors: Tensors, size: list[int]) -> None:
        ((name, weight),) = tensors.items()
        _check_shape(name, weight, size)
        _check_plain(name, weight)

    def read(self, tensors: Sequence[StoredTensor], start: int, end: int) -> Floats:
        """A range of the first axis."""
        return tensors[0].read(start, end)


class Fp8(NamedTuple):
    """A scale is for a block, a row or a whole matrix, and its tensor's shape shows which."""

    suffixes: tuple[str, ...]
    block: Block

    def check(self, tensors: Tensors, size: list[int]) -> None:
        (name, weight), (scales_name, scales) = tensors.items()
        _check_shape(name, weight, size)
        _check_plain(scales_name, scales)
        if weight.dtype != FP8 or len(size) < 2:
            raise BadInput(f"{name} is {weight.dtype} and has scales, so it must be {FP8}, and a matrix")
        self.block_of(scales_name, size, scales.shape)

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

    def read(self, tensors: Sequence[StoredTensor], start: int, end: int) -> Floats:
        weight, scales = tensors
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


class FourBits(NamedTuple):
    """Two weights a byte, the first in its low bits. Each row has a scale for each group of its columns.

    A third tensor holds a scale for the whole matrix.
    """

    suffixes: tuple[str, ...]
    values: tuple[float, ...]
    group: int | None  # None for a whole row.

    def check(self, tensors: Tensors, size: list[int]) -> None:
        (name, packed), (scales_name, scales), *whole = tensors.items()
        columns, group = size[-1], self.group or size[-1]
        word = _WORDS.get(packed.dtype)
        if not word or len(size) != 2 or columns % group:
            raise BadInput(f"{name} must be a matrix of I32 or U8, with whole groups of {group} weights")
        _check_shape(name, packed, [size[0], columns // 2 // np.dtype(word).itemsize], packed.dtype)
        _check_shape(scales_name, scales, [size[0], columns // group])
        if scales.dtype != FP8:
            _check_plain(scales_name, scales)
        for whole_name, scale in whole:
            _check_shape(whole_name, scale, [1] * len(scale.shape))
            _check_plain(whole_name, scale)

    def read(self, tensors: Sequence[StoredTensor], start: int, end: int) -> Floats:
        packed, scales, *whole = tensors
        factors, by_byte = scales.read(start, end), np.array(self.values, np.float32)[_NIBBLES]
        pairs = packed.read_as(_WORDS[packed.dtype], start, end).view(np.uint8)
        values: Floats = by_byte.take(pairs, axis=0).reshape(*factors.shape, -1)
        with np.errstate(all="ignore"):  # The caller refuses what is not finite.
            for scale in whole:
                factors *= scale.read(0, 1).item()
            values *= factors[..., None]
        return values.reshape(end - start, -1)


Encoding = Plain | Fp8 | FourBits


def _check_shape(name: str, tensor: StoredTensor, size: list[int], kind: str = "floats") -> None:
    if tensor.shape != size:
        raise BadInput(f"{name} must be {kind} of shape {size}, not {tensor.shape}")


def _check_plain(name: str, tensor: StoredTensor) -> None:
    if tensor.dtype not in FLOAT_TYPES.keys() - {FP8}:
        raise BadInput(
            f"{name} is {tensor.dtype}: it must be BF16, F16 or F32, or else {FP8} with its scales"
        )
