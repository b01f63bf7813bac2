"""The experts on an NVIDIA GPU, bit for bit as on a CPU. It needs CuPy: the `gpu` extra.

A call is one copy to the card and four kernels (native/expert.cu), the last of which writes the packed
result straight into the host's memory.
"""

import functools
import struct
from importlib.resources import files
from typing import Any, NamedTuple
from weakref import WeakKeyDictionary

import cupy
import numpy as np
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.expert_numpy import find_expert, read_call
from shoal.model.packing import HEADER_BYTES, packed_bytes
from shoal.model.slices import Slice
from shoal.model.work import SUMS, Work

# These mirror expert.cu.
_EXPERT = struct.Struct("<4Qf")  # a Piece is this, and then:
_PICK = struct.Struct("<2f2i4x")
_CALL = struct.Struct("<8Q4i")
_MAX_BATCH = 8
_LINES_PER_BLOCK = 16
_MULTIPLY_BLOCKS = {"single": (32, 8), "batched": (32, 4)}
_WIDE_BLOCK = (1024,)
_SLOT_LEAD_BYTES = 16

_WORKING_BYTES = 2**30  # kept free for calls: the largest takes 0.6 GB


class _Uploaded:
    """A slice in the card's memory. That is allocated outside CuPy's pool, so dropping it frees it."""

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


def room_bytes() -> int:
    """How much the card can hold of slices."""
    try:
        free_bytes: int = cupy.cuda.runtime.memGetInfo()[0]
    except cupy.cuda.runtime.CUDARuntimeError as error:
        raise BadInput(f"there is no usable NVIDIA GPU: {error}") from None
    return max(0, free_bytes - _WORKING_BYTES)


def compute(slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
    """As `expert.compute`. A slice is uploaded when it is first used, and freed when it is dropped."""
    call = read_call(slices, work)
    plan = _plan(slices, call)
    hidden, intermediate = slices[0].hidden, slices[0].intermediate
    pieces, sums = plan.batches[-1], len(call.rows) if call.wants & SUMS else 0
    if not pieces + sums:
        return b"", b""
    sums_start = pieces * _slot_bytes(intermediate)
    packed = cupy.cuda.alloc_pinned_memory(sums_start + sums * _slot_bytes(hidden))
    _run(plan, hidden, intermediate, call.floor, sums, packed.ptr)
    slots = memoryview(packed).cast("B")
    return (
        _gather(slots[sums_start:], sums, _slot_bytes(hidden), hidden),
        _gather(slots, pieces, _slot_bytes(intermediate), 2 * intermediate),
    )


def _plan(slices: tuple[Slice, ...], call: Work) -> _Plan:
    picks = [(number, row.scale, pick) for number, row in enumerate(call.rows) for pick in row.picks]
    by_expert: dict[int, list[bytes]] = {}
    for index, (number, scale, (expert, gate)) in enumerate(picks):
        by_expert.setdefault(expert, []).append(_PICK.pack(scale, gate, number, index))
    pieces: list[bytes] = []
    batches: list[int] = []
    for expert, packed_picks in by_expert.items():
        held, offset = find_expert(slices, expert)
        uploaded = _uploads.get(held) or _uploads.setdefault(held, _Uploaded(held))
        batches += range(len(pieces), len(pieces) + len(packed_picks), _MAX_BATCH)
        pieces += [uploaded.experts[offset] + pick for pick in packed_picks]
    return _Plan(b"".join([row.values.data for row in call.rows]), b"".join(pieces), [*batches, len(pieces)])


def _run(plan: _Plan, hidden: int, intermediate: int, floor: int, sums: int, packed: int) -> None:
    pieces, batches = plan.batches[-1], len(plan.batches) - 1
    given = plan.inputs + plan.pieces + struct.pack(f"<{len(plan.batches)}i", *plan.batches)
    staged = cupy.cuda.alloc_pinned_memory(len(given))
    memoryview(staged).cast("B")[: len(given)] = given

    sums_at = pieces * 2 * intermediate * 8
    activations_at = sums_at + sums * hidden * 8
    given_at = activations_at + pieces * intermediate
    shifts_at = given_at + len(given)
    memory = cupy.cuda.alloc(shifts_at + pieces * 4)
    (memory + given_at).copy_from_host_async(staged.ptr, len(given))
    pieces_at = given_at + len(plan.inputs)
    places = given_at, pieces_at, pieces_at + len(plan.pieces), 0, sums_at, activations_at, shifts_at
    call = _CALL.pack(*[memory.ptr + at for at in places], packed, hidden, intermediate, pieces, floor)
    arguments = (np.frombuffer(call, f"V{_CALL.size}"),)

    kind = "single" if batches == pieces else "batched"
    if pieces:
        grid = batches, 2 * intermediate // _LINES_PER_BLOCK
        _kernel(f"gate_up_{kind}")(grid, _MULTIPLY_BLOCKS[kind], arguments)
    if sums:
        _kernel("activate")((pieces + sums,), _WIDE_BLOCK, arguments)
    if pieces and sums:
        _kernel(f"down_{kind}")((batches, hidden // _LINES_PER_BLOCK), _MULTIPLY_BLOCKS[kind], arguments)
    _kernel("pack")((pieces + sums, 1 + hidden // _WIDE_BLOCK[0] // 2), _WIDE_BLOCK, arguments)
    cupy.cuda.get_current_stream().synchronize()


def _slot_bytes(width: int) -> int:
    """Of a sum, by `hidden`, or of a proof, by `intermediate`."""
    return _SLOT_LEAD_BYTES + 8 * width


def _gather(slots: memoryview, count: int, slot_bytes: int, length: int) -> bytes:
    starts = range(_SLOT_LEAD_BYTES - HEADER_BYTES, count * slot_bytes, slot_bytes)
    return b"".join([slots[start : start + packed_bytes(length, slots[start])] for start in starts])


@functools.cache
def _module() -> Any:
    return cupy.RawModule(code=files("shoal.model").joinpath("native/expert.cu").read_text())


@functools.cache
def _kernel(name: str) -> Any:
    return _module().get_function(name)
