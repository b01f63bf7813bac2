"""The GPU, as a backend. Hidden states stay on it. Arenas get the experts' rows, the KV and the logits.

While the GPU computes one thread's batch, the other thread fills or empties its own lane.
"""

import queue
import threading
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import partial
from time import perf_counter

import numpy as np
import torch
from numpy.typing import NDArray

from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import Model
from shoal.model.trunk.arena import Arena, Order, each_order
from shoal.model.trunk.forward import BareTrunk, Trunk
from shoal.model.trunk.gpu.device import LANES, Device, open_device
from shoal.model.trunk.gpu.held_pages import HeldPages, pages_seen
from shoal.model.trunk.gpu.known_rows import KNOWN_ARENA, KNOWN_PAGES, KNOWN_ROWS, KnownRows
from shoal.model.trunk.gpu.lanes import Attached, Lane, Piece
from shoal.model.trunk.gpu.pages import PageCopies
from shoal.model.trunk.gpu.program import Program, depths_at
from shoal.model.trunk.gpu.shapes import BATCH_SIZES, MAX_ROWS, check_shape, pages_that_fit

FIXED_ROWS = 40  # A guess: so many rows take as long as a batch's launches and its reading of the weights.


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
        self._lanes = [Lane(at, self.program, shape, trunk.weights.ends.embedding) for at in range(LANES)]
        self._free_lanes = queue.SimpleQueue[Lane]()
        for lane in self._lanes:
            self._free_lanes.put(lane)
        self._device, self._known, self._turn, self._has_failed = device, known, threading.Lock(), False
        states = device.upload(known.arena.hidden[: known.slots])
        self._owners = {KNOWN_ARENA: Attached(shape, known.arena, states, keeps=False)}
        self._held.attach(KNOWN_ARENA, known.arena)
        self._busy_s = self._done_at = 0.0

    def attach(self, number: int, arena: Arena) -> None:
        """It takes the memory for all its slots' states at once, so that no batch can lack any."""
        states = torch.empty(arena.hidden.shape, dtype=torch.float32, device=self._device.name)
        self._owners[number] = Attached(self._shape, arena, states)
        self._held.attach(number, arena)

    def detach(self, number: int) -> None:
        del self._owners[number]
        self._held.detach(number)

    def busy_s(self) -> float:
        return self._busy_s

    def run(self, orders: bytes) -> None:
        by_stage = defaultdict[int, list[Order]](list)
        for order in each_order(orders):
            if not 0 <= order.position <= self._shape.context - order.rows:
                raise BadInput("an order's rows must fit the model's context")
            by_stage[order.stage].append(order)
        if not by_stage.keys() <= set(self._known.stages):
            raise BadInput("an order needs a stage of the model")
        for stage, some in by_stage.items():
            for pieces in self._batches(some):
                self._run_batch(stage, pieces, 1)

    def check_known_answers(self, sizes: Sequence[int] = BATCH_SIZES) -> None:
        """Every stage, and every size of batch. It leaves all kernels compiled."""
        for stage in self._known.stages:
            is_unlike_others = stage <= 0 or stage == self._shape.layers - 1
            for size in (KNOWN_ROWS, *(sizes if is_unlike_others else ())):
                self._run_batch(stage, [], size)

    def _batches(self, orders: list[Order]) -> Iterator[list[Piece]]:
        pieces, free_rows, free_pages = list[Piece](), self.most_rows, self.program.max_pages
        free_held = most_held = self._held.capacity - KNOWN_PAGES
        for order in orders:
            owner, pages = self._owners[order.arena], pages_seen(order)
            while order.rows:
                rows = min(order.rows, free_rows, free_pages // pages) if pages <= free_held else 0
                if not rows:
                    yield pieces
                    pieces, free_rows, free_pages = [], self.most_rows, self.program.max_pages
                    free_held = most_held
                    continue
                free_rows, free_pages, free_held = (
                    free_rows - rows,
                    free_pages - rows * pages,
                    free_held - pages,
                )
                if rows == order.rows:
                    pieces.append(Piece(owner, order))
                    break
                pieces.append(Piece(owner, order._replace(rows=rows)))
                rest = {name: getattr(order, name) + rows for name in ("slot", "position", "logits")}
                order = order._replace(rows=order.rows - rows, **rest)
        yield pieces

    def _run_batch(self, stage: int, pieces: list[Piece], known_rows: int) -> None:
        known = [self._known.next_row(stage) for _ in range(known_rows)]
        everything = [*pieces, *(Piece(self._owners[KNOWN_ARENA], order) for order, _ in known)]
        lane, rows = self._free_lanes.get(), sum(order.rows for _, order in pieces)
        try:
            size = lane.fill(stage, everything)
            with self._turn:
                if depths_at(self._shape, stage):
                    orders = [order for _, order in everything]
                    lane.list_pages(orders, self._places(orders), size)
                lane.is_idle.clear()
                began, batch = perf_counter(), (stage, size, lane.number)
                wait = self._device.start((self.program, batch), partial(self.program.step, *batch))
            wait()
            began, self._done_at = max(began, self._done_at), perf_counter()
            self._busy_s += (self._done_at - began) * rows / (rows + FIXED_ROWS)
            if any(lane.result(stage, row) != right for row, (_, right) in enumerate(known, rows)):
                self._has_failed = True
            if self._has_failed:
                raise WrongArithmetic("the GPU trunk got a known row wrong")
            lane.deliver(stage, pieces)
        finally:
            lane.is_idle.set()
            self._free_lanes.put(lane)

    def _places(self, orders: list[Order]) -> NDArray[np.intp]:
        places, uploads = self._held.find(orders)
        for number, page, place in uploads:
            for lane in self._lanes:  # One may have KV for this page, from a copy that was dropped.
                lane.is_idle.wait()
            self.pages.upload(self._owners[number].stretches[page], place)
        return places


def on_gpu(model: Model, threads: int, cache_bytes: int) -> GpuBackend:
    """The threads compute the known rows. A missing GPU is noticed before any weight is read."""
    device, trunk = open_device(), Trunk(model, threads)
    backend = GpuBackend(device, trunk, KnownRows(trunk), cache_bytes)
    backend.check_known_answers()
    return backend
