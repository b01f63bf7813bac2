"""The proofs of rows whose sums went ahead. They are gathered by slice, and go out in large calls.

These queues see every piece of every reply, so they hold no object for a piece, only bytes.
"""

from collections.abc import Callable, Iterator

from shoal.dispatch import lanes
from shoal.dispatch.jobs import Batch, Call, Job, Pledge, Row
from shoal.dispatch.pool import Holding, Pool
from shoal.model.experts.work import COUNT, PICK

CALL_S = 0.4  # A call is sized to be answered in this long.
LINGER_S = 0.03
ATTEMPTS_FOR_CREDIT = 3  # Once no engine waits for them, proofs only serve to credit the sums.
ONE_PICK = COUNT.pack(1)

SendBatch = Callable[[Holding, Batch, int, float], None]  # Attempt, now.


class Proofs:
    def __init__(self, pool: Pool, send: SendBatch) -> None:
        self._pool, self._send = pool, send
        self._pledges: list[list[Pledge]] = [[] for _ in pool.lanes]
        self._rows = [bytearray() for _ in pool.lanes]  # For each pledge, a row with the one pick.
        self._row_bytes = pool.layer.picks_at + PICK.size
        self._unplaced: list[tuple[Batch, Call]] = []

    def ask(self, row: Row, now: float) -> Pledge:
        layer, data = self._pool.layer, row.data
        pledge, head, start = (
            Pledge(row.job, layer.top_k, now),
            data[: layer.input_bytes] + ONE_PICK,
            layer.picks_at,
        )
        pledges, rows, slice_of, pick_bytes = self._pledges, self._rows, layer.slice_of, PICK.size
        for expert in row.experts:
            slice_at = slice_of[expert]
            pledges[slice_at].append(pledge)
            rows[slice_at] += head + data[start : start + pick_bytes]
            start += pick_bytes
        return pledge

    def ask_again(self, batch: Batch, after: Call, now: float) -> None:
        """The batch's call is overdue or has failed. It goes at once, wherever it finishes first."""
        if batch.proved or (after.attempt >= ATTEMPTS_FOR_CREDIT and not _is_wanted(batch)):
            return
        candidates = self._pool.whole, self._pool.lanes[batch.slice_at]
        for spare in (True, False):
            choices = [
                lanes.earliest(lane, 0, len(batch.pledges), now, after.owed_by, spare) for lane in candidates
            ]
            if holding := min(choices, key=lambda choice: choice[1])[0]:
                self._send(holding, batch, after.attempt + 1, now)
                return
        if _is_wanted(batch):
            self._unplaced.append((batch, after))

    def serve(self, now: float) -> float | None:
        """Sends what free holders can take. Returns how long the oldest proof left has waited, if any."""
        unplaced, self._unplaced = self._unplaced, []
        for batch, after in unplaced:
            self.ask_again(batch, after, now)
        oldest_at = now if self._unplaced else None
        for slice_at, pledges in enumerate(self._pledges):
            while pledges and now - pledges[0].asked_at >= LINGER_S and self._offer(slice_at, now):
                pass
            if pledges and (oldest_at is None or pledges[0].asked_at < oldest_at):
                oldest_at = pledges[0].asked_at
        return None if oldest_at is None else now - oldest_at

    def stuck(self, since: float) -> Iterator[tuple[Job, int]]:
        """Jobs that have waited since then for a slice with no holder. Forgets the unwanted ones."""
        for batch, after in self._unplaced:
            if not self._pool.has_live_holder(batch.slice_at, after.owed_by):
                yield from (
                    (pledge.job, batch.slice_at) for pledge in batch.pledges if pledge.asked_at < since
                )
        for slice_at, pledges in enumerate(self._pledges):
            if pledges and pledges[0].asked_at < since and not self._pool.has_live_holder(slice_at):
                self._take(slice_at, next((at for at, p in enumerate(pledges) if p.job.wanted), len(pledges)))
                yield from ((pledge.job, slice_at) for pledge in pledges)

    def _offer(self, slice_at: int, now: float) -> bool:
        pool, waited_s = self._pool, now - self._pledges[slice_at][0].asked_at
        for lane in (pool.lanes[slice_at], pool.whole):
            if holding := lanes.free(lane, CALL_S, waited_s, now):
                count = int(lanes.busy_s(holding, CALL_S) / holding.pace.piece_s)
                self._send(holding, self._take(slice_at, min(max(count, 1), pool.layer.max_pieces)), 1, now)
                return True
        return False

    def _take(self, slice_at: int, count: int) -> Batch:
        pledges, rows, size_bytes = self._pledges[slice_at], self._rows[slice_at], count * self._row_bytes
        batch = Batch(slice_at, pledges[:count], bytes(rows[:size_bytes]))
        del pledges[:count], rows[:size_bytes]
        return batch


def _is_wanted(batch: Batch) -> bool:
    return any(pledge.job.wanted for pledge in batch.pledges)
