"""Reads parts of the tensors in a safetensors file. The library's own NumPy reader has no FP8."""

import math
from pathlib import Path
from typing import Any, NamedTuple

import ml_dtypes
import msgspec
import numpy as np
from numpy.typing import DTypeLike, NDArray
from safetensors import SafetensorError, safe_open

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats

FP8 = "F8_E4M3"
FLOAT_TYPES: dict[str, Any] = {
    "BF16": ml_dtypes.bfloat16,
    "F16": np.float16,
    "F32": np.float32,
    FP8: np.uint8,
}

_FP8_VALUES = np.arange(256, dtype=np.uint8).view(ml_dtypes.float8_e4m3fn).astype(np.float32)


class StoredTensor(NamedTuple):
    path: Path
    offset: int
    dtype: str
    shape: list[int]

    def read(self, start: int, end: int) -> Floats:
        """A range of the first axis."""
        stored = self.read_as(FLOAT_TYPES[self.dtype], start, end)
        values: Floats = _FP8_VALUES[stored] if self.dtype == FP8 else stored.astype(np.float32, copy=False)
        return values

    def read_as(self, kind: DTypeLike, start: int, end: int) -> NDArray[Any]:
        """It is copied, so that the pages which were read don't stay here."""
        dtype, size = np.dtype(kind), math.prod(self.shape[1:])
        offset = self.offset + start * size * dtype.itemsize
        stored: NDArray[Any] = np.fromfile(self.path, dtype, (end - start) * size, offset=offset)
        if len(stored) < (end - start) * size:
            raise BadInput(f"the checkpoint's {self.path.name} was cut short during the import")
        return stored.reshape(-1, *self.shape[1:])


def list_tensors(path: Path) -> dict[str, StoredTensor]:
    try:
        with safe_open(path, "numpy") as checked, path.open("rb") as file:
            header_bytes = int.from_bytes(file.read(8), "little")
            header, names = msgspec.json.decode(file.read(header_bytes)), checked.keys()
    except (OSError, SafetensorError) as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None
    return {
        name: StoredTensor(path, 8 + header_bytes + entry["data_offsets"][0], entry["dtype"], entry["shape"])
        for name in names
        for entry in [header[name]]
    }
