"""Rows that can wait a little, such as a prompt's. They go out in large calls.

They wait here and not at the devices, so a reply never queues behind many of them, and each
goes to whichever holder is free first.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator

from shoal.dispatch import lanes
from shoal.dispatch.jobs import Item, Job, by_slice
from shoal.dispatch.pool import Holding, Pool
from shoal.model.experts.work import BOTH

Send = Callable[[Holding, int, list[Item], int, float], None]  # Wants, items, attempt, now.
Waiting = deque[tuple[float, Item]]  # Since when.

# Split by slice, a row takes many more frames. So rows first wait this long for a holder of the whole
# layer, are split only as fast as the slices' holders take them, and get larger calls the later they are.
WHOLE_WAIT_S = 0.06
MOST_SPLIT_ITEMS = 32
LONGEST_CALL_S = 0.4
# Rows that find holders of the whole layer free are shared among more of them, in calls this much shorter.
SHORTER_WHEN_FREE = 0.5


class Backlog:
    """The rows of one priority. A call is sized to be answered within `call_s`, where its holder can.

    Patient rows go to the farthest holders first, which no others want.
    """

    def __init__(self, pool: Pool, send: Send, call_s: float, patient: bool) -> None:
        self._pool, self._send, self._call_s, self._patient = pool, send, call_s, patient
        self._rows: Waiting = deque()  # Not yet split by slice.
        self._by_slice: list[Waiting] = [deque() for _ in pool.lanes]

    def add(self, items: list[Item], now: float) -> None:
        self._rows.extend((now, item) for item in items)

    def waited_s(self, now: float) -> float:
        """Of the work that has holders."""
        since = self._rows[0][0] if self._rows else now
        for slice_at, queue in enumerate(self._by_slice):
            if queue and queue[0][0] < since and self._pool.has_live_holder(slice_at):
                since = queue[0][0]
        return now - since

    def serve(self, now: float) -> bool:
        """Sends what free holders can take. Returns whether any work is left."""
        if self._rows:
            self._serve_rows(now)
        if not any(self._by_slice):
            return bool(self._rows)
        for queue, lane in zip(self._by_slice, self._pool.lanes, strict=True):
            while queue and (self._offer(queue, lane, now) or self._offer(queue, self._pool.whole, now)):
                pass
        return bool(self._rows) or any(self._by_slice)

    def stuck(self, since: float) -> Iterator[tuple[Job, int]]:
        """Jobs that have waited since then for a slice with no holder. Forgets the unwanted ones."""
        for slice_at, queue in enumerate(self._by_slice):
            if queue and queue[0][0] < since and not self._pool.has_live_holder(slice_at):
                self._by_slice[slice_at] = deque(entry for entry in queue if entry[1][0].job.wanted)
                yield from ((row.job, slice_at) for _, (row, _) in self._by_slice[slice_at])

    def _serve_rows(self, now: float) -> None:
        """A holder of the whole layer returns one sum a row, so it does a row for the fewest bytes."""
        pool = self._pool
        while self._rows and self._offer(self._rows, pool.whole, now):
            pass
        has_whole = any(holding.device.benched_at is None for holding in pool.whole)
        while self._rows and (not has_whole or self._may_split(now)):
            since, item = self._rows.popleft()
            for slice_at, items in by_slice([item], pool.layer).items():
                self._by_slice[slice_at].append((since, items[0]))

    def _may_split(self, now: float) -> bool:
        if self._pool.frames_are_scarce or now - self._rows[0][0] < WHOLE_WAIT_S:
            return False
        return all(self._pool.lanes) and max(map(len, self._by_slice)) < MOST_SPLIT_ITEMS

    def _offer(self, queue: Waiting, lane: list[Holding], now: float) -> bool:
        waited_s = math.inf if self._patient else now - queue[0][0]
        holding = lanes.free(lane[::-1] if self._patient else lane, self._call_s, waited_s, now)
        if holding is None:
            return False
        if lane is self._pool.whole:
            call_s = min(self._call_s * SHORTER_WHEN_FREE + waited_s, self._call_s)
        else:
            call_s = min(self._call_s + waited_s, LONGEST_CALL_S)
        if items := self._take(queue, holding, lanes.busy_s(holding, call_s)):
            self._send(holding, BOTH, items, 1, now)
        return True

    def _take(self, queue: Waiting, holding: Holding, busy_s: float) -> list[Item]:
        pace, most = holding.pace, self._pool.layer.max_pieces
        items: list[Item] = []
        while queue:
            row, picks = item = queue[0][1]
            if picks & row.unsummed:
                most -= picks.bit_count()
                busy_s -= pace.row_s + picks.bit_count() * pace.piece_s
                if items and (busy_s < 0 or most < 0):
                    break
                items.append(item)
            queue.popleft()
        return items
