"""Work that can wait a little: prompts, and the proofs of sums. It goes out in large calls.

It waits here and not at the devices, so a reply never queues behind much of it, and each
piece goes to whichever holder is free first.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator

from shoal.dispatch import lanes
from shoal.dispatch.jobs import Item, Row, by_slice
from shoal.dispatch.pool import Holding, Pool
from shoal.model.work import BOTH, PROOFS

Send = Callable[[Holding, int, list[Item], int, float], None]  # Wants, items, attempt, now.
Waiting = deque[tuple[float, Item]]  # Since when.

# A call may be sent this long before its device is free, so that the device never idles.
OVERLAP_S = 0.01
# Rows wait this share of a call for a holder of the whole layer: split, they take many more frames.
WHOLE_WAIT = 0.4


class Backlog:
    """One kind of work. A call is sized to be answered within `call_s`, where its holder can."""

    def __init__(self, pool: Pool, send: Send, wants: int, call_s: float, linger_s: float = 0.0) -> None:
        self._pool, self._send, self._wants = pool, send, wants
        self._call_s, self._linger_s = call_s, linger_s
        self._rows: Waiting = deque()  # Not yet split by slice.
        self.by_slice: list[Waiting] = [deque() for _ in pool.lanes]

    def add(self, items: list[Item], now: float) -> None:
        self._rows.extend((now, item) for item in items)

    def add_picks(self, row: Row, now: float) -> None:
        queues, layer = self.by_slice, self._pool.layer
        for pick, expert in zip(layer.pick_starts, row.experts, strict=True):
            queues[layer.slice_of[expert]].append((now, (row, pick)))

    def waited_s(self, now: float) -> float:
        """Of the work that has holders."""
        since = self._rows[0][0] if self._rows else now
        for slice_at, queue in enumerate(self.by_slice):
            if queue and queue[0][0] < since and self._pool.has_live_holder(slice_at):
                since = queue[0][0]
        return now - since

    def serve(self, now: float) -> bool:
        """Sends what free holders can take. Returns whether any work is left."""
        if self._rows:
            self._serve_rows(now)
        if not any(self.by_slice):
            return bool(self._rows)
        for queue, lane in zip(self.by_slice, self._pool.lanes, strict=True):
            while queue and now - queue[0][0] >= self._linger_s:
                if not self._offer(queue, lane, now) and not self._offer(queue, self._pool.whole, now):
                    break
        return bool(self._rows) or any(self.by_slice)

    def _serve_rows(self, now: float) -> None:
        """A holder of the whole layer returns one sum a row, so it does a row for the fewest bytes."""
        pool = self._pool
        while self._rows and self._offer(self._rows, pool.whole, now):
            pass
        split_by = now
        if any(holding.device.benched_at is None for holding in pool.whole):
            split_by = now - self._call_s * WHOLE_WAIT if all(pool.lanes) else -math.inf
        while self._rows and self._rows[0][0] <= split_by:
            since, item = self._rows.popleft()
            for slice_at, items in by_slice([item], pool.layer).items():
                self.by_slice[slice_at].append((since, items[0]))

    def _offer(self, queue: Waiting, lane: list[Holding], now: float) -> bool:
        holding = lanes.idle(lane, now + OVERLAP_S)
        if holding is None:
            return False
        pace = holding.pace
        row_s = pace.row_s if self._wants == BOTH else 0.0
        # A far holder is worth using once the wait for a near one has been as long.
        excess_s = pace.rtt_s - max(self._call_s, 2 * lane[0].pace.rtt_s)
        if excess_s > now - queue[0][0]:
            return False
        items = self._take(queue, max(self._call_s - pace.rtt_s, self._call_s / 3), row_s, pace.piece_s)
        if items:
            self._send(holding, self._wants, items, 1, now)
        return True

    def _take(self, queue: Waiting, busy_s: float, row_s: float, piece_s: float) -> list[Item]:
        most = self._pool.layer.max_pieces
        if self._wants == PROOFS:
            count = min(len(queue), most, max(1, int(busy_s / piece_s)))
            return [queue.popleft()[1] for _ in range(count)]
        items: list[Item] = []
        while queue:
            row, picks = item = queue[0][1]
            if picks & row.unsummed:
                most -= picks.bit_count()
                busy_s -= row_s + picks.bit_count() * piece_s
                if items and (busy_s < 0 or most < 0):
                    break
                items.append(item)
            queue.popleft()
        return items

    def stuck(self, since: float) -> Iterator[tuple[Row, int]]:
        """Rows that have waited since then for a slice with no holder. Forgets the unwanted ones."""
        for slice_at, queue in enumerate(self.by_slice):
            if queue and queue[0][0] < since and not self._pool.has_live_holder(slice_at):
                self.by_slice[slice_at] = deque(entry for entry in queue if entry[1][0].job.wanted)
                yield from ((row, slice_at) for _, (row, _) in self.by_slice[slice_at])
