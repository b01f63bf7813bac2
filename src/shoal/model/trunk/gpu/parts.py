"""A batch's rows lie in many engines' arenas. One call in C copies them all, without Python's lock."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from shoal.model import _trunk_kernels

Numbers = NDArray[np.int64]


class Parts:
    """The same array of every attached arena. Row `i` is at `indexes[i]` in that of `arenas[i]`."""

    def __init__(self) -> None:
        self.views: dict[int, memoryview] = {}

    def read_into(self, rows: NDArray[Any], arenas: Numbers, indexes: Numbers) -> None:
        _trunk_kernels.copy_rows(self.views, arenas, indexes, rows, rows.strides[0], 0, False)

    def read(self, dtype: type[np.integer[Any]], arenas: Numbers, indexes: Numbers) -> Numbers:
        """One number for each."""
        self.read_into(numbers := np.empty(len(arenas), dtype), arenas, indexes)
        return numbers.astype(np.int64, copy=False)

    def write(self, rows: NDArray[Any], arenas: Numbers, indexes: Numbers) -> None:
        _trunk_kernels.copy_rows(self.views, arenas, indexes, rows, rows.strides[0], 0, True)

    def spread(self, rows: NDArray[Any], arenas: Numbers, offsets: Numbers, step: int) -> None:
        """Writes each row's values `step` bytes apart, from its offset in bytes on."""
        _trunk_kernels.copy_rows(self.views, arenas, offsets, rows, 1, step, True)
