"""The host's side of a batch: from arenas into pinned arrays, and back. Each batch in flight has a lane.

A batch is a table with an order for each row, whose `rows` are those that are left of its whole order.
No step here is taken for each row.
"""

import threading
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from torch import Tensor

from shoal.model.arithmetic import Floats
from shoal.model.format import Architecture
from shoal.model.trunk.arena import (
    ARENA,
    DRAFT_HEAD,
    FOLLOW_ITSELF,
    FOLLOW_MODEL,
    LOGITS,
    POSITION,
    ROWS,
    SLOT,
    Arena,
)
from shoal.model.trunk.gpu.held_pages import SPARE_PLACE, Seen
from shoal.model.trunk.gpu.parts import Numbers, Parts
from shoal.model.trunk.gpu.program import Program, depths_at, filled_up
from shoal.model.trunk.kv_cache import PAGE_TOKENS, page_type
from shoal.model.trunk.spec import routed_type
from shoal.model.trunk.weights import PANEL


class Arenas:
    """Those that are attached, with their slots' states on the GPU."""

    def __init__(self, shape: Architecture) -> None:
        self.states: dict[int, Tensor] = {}
        self.stretches: dict[int, NDArray[Any]] = {}  # By page and layer.
        self._page_type, self._parts = page_type(shape), [Parts() for _ in range(7)]
        self.tokens, self.hidden, self.expert_output, self.routed, self.logits = self._parts[:5]
        self.pages, self.addresses = self._parts[5:]  # The latter are the states'.

    def attach(self, number: int, arena: Arena, states: Tensor) -> None:
        self.states[number] = states
        self.stretches[number] = np.ndarray(len(arena.pages), self._page_type, arena.pages)[:, :, 0]
        addresses = states.data_ptr() + 4 * states.shape[1] * np.arange(len(states))
        arrays: list[NDArray[Any]] = [arena.tokens, arena.hidden, arena.expert_output, arena.routed]
        for parts, array in zip(self._parts, [*arrays, arena.logits, arena.pages, addresses], strict=True):
            parts.views[number] = array.data

    def detach(self, number: int) -> None:
        for by_number in self.states, self.stretches, *(parts.views for parts in self._parts):
            del by_number[number]


class Results(NamedTuple):
    """Of a stage that is no head."""

    routed: NDArray[np.uint8]
    entries: list[tuple[NDArray[np.int16], Floats]]  # For each of its layers, pairs of keys and scales.


class Lane:
    def __init__(
        self, number: int, program: Program, arenas: Arenas, shape: Architecture, embedding: Floats
    ) -> None:
        self.number, self.is_idle = number, threading.Event()  # While the arenas have all its results.
        self._program, self._arenas, self._shape, self._embedding = program, arenas, shape, embedding
        self._routed = np.zeros(len(program.positions.host[number]), routed_type(shape))
        self._routed["count"], self._spare = shape.top_k, program.spare.data_ptr()
        page, at = page_type(shape), np.arange(PAGE_TOKENS)
        self._page_bytes, self._stretch_bytes = page.itemsize, page.base.itemsize
        # Where each of a page's positions begins in a stretch.
        self._keys_at = at // PANEL * (page.base["keys"].itemsize * PANEL // PAGE_TOKENS) + at % PANEL * 2
        self._scales_at = self._stretch_bytes - page.base["scales"].itemsize + at * 4
        self.is_idle.set()

    def fill(self, stage: int, rows: Numbers, kept: int) -> int:
        """Returns the batch's size. Only so many rows get new states. The others are known ones."""
        program, lane, arenas, count = self._program, self.number, self._arenas, len(rows)
        where, hidden, size = (rows[:, ARENA], rows[:, SLOT]), program.hidden.host[lane], filled_up(count)
        if stage:
            arenas.expert_output.read_into(program.expert_output.host[lane][:count], *where)
        if stage in (0, FOLLOW_MODEL, FOLLOW_ITSELF):
            embedded = program.embedded.host[lane] if stage else hidden
            embedded[:count] = self._embedding[arenas.tokens.read(np.int32, *where)]
        if stage in (DRAFT_HEAD, FOLLOW_ITSELF):
            arenas.hidden.read_into(hidden[:count], *where)
        positions, sources = program.positions.host[lane], program.sources.host[lane]
        program.count.host[lane][0], positions[:count], positions[count:size] = count, rows[:, POSITION], 0
        arenas.addresses.read_into(sources[:count], *where)
        targets, kept = program.targets.host[lane], kept if stage >= 0 else 0
        sources[count:size], targets[:kept], targets[kept:size] = self._spare, sources[:kept], self._spare
        return size

    def list_pages(self, seen: Seen, size: int) -> None:
        starts, table = self._program.starts.host[self.number], self._program.table.host[self.number]
        count, total = len(seen.starts), len(seen.places)
        table[:total], table[total] = seen.places, SPARE_PLACE
        starts[:count], starts[count:size] = seen.starts, total

    def results(self, stage: int, count: int) -> Results:
        program, lane, routed = self._program, self.number, self._routed[:count]
        routed["values"], routed["scale"], routed["picks"]["expert"], routed["picks"]["gate"] = (
            part.host[lane][:count] for part in (*program.routed, program.picks, program.gates)
        )
        entries = [
            (
                np.concatenate([part.values.host[lane][:count] for part in parts], axis=1).view("<i2"),
                np.concatenate([part.scales.host[lane][:count, None] for part in parts], axis=1),
            )
            for parts in program.entries[: len(depths_at(self._shape, stage))]
        ]
        return Results(routed.view(np.uint8).reshape(count, -1), entries)

    def result(self, results: Results | None, row: int) -> bytes:
        """All that came back for one row."""
        if not results:
            return bytes(self._program.logits.host[self.number][row])
        parts = results.routed, self._program.checksums.host[self.number], *sum(results.entries, ())
        return b"".join([part[row].tobytes() for part in parts])

    def deliver_logits(self, rows: Numbers) -> None:
        logits = self._program.logits.host[self.number][: len(rows)]
        self._arenas.logits.write(logits, rows[:, ARENA], rows[:, LOGITS])

    def deliver(self, stage: int, rows: Numbers, seen: Seen, results: Results) -> None:
        arenas, count, owners = self._arenas, len(rows), rows[:, ARENA]
        arenas.routed.write(results.routed[:count], owners, rows[:, SLOT])
        pages_at, at = seen.pages[seen.ends[:count] - 1] * self._page_bytes, rows[:, POSITION] % PAGE_TOKENS
        for depth, (pairs, scales) in zip(depths_at(self._shape, stage), results.entries, strict=True):
            stretches_at = pages_at + depth * self._stretch_bytes
            arenas.pages.spread(pairs[:count], owners, stretches_at + self._keys_at[at], 2 * PANEL)
            arenas.pages.spread(scales[:count], owners, stretches_at + self._scales_at[at], 4 * PAGE_TOKENS)
        if stage < 0:
            (lasts,) = (rows[:, ROWS] == 1).nonzero()
            arenas.hidden.write(
                self._program.hidden.host[self.number][lasts], owners[lasts], rows[lasts, SLOT]
            )
