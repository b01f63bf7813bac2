"""The emulated card, as a backend. It runs one batch at a time, and has the next one waiting."""

import threading
from time import monotonic, sleep, thread_time

import numpy as np
from numpy.typing import NDArray

from shoal.lab import _kernels
from shoal.lab.card.figures import BATCHES, CHARGED, COUNTERS, CPU, LATE, UPLOADS
from shoal.lab.card.hashed import HashedTrunk
from shoal.lab.card.times import Times
from shoal.lab.scenario import Card
from shoal.model.trunk.arena import FIELDS, STAGE, Arena, each_order
from shoal.model.trunk.gpu.held_pages import HeldPages
from shoal.model.trunk.gpu.shapes import MAX_ROWS, pages_that_fit

UNCHECKED = 1  # As in native/card.c.


class EmulatedCard:
    most_rows = MAX_ROWS

    def __init__(self, trunk: HashedTrunk, card: Card) -> None:
        shape = trunk.shape
        self.most_pages: int | None = pages_that_fit(shape, round(card.cache_gb * 1e9))
        self.totals = dict.fromkeys(COUNTERS, 0.0)
        sizes = shape.layers, shape.dense_layers, shape.hidden, shape.top_k, shape.vocab, trunk.key_width
        tables = trunk.values, trunk.picks.view(np.uint8), trunk.logits, trunk.bias
        self._trunk = *sizes, trunk.easy_below, trunk.scale, *(table.data for table in tables)
        self._times, self._held = Times(shape, card), HeldPages(self.most_pages)
        self._views: dict[int, tuple[memoryview, ...]] = {}
        self._depth, self._copies = shape.cached_layers, dict[int, NDArray[np.uint8]]()
        self._lock, self._free_at, self._busy_s = threading.Lock(), 0.0, 0.0

    def attach(self, number: int, arena: Arena) -> None:
        rows = arena.tokens, arena.tables, arena.hidden, arena.expert_output, arena.routed
        copies = self._copies[number] = np.zeros((len(arena.pages), self._depth), np.uint8)
        parts = *rows, arena.pages, arena.logits, np.zeros((len(arena.tokens), 2), np.uint64), copies
        self._views[number] = tuple(part.data for part in parts)
        self._held.attach(number, arena)

    def detach(self, number: int) -> None:
        del self._views[number], self._copies[number]
        self._held.detach(number)

    def busy_s(self) -> float:
        return self._busy_s

    def run(self, orders: bytes) -> None:
        """It moves the bytes while the charged time passes. What that overruns is counted."""
        came_at, cpu_s = monotonic(), thread_time()
        with self._lock:
            uploads = 0 if all(memoryview(orders).cast("i")[STAGE::FIELDS]) else self._upload(orders)
            charge = self._times.charge(orders, uploads)
            due = self._free_at = max(self._free_at, came_at) + charge.whole_s
            self._busy_s += charge.rows_s
        _kernels.run_card(self._trunk, self._views, orders)
        cpu_s, late_s = thread_time() - cpu_s, monotonic() - due
        if late_s < 0:
            sleep(-late_s)
        grown = {BATCHES: 1, CHARGED: charge.whole_s, CPU: cpu_s, LATE: max(late_s, 0), UPLOADS: uploads}
        with self._lock:
            for name, more in grown.items():
                self.totals[name] += more

    def _upload(self, orders: bytes) -> int:
        """A pass's pages are looked for once, at its start."""
        firsts = (order for order in each_order(orders) if not order.stage)
        last_rows = [order._replace(position=order.position + order.rows - 1) for order in firsts]
        uploads = self._held.find(np.array(last_rows)).uploads
        for upload in uploads:
            self._copies[upload.arena][upload.page] = UNCHECKED
        return len(uploads)
