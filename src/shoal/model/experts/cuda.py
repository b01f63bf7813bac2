"""The experts on an NVIDIA GPU, bit for bit as on a CPU. It needs CuPy: the `gpu` extra.

A call is one copy to the GPU, three kernels (native/expert.cu), and two copies back, which the host packs.
A fast GPU reads eight experts in under 100 us, so the host's own microseconds count too.
"""

import functools
import struct
import threading
from importlib.resources import files
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import cupy
import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.experts.expert_numpy import find_expert, read_call, rounding_shift, squared_length
from shoal.model.experts.packing import pack_all
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import SUMS, Work

# These mirror expert.cu.
_EXPERT = struct.Struct("<4Qf")  # a Piece is this, and then:
_PICK = struct.Struct("<2f3i")
_CALL = struct.Struct("<7Q4i")
_MAX_BATCH = 8
_LINES_PER_BLOCK = 16
_MULTIPLY_BLOCKS = {"single": (32, 8), "batched": (32, 4)}
_WIDE_BLOCK = (1024,)
_KERNELS = "gate_up_single gate_up_batched activate down_single down_batched"

_WORKING_BYTES = 2**30  # kept free for calls: the largest takes 0.6 GB
_GROWTH_BYTES = 2**22
_ALIGNMENT_BYTES = 256
_CALL_DTYPE = np.dtype(f"V{_CALL.size}")


class _Uploaded:
    """A slice in the GPU's memory. That is allocated outside CuPy's pool, so dropping it frees it."""

    def __init__(self, held: Slice) -> None:
        self._blocks: list[object] = []
        arrays = held.gate_up, held.down, held.gate_up_scales
        starts = [(self._upload(array), array[0].nbytes) for array in arrays]
        sigmoid = self._upload(held.sigmoid)
        self.experts = [
            _EXPERT.pack(*(start + offset * stride for start, stride in starts), sigmoid, scale)
            for offset, scale in enumerate(held.down_scales)
        ]

    def _upload(self, array: NDArray[Any]) -> int:
        block = cupy.cuda.MemoryPointer(cupy.cuda.Memory(array.nbytes), 0)
        block.copy_from_host(array.ctypes.data, array.nbytes)
        self._blocks.append(block)
        return int(block.ptr)


_uploads: WeakKeyDictionary[Slice, _Uploaded] = WeakKeyDictionary()


class _Plan(NamedTuple):
    """A call's input, as the kernels read it."""

    inputs: bytes
    pieces: bytes
    batches: list[int]  # where each starts, and then the number of pieces


class _Gpu:
    """The compiled kernels, and the memory that one call after another uses."""

    def __init__(self) -> None:
        module = cupy.RawModule(code=files("shoal.model").joinpath("native/expert.cu").read_text())
        self._kernels = {name: module.get_function(name) for name in _KERNELS.split()}
        self._proofs_stream = cupy.cuda.Stream(non_blocking=True)
        self._proofs_ready = cupy.cuda.Event(disable_timing=True)
        self._memory: Any
        self._grow(_GROWTH_BYTES)

    def _grow(self, size_bytes: int) -> None:
        """A block on the GPU and one on the host. The old ones go first, or the GPU might not fit both."""
        self._size_bytes, self._memory, self._host = 0, None, memoryview(b"")
        size_bytes += -size_bytes % _GROWTH_BYTES
        self._memory = cupy.cuda.MemoryPointer(cupy.cuda.Memory(size_bytes), 0)
        pinned = cupy.cuda.PinnedMemoryPointer(cupy.cuda.PinnedMemory(size_bytes), 0)
        self._host, self._host_ptr, self._size_bytes = memoryview(pinned).cast("B"), pinned.ptr, size_bytes

    def run(self, plan: _Plan, hidden: int, intermediate: int, floor: int, sums: int) -> tuple[bytes, bytes]:
        pieces, batches = plan.batches[-1], len(plan.batches) - 1
        given = plan.inputs + plan.pieces + struct.pack(f"<{batches + 1}i", *plan.batches)
        # Both blocks hold what is given, the proofs and the sums. The GPU's goes on with the rest.
        proofs_at = len(given) + -len(given) % _ALIGNMENT_BYTES
        sums_at = proofs_at + pieces * 2 * intermediate * 8
        activations_at = sums_at + sums * hidden * 8
        shifts_at = activations_at + pieces * intermediate
        if shifts_at + pieces * 4 > self._size_bytes:
            self._grow(shifts_at + pieces * 4)

        self._host[: len(given)] = given
        self._memory.copy_from_host_async(self._host_ptr, len(given))
        base, pieces_at = self._memory.ptr, len(plan.inputs)
        places = 0, pieces_at, pieces_at + len(plan.pieces), proofs_at, sums_at, activations_at, shifts_at
        call = _CALL.pack(*[base + at for at in places], hidden, intermediate, pieces, floor)
        self._launch((np.frombuffer(call, _CALL_DTYPE),), hidden, intermediate, pieces, batches, sums)

        # The proofs are most of the result. They are fetched and packed while the GPU works on `down`.
        main_stream = cupy.cuda.get_current_stream()
        self._proofs_stream.wait_event(self._proofs_ready)
        self._fetch(proofs_at, sums_at, self._proofs_stream)
        self._fetch(sums_at, activations_at, main_stream)
        self._proofs_stream.synchronize()
        proofs = _pack_all(self._host[proofs_at:sums_at], 2 * intermediate)
        main_stream.synchronize()
        return _pack_all(self._host[sums_at:activations_at], hidden), proofs

    def _fetch(self, start: int, end: int, stream: object) -> None:
        (self._memory + start).copy_to_host_async(self._host_ptr + start, end - start, stream)

    def _launch(
        self, call: object, hidden: int, intermediate: int, pieces: int, batches: int, sums: int
    ) -> None:
        kernels, kind = self._kernels, "single" if batches == pieces else "batched"
        block = _MULTIPLY_BLOCKS[kind]
        if pieces:
            kernels[f"gate_up_{kind}"]((batches, 2 * intermediate // _LINES_PER_BLOCK), block, call)
        self._proofs_ready.record()
        if sums:
            kernels["activate"]((pieces + sums,), _WIDE_BLOCK, call)
        if sums and pieces:
            kernels[f"down_{kind}"]((batches, hidden // _LINES_PER_BLOCK), block, call)


_gpu = functools.cache(_Gpu)
_turn = threading.Lock()


def pci_address() -> str:
    return str(cupy.cuda.Device().pci_bus_id)


def room_bytes() -> int:
    """How much the GPU can hold of slices."""
    try:
        free_bytes: int = cupy.cuda.runtime.memGetInfo()[0]
    except cupy.cuda.runtime.CUDARuntimeError as error:
        raise BadInput(f"there is no usable NVIDIA GPU: {error}") from None
    return max(0, free_bytes - _WORKING_BYTES)


def compute(slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
    """As `expert.compute`. A slice is uploaded when it is first used, and freed when it is dropped."""
    call = read_call(slices, work)
    sums = len(call.rows) if call.wants & SUMS else 0
    with _turn:
        return _gpu().run(_plan(slices, call), slices[0].hidden, slices[0].intermediate, call.floor, sums)


def _plan(slices: tuple[Slice, ...], call: Work) -> _Plan:
    picks = [(number, row.scale, pick) for number, row in enumerate(call.rows) for pick in row.picks]
    squares = [squared_length(row.values) for row in call.rows]
    by_expert: dict[int, list[bytes]] = {}
    for index, (number, scale, (expert, gate)) in enumerate(picks):
        step = 1 << rounding_shift(find_expert(slices, expert)[0], squares[number], gate)
        by_expert.setdefault(expert, []).append(_PICK.pack(scale, gate, number, index, step))
    pieces: list[bytes] = []
    batches: list[int] = []
    for expert, packed_picks in by_expert.items():
        held, offset = find_expert(slices, expert)
        uploaded = _uploads.get(held) or _uploads.setdefault(held, _Uploaded(held))
        batches += range(len(pieces), len(pieces) + len(packed_picks), _MAX_BATCH)
        pieces += [uploaded.experts[offset] + pick for pick in packed_picks]
    return _Plan(b"".join([row.values.data for row in call.rows]), b"".join(pieces), [*batches, len(pieces)])


def _pack_all(memory: memoryview, length: int) -> bytes:
    """Packs the vectors in `memory`, which it spoils."""
    return pack_all(np.frombuffer(memory, np.int64), length)
