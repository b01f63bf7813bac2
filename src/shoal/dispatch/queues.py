"""Work that waits at the dispatcher, and not at a device, so that it goes to whoever is free first."""

import heapq
from bisect import bisect_left, insort
from collections.abc import Callable

from shoal.dispatch.calls import Calls, Purpose
from shoal.dispatch.jobs import Item, Row, order_of
from shoal.dispatch.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import PROOFS


class SumQueue:
    """Rows that lack sums, in order."""

    def __init__(self, pool: Pool, rules: Rules) -> None:
        self.items: list[Item] = []
        self._pool, self._rules = pool, rules
        self._stranded: list[Item] = []  # They need a slice that nobody serves, and must not block others.

    def add(self, item: Item) -> None:
        insort(self.items, item, key=order_of)

    def serve(self, place: Callable[[Row, int, float], bool], now: float) -> None:
        unserved, passed_over, taken = self._pool.unserved, [], 0
        for item in self.items:
            taken += 1
            row, picks = item[0], item[1] & item[0].unsummed
            if not picks or place(row, picks, now):
                continue
            if unserved and row.picks_in(unserved) & picks:
                self._stranded.append(item)
            else:
                passed_over.append(item)
                if len(passed_over) >= self._rules.most_passed_over:
                    break
        self.items[:taken] = passed_over

    def recall_stranded(self) -> None:
        if self._stranded:
            waiting = (item for item in self.items + self._stranded if item[1] & item[0].unsummed)
            self.items, self._stranded = sorted(waiting, key=order_of), []


class ProofQueues:
    """A queue for each slice. Small devices take from them first, which leaves the large ones for sums."""

    def __init__(self, pool: Pool, calls: Calls, rules: Rules) -> None:
        self.queues: list[list[Item]] = [[] for _ in pool.layer.slices]
        self._pool, self._calls, self._rules = pool, calls, rules
        self._since = [0.0] * len(self.queues)  # When each was last served, or last empty.
        self._hedged: set[Item] = set()

    def add_row(self, row: Row, now: float) -> None:
        row.proofs_asked = True
        queues, order = self.queues, row.order
        for slice_at, pick in zip(row.slices, self._pool.layer.each_pick, strict=True):
            queue = queues[slice_at]
            if not queue:
                self._since[slice_at] = now
                queue.append((row, pick))
            elif queue[-1][0].order <= order:
                queue.append((row, pick))
            else:
                insort(queue, (row, pick), key=order_of)

    def add_again(self, item: Item, now: float) -> None:
        """It has already waited for a batch to fill, and does not wait for another."""
        slice_at = item[0].slices[item[1].bit_length() - 1]
        queue = self.queues[slice_at]
        since = self._since[slice_at] if queue else now
        self._since[slice_at] = min(since, now - self._rules.linger_units * self._pool.unit_s)
        insort(queue, item, key=order_of)
        self._hedged.add(item)

    def postpone(self, row: Row, order: float) -> None:
        moved = []
        for slice_at, pick in zip(row.slices, self._pool.layer.each_pick, strict=True):
            queue = self.queues[slice_at]
            at = bisect_left(queue, row.order, key=order_of)
            while at < len(queue) and queue[at][0].order == row.order and queue[at] != (row, pick):
                at += 1
            if queue[at : at + 1] == [(row, pick)]:
                moved.append((queue, queue.pop(at)))
        row.order = order
        for queue, item in moved:
            insort(queue, item, key=order_of)

    def wait_s(self, slice_at: int, now: float) -> float:
        """How long a slice's queue is, at its share of the pool, or how long it has gone unserved."""
        queued_s = len(self.queues[slice_at]) / self._pool.slice_pieces_per_s[slice_at]
        unserved_s = now - self._since[slice_at]
        return queued_s if queued_s > unserved_s else unserved_s

    def serve(self, now: float) -> None:
        longest = [(-self.wait_s(at, now), at) for at, queue in enumerate(self.queues) if queue]
        heapq.heapify(longest)
        while longest:
            negated_wait_s, slice_at = heapq.heappop(longest)
            if self._send_batch(slice_at, -negated_wait_s, now) and self.queues[slice_at]:
                heapq.heappush(longest, (-self.wait_s(slice_at, now), slice_at))

    def forget_unwanted(self, slice_at: int) -> None:
        """Their sums' devices can still claim credit, with proofs of their own."""
        self._hedged.difference_update(self.queues[slice_at])
        self.queues[slice_at] = [item for item in self.queues[slice_at] if item[0].job]

    def _send_batch(self, slice_at: int, waited_s: float, now: float) -> bool:
        pool, queue = self._pool, self.queues[slice_at]
        holder = pool.free_prover(slice_at, waited_s, now)
        if holder is None:
            return False
        pace = holder.device.pace
        fitting = round(pace.batch_s(now) / max(pace.proof_s, pace.expert_s))
        size = min(fitting or 1, pool.layer.max_pieces)
        if len(queue) < size and now - self._since[slice_at] < self._rules.linger_units * pool.unit_s:
            return False
        taken = queue[:size]
        del queue[:size]
        hedges = self._hedged.intersection(taken) if self._hedged else ()
        self._hedged.difference_update(hedges)
        if items := [item for item in taken if item[1] not in item[0].terms]:
            self._since[slice_at] = now
            self._calls.send(holder, PROOFS, items, Purpose.BATCH, now, 2 * len(hedges) > len(items))
        return True
