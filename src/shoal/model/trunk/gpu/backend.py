"""The trunk's two calls, on a GPU. Hidden states and caches are the host's, and change as on a CPU."""

import threading
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple, cast

import numpy as np

from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.gpu.pages import SPARE_SLOT, PagePool, StampedPage
from shoal.model.trunk.gpu.program import Program, filled_up
from shoal.model.trunk.gpu.shapes import MAX_ROWS, check_shape
from shoal.model.trunk.kv_cache import PAGE_TOKENS, page_type
from shoal.model.trunk.spec import Last, Step, check_step, depths_of, read_expert_output, routed_type
from shoal.model.trunk.weights import PANEL, Weights


class _Row(NamedTuple):
    hidden: Floats  # A view of its step's.
    expert_output: Floats | float
    step: int = 0
    position: int = 0
    pages: Sequence[StampedPage] = ()  # Up to its own. The head needs none.


class GpuTrunk:
    """Its caches must be `StampedCache`s. Threads take turns at the GPU, a batch at a time."""

    def __init__(self, device: Device, weights: Weights, cache_bytes: int) -> None:
        self._shape = shape = weights.architecture
        check_shape(shape)
        self.pool = PagePool(device, shape, cache_bytes)
        self.program = Program(device, weights, self.pool)
        self._device, self._turn = device, threading.Lock()
        self._page_type, self._routed_type = page_type(shape), routed_type(shape)

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        by_layer: dict[int, list[_Row]] = {}
        for index, step in enumerate(steps):
            by_layer.setdefault(step[3], []).extend(self._rows_of(index, step))
        routed: list[list[bytes]] = [[] for _ in steps]
        for layer in sorted(by_layer):
            for batch in self._batches(by_layer[layer]):
                with self._turn:
                    self._run(layer, batch)
                    self._write_back(layer, batch)
                    for row, record in zip(batch, self._routed(len(batch)), strict=True):
                        routed[row.step].append(record)
        return [b"".join(records) for records in routed]

    def logits(self, lasts: Sequence[Last]) -> Floats:
        rows: list[_Row] = []
        for hidden, expert_output in lasts:
            if expert_output is None:
                raise BadInput("the logits need `mixed`")
            scored = hidden[-(len(expert_output) // hidden[0].nbytes) :]
            rows += map(_Row, scored, read_expert_output(scored, expert_output))
        logits, done = np.empty((len(rows), self._shape.vocab), np.float32), 0
        for batch in self._batches(rows):
            with self._turn:
                self._run(self._shape.layers, batch)
                logits[done : done + len(batch)] = self.program.logits.host[: len(batch)]
            done += len(batch)
        return logits

    def _rows_of(self, index: int, step: Step) -> Iterator[_Row]:
        cache, hidden, first, _, expert_output = step
        pages = cast(list[StampedPage], cache.pages.copy())
        check_step(self._shape, step)
        sums = None if expert_output is None else read_expert_output(hidden, expert_output)
        for row, position in enumerate(range(first, first + len(hidden))):
            seen = pages[: position // PAGE_TOKENS + 1]
            yield _Row(hidden[row], 0.0 if sums is None else sums[row], index, position, seen)

    def _batches(self, rows: list[_Row]) -> Iterator[list[_Row]]:
        first = pages = 0
        for index, row in enumerate(rows):
            if index - first == MAX_ROWS or pages + len(row.pages) > self.program.max_pages:
                yield rows[first:index]
                first, pages = index, 0
            pages += len(row.pages)
        if rows:
            yield rows[first:]

    def _run(self, layer: int, batch: list[_Row]) -> None:
        program, count = self.program, len(batch)
        size = filled_up(count)
        hidden, expert_output = program.hidden.host, program.expert_output.host
        positions, starts = program.positions.host, program.starts.host
        slots: list[int] = []
        for index, row in enumerate(batch):
            hidden[index], expert_output[index] = row.hidden, row.expert_output
            positions[index], starts[index] = row.position, len(slots)
            slots += map(self.pool.slot_of, row.pages)
        hidden[count:size] = expert_output[count:size] = positions[count:size] = 0
        starts[count:size] = len(slots)
        slots.append(SPARE_SLOT)
        program.count.host[0], program.table.host[: len(slots)] = count, slots
        self._device.run((program, layer, size), partial(program.step, layer, size))

    def _write_back(self, layer: int, batch: list[_Row]) -> None:
        for row, hidden in zip(batch, self.program.hidden.host, strict=False):
            row.hidden[:] = hidden
        for depth, parts in zip(depths_of(self._shape, layer), self.program.entries, strict=False):
            pairs = np.hstack([part.values.host[: len(batch)] for part in parts]).view("<i2")
            scales = np.column_stack([part.scales.host[: len(batch)] for part in parts])
            for index, row in enumerate(batch):
                page, at = np.ndarray((), self._page_type, row.pages[-1]), row.position % PAGE_TOKENS
                page["keys"][depth, 0, at // PANEL, :, at % PANEL] = pairs[index]
                page["scales"][depth, 0, :, at] = scales[index]

    def _routed(self, count: int) -> list[bytes]:
        program, rows = self.program, np.empty(count, self._routed_type)
        rows["values"], rows["scale"] = (part.host[:count] for part in program.routed)
        rows["count"] = self._shape.top_k
        rows["picks"]["expert"] = program.picks.host[:count]
        rows["picks"]["gate"] = program.gates.host[:count]
        return [row.tobytes() for row in rows.view(np.uint8).reshape(count, -1)]
