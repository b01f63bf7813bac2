"""An engine's rows.

A row's experts are its picks, and a bit mask names some of them. Until a pick has its sum, something is
responsible for it: a place in a queue, or a call that has not been passed on. The same goes for its proof.
"""

from typing import Protocol

from shoal.dispatch.engines.layer import ServedLayer
from shoal.dispatch.engines.outbox import Outbox
from shoal.dispatch.strain import Transit
from shoal.wire.row_messages import Mixed, Priority, Rows, Verdict


class EngineClient:
    """An engine, for as long as its link lasts."""

    def __init__(self, outbox: Outbox) -> None:
        self.outbox, self.transit = outbox, Transit()
        self.jobs: dict[int, Job] = {}  # Those that it still wants.


class Patience(Protocol):
    """How long a pool's messages may wait for company."""

    hold_s: float
    linger_s: float


class Job:
    __slots__ = (
        "answered",
        "arrived_at",
        "client",
        "hidden",
        "id",
        "is_reply",
        "may_run_ahead",
        "pool_key",
        "rows",
        "stuck",
        "timing",
        "unproved_rows",
        "unsummed_rows",
    )

    def __init__(
        self,
        client: EngineClient,
        request: Rows,
        layer: ServedLayer,
        timing: Patience,
        order: float,
        now: float,
    ) -> None:
        self.client, self.id, self.pool_key = client, request.job, (request.cell, request.version)
        self.is_reply, self.may_run_ahead = request.priority is Priority.REPLY, request.may_run_ahead
        self.arrived_at, self.hidden, self.timing = now, layer.hidden, timing
        data, size = request.rows, layer.row_bytes
        self.rows = [JobRow(self, data[at : at + size], layer, order) for at in range(0, len(data), size)]
        self.unsummed_rows = self.unproved_rows = len(self.rows)
        self.answered = False
        self.stuck = False  # The engine has been told so.
        if self.is_reply:
            client.outbox.owe_reply()

    def lacking_slices(self) -> set[int]:
        return {
            slice_at
            for row in self.rows
            for at, slice_at in enumerate(row.slices)
            if (row.unsummed | row.unproved) >> at & 1
        }

    def answer(self, checked: bool, totals: bytes, now: float) -> None:
        self.answered = True
        if self.is_reply:
            self.client.outbox.send_reply(Mixed(self.id, checked, totals), self.timing.hold_s, now)
        else:
            self.client.outbox.send(Mixed(self.id, checked, totals))

    def confirm(self, now: float) -> None:
        self.client.outbox.send_by(Verdict(self.id, True), now + self.timing.linger_s)

    def close(self) -> None:
        if self.is_reply and not self.answered:
            self.client.outbox.forget_reply()
        for row in self.rows:
            row.job, row.unsummed = None, 0
        self.rows = []
        del self.client.jobs[self.id]


class JobRow:
    __slots__ = (
        "data",
        "job",
        "order",
        "parts",
        "sent",
        "slices",
        "terms",
        "unasked",
        "unproved",
        "unsummed",
    )

    def __init__(self, job: Job | None, data: bytes, layer: ServedLayer, order: float) -> None:
        self.job = job  # None once no engine waits for it. Its proofs then only serve to credit its sums.
        self.data, self.order = data, order
        slice_of = layer.slice_of
        self.slices = [slice_of[expert] for expert in layer.read_experts(data)]
        self.unsummed = self.unproved = layer.all_picks
        self.parts: dict[int, tuple[bytes, int]] = {}  # By disjoint masks: a packed sum and its fingerprint.
        self.sent = False
        self.unasked = layer.all_picks  # Their proofs have never been queued.
        self.terms = [0] * layer.top_k  # By pick: what its proof adds to a right sum's fingerprint.

    def add_sum(self, picks: int, part: tuple[bytes, int]) -> bool:
        """Whether the sum is of use. It may replace parts that it contains, but a sum can't be split."""
        if not picks & self.unsummed:
            return False
        if picks & ~self.unsummed:
            if any(mask & picks and mask & ~picks for mask in self.parts):
                return False
            self.parts = {mask: kept for mask, kept in self.parts.items() if not mask & picks}
        self.parts[picks] = part
        self.unsummed &= ~picks
        return True

    def picks_in(self, slices: frozenset[int]) -> int:
        return sum(1 << at for at, slice_at in enumerate(self.slices) if slice_at in slices)


Item = tuple[JobRow, int]  # A row, and a mask of its picks. An item that asks for a proof has one pick.


def order_of(item: Item) -> float:
    return item[0].order
