"""The host's side of a batch: from arenas into pinned arrays, and back. Each batch in flight has a lane."""

import threading
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.arena import DRAFT_HEAD, FOLLOW_ITSELF, FOLLOW_MODEL, HEAD, Arena, Order
from shoal.model.trunk.gpu.held_pages import SPARE_PLACE, pages_seen
from shoal.model.trunk.gpu.program import Program, depths_at, filled_up
from shoal.model.trunk.kv_cache import PAGE_TOKENS, page_type
from shoal.model.trunk.spec import routed_type
from shoal.model.trunk.weights import PANEL


class Attached:
    """An arena, and its slots' states on the GPU. Unless it `keeps` new ones, they are only read."""

    def __init__(self, shape: Architecture, arena: Arena, states: Tensor, keeps: bool = True) -> None:
        self.arena, self.states, self.address, self.keeps = arena, states, states.data_ptr(), keeps
        self.stretches: NDArray[Any] = np.ndarray(len(arena.pages), page_type(shape), arena.pages)[:, :, 0]
        self.keys, self.scales = self.stretches["keys"], self.stretches["scales"]


class Piece(NamedTuple):
    """An order, or as much of it as fits a batch."""

    owner: Attached
    order: Order


class Lane:
    def __init__(self, number: int, program: Program, shape: Architecture, embedding: Floats) -> None:
        self.number, self.is_idle = number, threading.Event()  # While the arenas have all its results.
        self._program, self._shape, self._embedding = program, shape, embedding
        self._routed_type = routed_type(shape)
        self.is_idle.set()

    def fill(self, stage: int, pieces: Sequence[Piece]) -> int:
        """Returns the batch's size."""
        program, lane, state_bytes = self._program, self.number, 4 * self._shape.hidden
        hidden, embedded = program.hidden.host[lane], program.embedded.host[lane]
        expert_output, spare = program.expert_output.host[lane].view(np.uint8), program.spare.data_ptr()
        positions, sources, targets = list[int](), list[int](), list[int]()
        for owner, order in pieces:
            arena, slots = owner.arena, slice(order.slot, order.slot + order.rows)
            rows = slice(len(positions), len(positions) + order.rows)
            if stage:
                expert_output[rows] = arena.expert_output[slots]
            if stage in (0, FOLLOW_MODEL, FOLLOW_ITSELF):
                (embedded if stage else hidden)[rows] = self._embedding[arena.tokens[slots]]
            if stage in (DRAFT_HEAD, FOLLOW_ITSELF):
                hidden[rows] = arena.hidden[slots]
            first = owner.address + order.slot * state_bytes
            sources += (addresses := range(first, first + order.rows * state_bytes, state_bytes))
            targets += addresses if owner.keeps and stage >= 0 else [spare] * order.rows
            positions += range(order.position, order.position + order.rows)
        count, size = len(positions), filled_up(len(positions))
        program.count.host[lane][0], more = count, size - count
        program.positions.host[lane][:size] = positions + [0] * more
        program.sources.host[lane][:size] = sources + [spare] * more
        program.targets.host[lane][:size] = targets + [spare] * more
        return size

    def list_pages(self, orders: Sequence[Order], places: NDArray[np.intp], size: int) -> None:
        """`places` has those of each order's pages, joined. The table has each row's, up to its own."""
        rows, seen = [order.rows for order in orders], np.array([pages_seen(order) for order in orders])
        counts = self._program.positions.host[self.number][: sum(rows)] // PAGE_TOKENS + 1
        starts, table = self._program.starts.host[self.number], self._program.table.host[self.number]
        firsts, total = counts.cumsum() - counts, counts.sum()
        shifts = (seen.cumsum() - seen).repeat(rows) - firsts
        table[:total], table[total] = places[shifts.repeat(counts) + np.arange(total)], SPARE_PLACE
        starts[: len(firsts)], starts[len(firsts) : size] = firsts, total

    def result(self, stage: int, row: int) -> bytes:
        """All that came back for one row."""
        program, lane = self._program, self.number
        if stage in (HEAD, DRAFT_HEAD):
            return bytes(program.logits.host[lane][row])
        rows = slice(row, row + 1)
        entries = [part for entry in self._entries(stage, rows) for part in entry[1:]]
        parts = self._routed(rows), program.checksums.host[lane][rows], *entries
        return b"".join(part.tobytes() for part in parts)

    def deliver(self, stage: int, pieces: Sequence[Piece]) -> None:
        program, lane, row = self._program, self.number, 0
        if stage in (HEAD, DRAFT_HEAD):
            for owner, order in pieces:
                logits, row = program.logits.host[lane][row : row + order.rows], row + order.rows
                owner.arena.logits[order.logits : order.logits + order.rows] = logits
            return
        rows = slice(sum(order.rows for _, order in pieces))
        routed, entries = self._routed(rows), self._entries(stage, rows)
        for owner, order in pieces:
            arena, end = owner.arena, order.slot + order.rows
            arena.routed[order.slot : end] = routed[row : row + order.rows]
            for position in range(order.position, order.position + order.rows):
                page, at = arena.tables.item(order.first, position // PAGE_TOKENS), position % PAGE_TOKENS
                for depth, pairs, scales in entries:
                    owner.keys[page, depth, at // PANEL, :, at % PANEL] = pairs[row]
                    owner.scales[page, depth, :, at] = scales[row]
                row += 1
            if stage < 0:
                arena.hidden[end - 1] = program.hidden.host[lane][row - 1]

    def _entries(self, stage: int, rows: slice) -> list[tuple[int, NDArray[np.int16], Floats]]:
        return [
            (
                depth,
                np.hstack([part.values.host[self.number][rows] for part in parts]).view("<i2"),
                np.column_stack([part.scales.host[self.number][rows] for part in parts]),
            )
            for depth, parts in zip(depths_at(self._shape, stage), self._program.entries, strict=False)
        ]

    def _routed(self, rows: slice) -> NDArray[np.uint8]:
        program = self._program
        values, scales, picks, gates = (
            part.host[self.number][rows] for part in (*program.routed, program.picks, program.gates)
        )
        routed = np.empty(len(values), self._routed_type)
        routed["values"], routed["scale"], routed["count"] = values, scales, self._shape.top_k
        routed["picks"]["expert"], routed["picks"]["gate"] = picks, gates
        return routed.view(np.uint8).reshape(len(routed), self._routed_type.itemsize)
