"""A toy's slices, which any machine can generate from the manifest, from any byte on and in little memory."""

import hashlib
import math
import mmap
from collections.abc import Callable, Iterator
from functools import partial

import msgspec
import numpy as np

from shoal.model.arithmetic import hadamard_block, sigmoid_table
from shoal.model.experts.slices import ROUNDING_LEVEL, layout_tensor
from shoal.model.format import Architecture, Manifest, SliceInfo
from shoal.model.trunk.noise import NOISE_RMS, noise_chunks


class ToySlice:
    """The bytes that `encode_slice` would give for its weights. The library can only write a file whole."""

    def __init__(
        self, label: str, shape: Architecture, arithmetic: int, layer: int, first: int, count: int
    ) -> None:
        label, hidden, width = f"{label} slice {layer} {first}", shape.hidden, shape.intermediate
        scale = 1 / (NOISE_RMS * math.sqrt(hidden * hadamard_block(hidden)))
        self.place = layer, first, count
        self._entries: dict[str, object] = {}
        self._parts: list[
            tuple[int, Callable[[int], Iterator[bytes]]]
        ] = []  # Size, and bytes from an offset.
        for name, dtype, tensor in (
            ("down_scales", "F32", np.ones(count, np.float32)),
            ("gate_up_scales", "F32", np.full((count, 2 * width), scale, np.float32)),
            ("sigmoid", "F32", sigmoid_table()),
            ("layout", "I32", layout_tensor((*self.place, hidden, width), arithmetic >= ROUNDING_LEVEL)),
        ):
            self._add(name, dtype, tensor.shape, tensor.nbytes, partial(_rest, tensor.tobytes()))
        for name, size in (("down", (count, hidden, width)), ("gate_up", (count, 2 * width, hidden))):
            size_bytes = math.prod(size)
            self._add(name, "I8", size, size_bytes, partial(noise_chunks, f"{label} {name}", size_bytes))
        header = msgspec.json.encode(self._entries)
        header += b" " * (-len(header) % 8)
        self._parts.insert(0, (8 + len(header), partial(_rest, len(header).to_bytes(8, "little") + header)))

    @classmethod
    def of(cls, manifest: Manifest, info: SliceInfo) -> "ToySlice":
        """For a manifest that `is_seeded`."""
        place = info.layer, info.first_expert, info.experts
        return cls(str(manifest.made_from["seed"]), manifest.architecture, manifest.arithmetic, *place)

    @property
    def size_bytes(self) -> int:
        return sum(size_bytes for size_bytes, _ in self._parts)

    def chunks(self, start: int = 0) -> Iterator[bytes]:
        for size_bytes, read in self._parts:
            if start < size_bytes:
                yield from read(max(start, 0))
            start -= size_bytes

    def info(self, into: mmap.mmap | None = None) -> SliceInfo:
        """Generates and hashes the slice. NumPy copies it `into` a buffer, so that other threads can run."""
        digest, offset = hashlib.sha256(), 0
        for chunk in self.chunks():
            digest.update(chunk)
            if into is not None:
                np.frombuffer(into, np.uint8, len(chunk), offset)[:] = np.frombuffer(chunk, np.uint8)
            offset += len(chunk)
        return SliceInfo(digest.hexdigest(), *self.place, self.size_bytes)

    def _add(
        self,
        name: str,
        dtype: str,
        size: tuple[int, ...],
        size_bytes: int,
        read: Callable[[int], Iterator[bytes]],
    ) -> None:
        offsets = self.size_bytes, self.size_bytes + size_bytes
        self._entries[name] = {"dtype": dtype, "shape": size, "data_offsets": offsets}
        self._parts.append((size_bytes, read))


def is_seeded(manifest: Manifest) -> bool:
    """A varied toy is not: its slices come from several seeds."""
    return "seed" in manifest.made_from and "base" not in manifest.made_from


def _rest(data: bytes, start: int) -> Iterator[bytes]:
    yield data[start:]
