"""The file of a slice: a range of one layer's experts, with all that computing them takes."""

import functools
import mmap
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal, Self

import msgspec
import numpy as np
import safetensors.numpy
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.arithmetic import SIGMOID_SIZE, Floats
from shoal.model.experts import expert_native
from shoal.model.experts.work import MAX_FACTOR

WIDTH_STEP = 16
MAX_WIDTH = 2**15  # accumulators then fit int32
MAX_EXPERTS = 2**16
ROUNDING_LEVEL = 2  # of the arithmetic: from this one on, accumulators are rounded

Tensors = Mapping[str, NDArray[Any]]

_DTYPES = {"I8": "i1", "I32": "<i4", "U64": "<u8", "F32": "<f4"}
_MAX_HEADER_BYTES = 4096
_MIN_MAPPED_BYTES = 2**20  # a mapping holds a file descriptor, and toy slices come by the thousand


class _Entry(msgspec.Struct):
    dtype: Literal["I8", "I32", "U64", "F32"]
    shape: list[int]
    data_offsets: tuple[int, int]


def view_tensors(data: bytes | memoryview | mmap.mmap) -> Tensors:
    """The tensors of a safetensors file, in place. The library's own readers copy them."""
    header_bytes = int.from_bytes(data[:8], "little")
    if header_bytes > _MAX_HEADER_BYTES:
        raise BadInput("not a safetensors file: it has no header")
    try:
        entries = msgspec.json.decode(data[8 : 8 + header_bytes], type=dict[str, _Entry])
        body = np.frombuffer(data, np.uint8, offset=8 + header_bytes)
        return {
            name: body[slice(*entry.data_offsets)].view(_DTYPES[entry.dtype]).reshape(entry.shape)
            for name, entry in entries.items()
        }
    except (ValueError, msgspec.DecodeError) as error:
        raise BadInput(f"not a safetensors file: {error}") from None


def take(tensors: Tensors, name: str, dtype: type[np.generic], *shape: int) -> NDArray[Any]:
    tensor = tensors.get(name)
    if tensor is None or tensor.dtype != dtype or tensor.shape != shape or not tensor.flags.aligned:
        raise BadInput(f"the file needs a tensor {name!r}: {np.dtype(dtype)}, of shape {shape}")
    return tensor


@functools.lru_cache(maxsize=4)
def _shared_table(data: bytes) -> Floats:
    """Every slice carries the same table, and one copy of it stays in the CPU's cache."""
    table = np.frombuffer(data, np.float32)
    if not ((table >= 0) & (table <= 1)).all():
        raise BadInput("the sigmoid table has a value outside 0 to 1")
    return table


def layout_tensor(layout: tuple[int, ...], rounded: bool) -> NDArray[np.int32]:
    return np.array([*layout, ROUNDING_LEVEL] if rounded else layout, np.int32)


class ExpertRange:
    """What a slice and the keys that check it have in common: all but the weights."""

    def __init__(self, tensors: Tensors) -> None:
        # The arithmetic's level lengthens the layout, so a worker that does not know it refuses the file.
        self.rounded = "layout" in tensors and tensors["layout"].size > 5
        layout: list[int] = take(tensors, "layout", np.int32, 6 if self.rounded else 5).tolist()
        self.layer, self.first_expert, self.experts, self.hidden, self.intermediate = layout[:5]
        if self.rounded and layout[5] != ROUNDING_LEVEL:
            raise BadInput(f"the experts need level {layout[5]} of the arithmetic")
        if self.layer < 0 or not 0 <= self.first_expert < self.first_expert + self.experts <= MAX_EXPERTS:
            raise BadInput(f"no layer {self.layer} has {self.experts} experts from {self.first_expert} on")
        for width in (self.hidden, self.intermediate):
            if width % WIDTH_STEP or not 0 < width <= MAX_WIDTH:
                raise BadInput(f"a width must be a multiple of {WIDTH_STEP}, up to {MAX_WIDTH}, not {width}")
        self.gate_up_scales: Floats = take(
            tensors, "gate_up_scales", np.float32, self.experts, 2 * self.intermediate
        )
        self.down_scales: Floats = take(tensors, "down_scales", np.float32, self.experts)
        if not all((abs(scales) <= MAX_FACTOR).all() for scales in (self.gate_up_scales, self.down_scales)):
            raise BadInput(f"an expert has a scale that is not a number or is above {MAX_FACTOR:g}")
        self.sigmoid = _shared_table(take(tensors, "sigmoid", np.float32, SIGMOID_SIZE).tobytes())

    def hold(self, gate_up: NDArray[Any], down: NDArray[Any], *, keys: bool) -> object:
        """The C kernels' own view of these arrays, made once so that a call needn't look at them again."""
        if not expert_native.BUILT:
            return None
        arrays = gate_up, down, self.gate_up_scales, self.down_scales, self.sigmoid
        return expert_native.kernels.hold(
            keys, self.rounded, self.first_expert, self.experts, self.hidden, self.intermediate, *arrays
        )

    @property
    def layout(self) -> tuple[int, int, int, int, int]:
        return self.layer, self.first_expert, self.experts, self.hidden, self.intermediate

    def common_tensors(self) -> Tensors:
        return {
            "layout": layout_tensor(self.layout, self.rounded),
            "gate_up_scales": self.gate_up_scales,
            "down_scales": self.down_scales,
            "sigmoid": self.sigmoid,
        }


class Slice(ExpertRange):
    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors)
        experts, hidden, intermediate = self.experts, self.hidden, self.intermediate
        self.gate_up: NDArray[np.int8] = take(tensors, "gate_up", np.int8, experts, 2 * intermediate, hidden)
        self.down: NDArray[np.int8] = take(tensors, "down", np.int8, experts, hidden, intermediate)
        self.native = self.hold(self.gate_up, self.down, keys=False)

    @classmethod
    def from_bytes(cls, data: bytes | mmap.mmap) -> Self:
        return cls(view_tensors(data))

    @classmethod
    def load(cls, path: Path | str) -> Self:
        """The file must not change while the slice is in use, since a large one is mapped."""
        path = Path(path)
        if path.stat().st_size < _MIN_MAPPED_BYTES:
            return cls.from_bytes(path.read_bytes())
        with path.open("rb") as file:
            return cls(view_tensors(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)))


def encode_slice(
    layer: int,
    first_expert: int,
    gate_up: NDArray[np.int8],
    gate_up_scales: Floats,
    down: NDArray[np.int8],
    down_scales: Floats,
    sigmoid: Floats,
    *,
    rounded: bool = False,
) -> bytes:
    """The file of a slice. The same arguments give the same bytes.

    gate_up: [experts, 2 * intermediate, hidden], the gate's rows first, with a scale for each row.
    down: [experts, hidden, intermediate], with a scale for each expert.
    """
    given: Tensors = {
        "layout": layout_tensor((layer, first_expert, *down.shape), rounded),
        "gate_up": gate_up,
        "gate_up_scales": gate_up_scales,
        "down": down,
        "down_scales": down_scales,
        "sigmoid": sigmoid,
    }
    tensors = {name: np.ascontiguousarray(tensor) for name, tensor in given.items()}
    Slice(tensors)  # refuses here what no worker would load
    return safetensors.numpy.save(tensors)
