"""Work that waits at the dispatcher, and not at a device, so that it goes to whoever is free first."""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable

from shoal.dispatch.engines.jobs import Item, JobRow, order_of
from shoal.dispatch.planning import kernels
from shoal.dispatch.planning.calls import Calls, Purpose
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import PROOFS

STANDING_WAITS = 3.0  # A queue that has stood for so many times a wait counts as that wait.


class SumQueue:
    """Rows that lack sums, in order."""

    def __init__(self, pool: Pool, rules: Rules) -> None:
        self.items: list[Item] = []
        self.is_blocked = False  # Some found no holder when it was last served.
        self._pool, self._rules = pool, rules
        self._stranded: list[Item] = []  # They need a slice that nobody serves, and must not block others.

    def add(self, item: Item) -> None:
        if self.items and self.items[-1][0].order > item[0].order:
            insort(self.items, item, key=order_of)
        else:
            self.items.append(item)

    def serve(self, place: Callable[[JobRow, int, float], bool], most: int, now: float) -> int:
        """Returns how many items have left the queue, which is at most `most`."""
        unserved, taken = self._pool.unserved, 0
        passed_over: list[Item] = []
        for item in self.items:
            if taken - len(passed_over) >= most or len(passed_over) >= self._rules.most_passed_over:
                break
            taken += 1
            row, picks = item[0], item[1] & item[0].unsummed
            if not picks or place(row, picks, now):
                continue
            if unserved and row.picks_in(unserved) & picks:
                self._stranded.append(item)
            else:
                passed_over.append(item)
        self.items[:taken] = passed_over
        self.is_blocked = bool(passed_over)
        return taken - len(passed_over)

    def recall_stranded(self) -> None:
        if self._stranded:
            waiting = (item for item in self.items + self._stranded if item[1] & item[0].unsummed)
            self.items, self._stranded = sorted(waiting, key=order_of), []


class ProofQueues:
    """A queue for each slice. Small devices take from them first, which leaves the large ones for sums."""

    def __init__(self, pool: Pool, calls: Calls, rules: Rules) -> None:
        self.queues: list[list[Item]] = [[] for _ in pool.layer.slices]
        self._pool, self._calls, self._rules = pool, calls, rules
        self._orders = [bytearray() for _ in self.queues]
        self._since: dict[int, float] = {}  # For each that has work: when it was last served, or empty.
        self._emptied_at: dict[int, float] = {}
        self._hedged = [0] * len(self.queues)  # How many at its front have been asked for before.
        self._last_sizes = [0] * len(self.queues)  # Looking for a holder is dear, so it waits for as many.

    def add(self, row: JobRow, picks: int) -> None:
        if picks := picks & row.unasked:
            row.unasked ^= picks
            kernels.enqueue(self.queues, self._orders, row, row.slices, picks, row.order)

    def add_again(self, row: JobRow, pick: int) -> None:
        kernels.enqueue(self.queues, self._orders, row, row.slices, pick, row.order)
        self._hedged[row.slices[pick.bit_length() - 1]] += 1

    def postpone(self, row: JobRow, order: float) -> None:
        moved = 0
        for slice_at, pick in zip(row.slices, self._pool.layer.each_pick, strict=True):
            queue, orders = self.queues[slice_at], self._orders[slice_at]
            with memoryview(orders).cast("d") as rising:
                peers = range(bisect_left(rising, row.order), bisect_right(rising, row.order))
            if (at := next((at for at in peers if queue[at] == (row, pick)), None)) is not None:
                del queue[at], orders[at * kernels.ORDER.size : (at + 1) * kernels.ORDER.size]
                moved |= pick
        row.order = order
        kernels.enqueue(self.queues, self._orders, row, row.slices, moved, order)

    def take(self, slice_at: int, count: int) -> list[Item]:
        queue = self.queues[slice_at]
        items = queue[:count]
        del queue[:count], self._orders[slice_at][: count * kernels.ORDER.size]
        return items

    def wait_s(self, slice_at: int, now: float) -> float:
        """How long a slice's queue is, at its share of the pool, or how long it has gone unserved."""
        queued_s = len(self.queues[slice_at]) / self._pool.slice_pieces_per_s[slice_at]
        unserved_s = now - self._since.setdefault(slice_at, now)
        return queued_s if queued_s > unserved_s else unserved_s

    def serve(self, rows_wait: bool, now: float) -> None:
        """Large devices leave a standing queue to the small only while they have rows to sum.

        Otherwise a long prompt's proofs would stay at its back, with devices idle.
        """
        longest = [(-self.wait_s(at, now), at) for at, queue in enumerate(self.queues) if queue]
        heapq.heapify(longest)
        while longest:
            negated_wait_s, slice_at = heapq.heappop(longest)
            standing_s = now - self._emptied_at.setdefault(slice_at, now)
            waited_s = -negated_wait_s if rows_wait else max(-negated_wait_s, standing_s / STANDING_WAITS)
            if not self._send_batch(slice_at, waited_s, now):
                continue
            if self.queues[slice_at]:
                heapq.heappush(longest, (-self.wait_s(slice_at, now), slice_at))
            else:
                del self._since[slice_at], self._emptied_at[slice_at]

    def forget_unwanted(self, slice_at: int) -> None:
        """Their sums' devices can still claim credit, with proofs of their own."""
        for row, pick in self.take(slice_at, len(self.queues[slice_at])):
            if row.job:
                kernels.enqueue(self.queues, self._orders, row, row.slices, pick, row.order)
        if not self.queues[slice_at]:
            self._since.pop(slice_at, None)
            self._emptied_at.pop(slice_at, None)

    def _send_batch(self, slice_at: int, waited_s: float, now: float) -> bool:
        pool, queued, hedged = self._pool, len(self.queues[slice_at]), self._hedged[slice_at]
        # A hedge has waited once for its batch to fill, and does not wait again.
        may_linger = not hedged and now - self._since[slice_at] < pool.linger_s
        if may_linger and queued < self._last_sizes[slice_at]:
            return False
        holder = pool.free_prover(slice_at, waited_s, now)
        if holder is None:
            return False
        size = self._last_sizes[slice_at] = pool.proofs_a_batch(holder.device.pace, now)
        if may_linger and queued < size:
            return False
        items = self.take(slice_at, size)
        if hedged:
            self._hedged[slice_at] = max(hedged - size, 0)
            items = [(row, pick) for row, pick in items if row.unproved & pick]
        if items:
            self._since[slice_at] = now
            self._calls.send(holder, PROOFS, items, Purpose.BATCH, now, 2 * hedged > len(items))
        return True
