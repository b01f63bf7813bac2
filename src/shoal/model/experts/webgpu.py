"""The experts on any GPU, bit for bit as on a CPU. It needs the `wgpu` extra.

The kernels are native/expert.wgsl. WGSL has no pointers, so weights lie in banks: buffers that one binding
can hold. A lost device can abort the process, so a worker runs this in a child (worker/gpu_process.py).
"""

import contextlib
import struct
from collections.abc import Sequence
from importlib.resources import files
from typing import Any, NamedTuple

import numpy as np
import wgpu
from wgpu.backends.wgpu_native.extras import set_instance_extras

from shoal.errors import BadInput
from shoal.model.experts.expert_numpy import find_expert, read_call, rounding_shift, squared_length
from shoal.model.experts.packing import Vector, pack_all
from shoal.model.experts.slices import ExpertRange, Tensors
from shoal.model.experts.work import SUMS, Work

# These mirror expert.wgsl.
_PIECE = struct.Struct("<2Ii3fI")
_BATCH = struct.Struct("<2I")
_RUN = struct.Struct("<2Ii2I236x")  # a uniform's offsets go in steps of 256 bytes
_MAX_BATCH = 4
_PAIRS_PER_GROUP = 4
_TABLE_BYTES = 8196 * 4  # the sigmoid's, up to a multiple of 16
_RESULTS = 3  # its binding

MAX_BANK_BYTES = 2**30
MAX_RESULT_BYTES = 2**26  # a larger call goes in halves
WORKING_BYTES = 2**29  # kept free for calls and uploads
MEMORY_PERCENT = 90  # of what the system offers this process. Beyond that a GPU may page, silently.
_PROBE_BYTES = 2**26
_STORAGE = wgpu.BufferUsage.STORAGE | wgpu.BufferUsage.COPY_DST | wgpu.BufferUsage.COPY_SRC


class Uploaded(ExpertRange):
    """A slice whose weights are on the GPU."""

    def __init__(self, tensors: Tensors) -> None:
        super().__init__(tensors)
        self.banks: list[Any] = []
        self.places: list[tuple[Any, int]] = []  # for each expert, its bank's bind group and its offset


class _Plan(NamedTuple):
    pieces: list[bytes]
    batches: list[bytes]
    runs: list[tuple[Any, range]]  # a bank, and its batches


class Gpu:
    """The system's fastest GPU. Its caller numbers the slices."""

    def __init__(self) -> None:
        set_instance_extras(["Primary"], budget_for_device_creation=MEMORY_PERCENT)
        adapter = wgpu.gpu.request_adapter_sync(power_preference="high-performance")
        self._info, self._device = adapter.info, adapter.request_device_sync()
        limits = self._device.limits
        most_bytes = min(limits["max-storage-buffer-binding-size"], limits["max-buffer-size"])
        self._bank_bytes = min(most_bytes, MAX_BANK_BYTES)
        read, write = {"type": "read-only-storage"}, {"type": "storage"}
        run = {"type": "uniform", "has_dynamic_offset": True}
        self._call_layout = self._layout(read, read, read, write, write, write, run)
        self._bank_layout = self._layout(read)
        layouts = [self._call_layout, self._bank_layout]
        layout = self._device.create_pipeline_layout(bind_group_layouts=layouts)
        source = files("shoal.model").joinpath("native/expert.wgsl").read_text()
        module = self._device.create_shader_module(code=source)
        self._kernels = {
            name: self._device.create_compute_pipeline(
                layout=layout, compute={"module": module, "entry_point": name}
            )
            for name in ("gate_up", "activate", "down")
        }
        self._slices: dict[int, Uploaded] = {}
        self._buffers: list[Any] = []  # one call after another uses them
        self._sizes = [0] * 7

    def describe(self) -> tuple[str, str]:
        """Its name, and its kind: DiscreteGPU, IntegratedGPU, CPU or Unknown."""
        return self._info["device"], self._info["adapter_type"]

    def model_ids(self) -> tuple[int, int]:
        """Its maker's and its model's numbers on the PCI bus."""
        return self._info["vendor_id"], self._info["device_id"]

    def room_bytes(self, wanted_bytes: int) -> int:
        """How much of that it can hold now. WebGPU doesn't tell, so this allocates until it is refused."""
        taken: list[Any] = []
        with contextlib.suppress(wgpu.GPUError):
            while len(taken) * _PROBE_BYTES < wanted_bytes + WORKING_BYTES:
                taken.append(self._device.create_buffer(size=_PROBE_BYTES, usage=_STORAGE))
        self._free(taken)
        return max(0, min(wanted_bytes, len(taken) * _PROBE_BYTES - WORKING_BYTES))

    def begin_slice(self, number: int, common_tensors: Tensors) -> None:
        self._slices[number] = Uploaded(common_tensors)

    def add_expert(self, number: int, gate_up: bytes, down: bytes) -> None:
        """The slice's next one."""
        held, queue = self._slices[number], self._device.queue
        offset = len(held.places)
        parts = gate_up, down, held.gate_up_scales[offset].tobytes()
        expert_bytes = sum(map(len, parts))
        if not (per_bank := (self._bank_bytes - _TABLE_BYTES) // expert_bytes):
            raise MemoryError("an expert is larger than this GPU can bind")
        if offset % per_bank:
            group = held.places[-1][0]
        else:
            size_bytes = _TABLE_BYTES + min(per_bank, held.experts - offset) * expert_bytes
            held.banks.append(self._device.create_buffer(size=size_bytes, usage=_STORAGE))
            queue.write_buffer(held.banks[-1], 0, held.sigmoid)
            group = self._bind(self._bank_layout, held.banks[-1:], [size_bytes])
        at = _TABLE_BYTES + offset % per_bank * expert_bytes
        held.places.append((group, at // 16))
        for part in parts:
            queue.write_buffer(held.banks[-1], at, part)
            at += len(part)
        queue.submit([])  # Or the whole slice would wait in staging memory.

    def drop_slice(self, number: int) -> None:
        self._free(self._slices.pop(number).banks)

    def compute(self, numbers: Sequence[int], work: bytes) -> tuple[bytes, bytes]:
        """As `expert.compute`."""
        slices = [self._slices[number] for number in numbers]
        return self._compute(slices, read_call(slices, work))

    def _compute(self, slices: list[Uploaded], call: Work) -> tuple[bytes, bytes]:
        hidden, intermediate = slices[0].hidden, slices[0].intermediate
        sums_at = sum(len(row.picks) for row in call.rows) * 2 * intermediate  # in words
        if 4 * sums_at + 8 * len(call.rows) * hidden > MAX_RESULT_BYTES and (half := len(call.rows) // 2):
            first = self._compute(slices, call._replace(rows=call.rows[:half]))
            second = self._compute(slices, call._replace(rows=call.rows[half:]))
            return first[0] + second[0], first[1] + second[1]
        size = sums_at + (2 * len(call.rows) * hidden if call.wants & SUMS else 0)
        words = self._run(slices, call, sums_at, size) if sums_at else np.zeros(size, np.int32)
        sums: Vector = words[sums_at:].view(np.int64).copy()
        try:
            return pack_all(sums, hidden), pack_all(words[:sums_at].astype(np.int64), 2 * intermediate)
        except BadInput as error:  # The GPU is at fault, and not the call.
            raise RuntimeError(str(error)) from None

    def _run(self, slices: list[Uploaded], call: Work, sums_at: int, size: int) -> Any:
        """The `size` words of the results."""
        hidden, intermediate, plan = slices[0].hidden, slices[0].intermediate, _plan(slices, call)
        pieces, queue = len(plan.pieces), self._device.queue
        given = [
            b"".join(part) for part in ([row.values.data for row in call.rows], plan.pieces, plan.batches)
        ]
        runs = b"".join(
            _RUN.pack(hidden, intermediate, call.floor, sums_at, own.start) for _, own in plan.runs
        )
        self._grow(*map(len, given), 4 * size, 2 * sums_at, pieces * (intermediate + 16), len(runs))
        for buffer, data in zip([*self._buffers[:3], self._buffers[-1]], [*given, runs], strict=True):
            queue.write_buffer(buffer, 0, data)

        encoder = self._device.create_command_encoder()
        if size > sums_at:
            encoder.clear_buffer(self._buffers[_RESULTS], 4 * sums_at, 4 * (size - sums_at))
        steps = encoder.begin_compute_pass()

        def multiply(kernel: str, lines: int) -> None:
            steps.set_pipeline(self._kernels[kernel])
            for number, (bank, batches) in enumerate(plan.runs):
                steps.set_bind_group(0, self._call_group, [number * _RUN.size])
                steps.set_bind_group(1, bank)
                steps.dispatch_workgroups(len(batches), lines // 2 // _PAIRS_PER_GROUP)

        multiply("gate_up", 2 * intermediate)
        if size > sums_at:
            steps.set_pipeline(self._kernels["activate"])
            steps.dispatch_workgroups(pieces)
            multiply("down", hidden)
        steps.end()
        encoder.copy_buffer_to_buffer(self._buffers[_RESULTS], 0, self._readback, 0, 4 * size)
        queue.submit([encoder.finish()])
        self._readback.map_sync(wgpu.MapMode.READ, 0, 4 * size)
        data = self._readback.read_mapped(0, 4 * size)
        self._readback.unmap()
        return np.frombuffer(data, np.int32)

    def _grow(self, *sizes: int) -> None:
        wanted = [
            max(had, 1 << (size - 1).bit_length()) for size, had in zip(sizes, self._sizes, strict=True)
        ]
        if wanted == self._sizes:
            return
        create, usage = self._device.create_buffer, wgpu.BufferUsage
        self._buffers = [create(size=size, usage=_STORAGE | usage.UNIFORM) for size in wanted]
        self._readback = create(size=wanted[_RESULTS], usage=usage.MAP_READ | usage.COPY_DST)
        self._call_group = self._bind(self._call_layout, self._buffers, [*wanted[:-1], _RUN.size])
        self._sizes = wanted

    def _free(self, buffers: list[Any]) -> None:
        for buffer in buffers:
            buffer.destroy()
        self._device.queue.submit([])  # Memory is given back at a submit.

    def _layout(self, *kinds: Any) -> Any:
        stage = wgpu.ShaderStage.COMPUTE
        entries = [{"binding": i, "visibility": stage, "buffer": kind} for i, kind in enumerate(kinds)]
        return self._device.create_bind_group_layout(entries=entries)

    def _bind(self, layout: Any, buffers: list[Any], sizes: list[int]) -> Any:
        entries = [
            {"binding": i, "resource": {"buffer": buffer, "offset": 0, "size": sizes[i]}}
            for i, buffer in enumerate(buffers)
        ]
        return self._device.create_bind_group(layout=layout, entries=entries)


def _plan(slices: list[Uploaded], call: Work) -> _Plan:
    squares = [squared_length(row.values) for row in call.rows]
    picks = [(number, row.scale, *pick) for number, row in enumerate(call.rows) for pick in row.picks]
    by_bank: dict[Any, dict[int, list[bytes]]] = {}
    for proof, (row, scale, expert, gate) in enumerate(picks):
        held, offset = find_expert(slices, expert)
        (bank, start), step = held.places[offset], 1 << rounding_shift(held, squares[row], gate)
        piece = _PIECE.pack(row, proof, step, scale, gate, held.down_scales[offset], start)
        by_bank.setdefault(bank, {}).setdefault(start, []).append(piece)
    plan = _Plan([], [], [])
    for bank, experts in by_bank.items():
        first_batch = len(plan.batches)
        for pieces in experts.values():
            for first in range(0, len(pieces), _MAX_BATCH):
                plan.batches.append(
                    _BATCH.pack(len(plan.pieces), len(batch := pieces[first : first + _MAX_BATCH]))
                )
                plan.pieces.extend(batch)
        plan.runs.append((bank, range(first_batch, len(plan.batches))))
    return plan
