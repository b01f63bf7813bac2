"""The GPU, as a backend. Hidden states stay on it. Arenas get the experts' rows, the KV and the logits.

While the GPU computes one thread's batch, the other thread fills or empties its own lane.
"""

import queue
import threading
from collections.abc import Sequence
from functools import partial
from time import perf_counter

import numpy as np
import torch

from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import Model
from shoal.model.trunk.arena import FIELDS, LOGITS, POSITION, ROWS, SLOT, STAGE, Arena, as_table
from shoal.model.trunk.forward import BareTrunk, Trunk
from shoal.model.trunk.gpu.device import LANES, Device, open_device
from shoal.model.trunk.gpu.held_pages import HeldPages, Seen
from shoal.model.trunk.gpu.known_rows import KNOWN_ARENA, KNOWN_PAGES, KNOWN_ROWS, KnownRows
from shoal.model.trunk.gpu.lanes import Arenas, Lane
from shoal.model.trunk.gpu.pages import PageCopies
from shoal.model.trunk.gpu.parts import Numbers
from shoal.model.trunk.gpu.program import Program, depths_at
from shoal.model.trunk.gpu.shapes import BATCH_SIZES, MAX_ROWS, check_shape, pages_that_fit
from shoal.model.trunk.kv_cache import PAGE_TOKENS

FIXED_ROWS = 40  # A guess: so many rows take as long as a batch's launches and its reading of the weights.

NEXT_ROW = np.zeros(FIELDS, np.int64)  # From the order of one row to the next one's.
NEXT_ROW[[SLOT, POSITION, LOGITS, ROWS]] = 1, 1, 1, -1


class GpuBackend:
    """Each batch ends with a known row. Once one has been wrong, every call raises WrongArithmetic."""

    most_rows = MAX_ROWS - 1

    def __init__(self, device: Device, trunk: BareTrunk, known: KnownRows, cache_bytes: int) -> None:
        self._shape = shape = trunk.weights.architecture
        check_shape(shape)
        self._held = HeldPages(pages_that_fit(shape, cache_bytes) + KNOWN_PAGES)
        self.most_pages: int | None = self._held.capacity - KNOWN_PAGES
        self.pages = PageCopies(device, shape, self._held.capacity)
        self.program = Program(device, trunk.weights, trunk.module, self.pages)
        self.arenas, embedding = Arenas(shape), trunk.weights.ends.embedding
        self._lanes = [Lane(at, self.program, self.arenas, shape, embedding) for at in range(LANES)]
        self._free_lanes = queue.SimpleQueue[Lane]()
        for lane in self._lanes:
            self._free_lanes.put(lane)
        self._device, self._known, self._turn, self._has_failed = device, known, threading.Lock(), False
        self.arenas.attach(KNOWN_ARENA, known.arena, device.upload(known.arena.hidden[: known.slots]))
        self._held.attach(KNOWN_ARENA, known.arena)
        self._stages = set(known.stages)
        self._busy_s = self._done_at = 0.0

    def attach(self, number: int, arena: Arena) -> None:
        """It takes the memory for all its slots' states at once, so that no batch can lack any."""
        states = torch.empty(arena.hidden.shape, dtype=torch.float32, device=self._device.name)
        self.arenas.attach(number, arena, states)
        self._held.attach(number, arena)

    def detach(self, number: int) -> None:
        self.arenas.detach(number)
        self._held.detach(number)

    def busy_s(self) -> float:
        return self._busy_s

    def run(self, orders: bytes) -> None:
        rows = as_table(orders).astype(np.int64)
        stages, counts = set(rows[:, STAGE].tolist()), rows[:, ROWS]
        if not stages <= self._stages:
            raise BadInput("an order needs a stage of the model")
        rows = rows.repeat(counts, axis=0)
        if len(rows) > len(counts):
            rows += (np.arange(len(rows)) - (counts.cumsum() - counts).repeat(counts))[:, None] * NEXT_ROW
        if (rows[:, POSITION].view(np.uint64) >= self._shape.context).any():
            raise BadInput("an order's rows must fit the model's context")
        for stage in stages:
            left = rows if len(stages) == 1 else rows[rows[:, STAGE] == stage]
            while len(left):
                self._run_batch(stage, left[: (count := self._count_fitting(left))], 1)
                left = left[count:]

    def check_known_answers(self, sizes: Sequence[int] = BATCH_SIZES) -> None:
        """Every stage, and every size of batch. It leaves all kernels compiled."""
        for stage in self._known.stages:
            is_unlike_others = stage <= 0 or stage == self._shape.layers - 1
            for size in (KNOWN_ROWS, *(sizes if is_unlike_others else ())):
                self._run_batch(stage, np.empty((0, FIELDS), np.int64), size)

    def _count_fitting(self, rows: Numbers) -> int:
        """So many make a batch. Each row lists its pages, but an order's rows share their copies."""
        pages = rows[: self.most_rows, POSITION] // PAGE_TOKENS + 1
        most_listed, most_held = self.program.max_pages, self._held.capacity - KNOWN_PAGES
        if pages.sum() <= min(most_listed, most_held):
            return len(pages)
        more = pages - np.append(0, (pages * (rows[: len(pages), ROWS] > 1))[:-1])
        return int(np.count_nonzero((pages.cumsum() <= most_listed) & (more.cumsum() <= most_held)))

    def _run_batch(self, stage: int, rows: Numbers, known_rows: int) -> None:
        known_orders, rights = zip(*(self._known.next_row(stage) for _ in range(known_rows)), strict=True)
        everything, count, lane = np.concatenate([rows, known_orders]), len(rows), self._free_lanes.get()
        try:
            size = lane.fill(stage, everything, count)
            with self._turn:
                if seen := self._see(everything) if depths_at(self._shape, stage) else None:
                    lane.list_pages(seen, size)
                lane.is_idle.clear()
                began, batch = perf_counter(), (stage, size, lane.number)
                wait = self._device.start((self.program, batch), partial(self.program.step, *batch))
            wait()
            began, self._done_at = max(began, self._done_at), perf_counter()
            self._busy_s += (self._done_at - began) * count / (count + FIXED_ROWS)
            results = lane.results(stage, len(everything)) if seen else None
            if any(lane.result(results, row) != right for row, right in enumerate(rights, count)):
                self._has_failed = True
            if self._has_failed:
                raise WrongArithmetic("the GPU trunk got a known row wrong")
            if seen and results:
                lane.deliver(stage, rows, seen, results)
            else:
                lane.deliver_logits(rows)
        finally:
            lane.is_idle.set()
            self._free_lanes.put(lane)

    def _see(self, rows: Numbers) -> Seen:
        seen = self._held.find(rows)
        for number, page, place in seen.uploads:
            for lane in self._lanes:  # One may have KV for this page, from a copy that was dropped.
                lane.is_idle.wait()
            self.pages.upload(self.arenas.stretches[number][page], place)
        return seen


def on_gpu(model: Model, threads: int, cache_bytes: int) -> GpuBackend:
    """The threads compute the known rows. A missing GPU is noticed before any weight is read."""
    device, trunk = open_device(), Trunk(model, threads)
    backend = GpuBackend(device, trunk, KnownRows(trunk), cache_bytes)
    backend.check_known_answers()
    return backend
