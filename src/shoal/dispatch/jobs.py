"""An engine's rows, and the calls that work on them.

A row's experts are its picks, and a bit mask names some of them. Until a pick has its sum, exactly
one thing is responsible for it: a place in a queue, or a call that has not been passed on.
"""

from collections.abc import Callable

from shoal.dispatch.device import Device
from shoal.dispatch.pool import Holding, Layer
from shoal.model.experts.work import COUNT, PICK
from shoal.wire.peers import Message
from shoal.wire.row_messages import Rows


class Client:
    """An engine, for as long as its link lasts."""

    def __init__(self, send: Callable[[Message], None], send_lazily: Callable[[Message], None]) -> None:
        self.send, self.send_lazily = send, send_lazily
        self.jobs: dict[int, Job] = {}  # Those that it still wants.


class Job:
    __slots__ = (
        "client",
        "id",
        "may_run_ahead",
        "missing",
        "pool_key",
        "priority",
        "rows",
        "stuck",
        "unproved_rows",
        "wanted",
        "wrong",
    )

    def __init__(self, client: Client, request: Rows) -> None:
        self.client, self.id, self.pool_key = client, request.job, (request.cell, request.version)
        self.priority, self.may_run_ahead = request.priority, request.may_run_ahead
        self.wanted = True  # The engine waits for its sums, or for their verdict.
        self.rows: list[Row] = []
        self.missing = 0  # Rows that lack a sum.
        self.unproved_rows = 0  # Their sums are in, and await their proofs.
        self.wrong = False  # One of those has failed its check.
        self.stuck = False  # The engine has been told so.

    def close(self) -> None:
        for row in self.rows:
            row.unsummed = 0
        self.rows, self.wanted = [], False
        del self.client.jobs[self.id]


class Row:
    __slots__ = ("data", "experts", "job", "parts", "pledge", "unsummed")

    def __init__(self, job: Job, data: bytes, layer: Layer) -> None:
        self.job, self.data = job, data
        self.experts: tuple[int, ...] = layer.read_experts(data)
        self.unsummed = layer.all_picks
        self.parts: list[tuple[int, bytes]] = []  # Sums over disjoint masks.
        self.pledge: Pledge | None = None

    def encode(self, picks: int, layer: Layer) -> bytes:
        data = self.data
        if picks == layer.all_picks:
            return data
        chosen = [
            data[start : start + PICK.size] for pick, start in layer.pick_starts.items() if picks & pick
        ]
        return data[: layer.input_bytes] + COUNT.pack(len(chosen)) + b"".join(chosen)

    def add_sum(self, picks: int, vector: bytes) -> bool:
        """Whether the sum is of use. It may replace parts that it contains, but a sum can't be split."""
        if not picks & self.unsummed:
            return False
        if picks & ~self.unsummed:
            if any(part & picks and part & ~picks for part, _ in self.parts):
                return False
            self.parts = [part for part in self.parts if not part[0] & picks]
        self.parts.append((picks, vector))
        self.unsummed &= ~picks
        return True


Item = tuple[Row, int]  # A row, and a mask of its picks.


class Pledge:
    """The check that is owed for a row whose sum was asked for without its proofs."""

    __slots__ = ("asked_at", "job", "sums", "term_sum", "unproved")

    def __init__(self, job: Job, pieces: int, now: float) -> None:
        self.job, self.unproved, self.asked_at = job, pieces, now
        self.term_sum = 0
        # The results that gave the sum, each with its fingerprint, and whether the engine went on with it.
        self.sums: tuple[tuple[Unproved, int, bool], ...] = ()


class Unproved:
    """A result of sums alone. It has its fate once all are right, or one is wrong."""

    __slots__ = ("call", "fate", "pledges", "unjudged")

    def __init__(self, call: "Call", fate: str) -> None:
        self.call, self.fate = call, fate
        self.pledges = [row.pledge for row, _ in call.items if row.pledge]
        self.unjudged = len(call.items)


class Batch:
    """Pieces of one slice whose proofs are owed. It is hedged whole, and counts only once."""

    __slots__ = ("pledges", "proved", "rows", "slice_at")

    def __init__(self, slice_at: int, pledges: list[Pledge], rows: bytes) -> None:
        self.slice_at, self.pledges, self.rows = slice_at, pledges, rows
        self.proved = False


class Call:
    __slots__ = (
        "attempt",
        "batch",
        "drift_s",
        "expected_at",
        "first",
        "holding",
        "id",
        "items",
        "passed_on",
        "pieces",
        "queued",
        "run",
        "sent_at",
        "wants",
        "work",
    )

    id: int
    run: bytes
    first: int
    pieces: int
    work: bytes
    queued: bool
    sent_at: float
    expected_at: float
    drift_s: float  # The device's drift when the call left.

    def __init__(
        self, holding: Holding, wants: int, items: list[Item], batch: Batch | None, attempt: int
    ) -> None:
        self.holding, self.wants, self.items, self.batch = holding, wants, items, batch
        self.attempt = attempt  # From 1; 0 for a probe, which serves no job.
        self.passed_on = not attempt  # Others are now responsible for its picks.

    @property
    def device(self) -> Device:
        return self.holding.device

    @property
    def is_probe(self) -> bool:
        return not self.attempt

    @property
    def owed_by(self) -> Device | None:
        """Its device, unless that has answered or declined it."""
        device = self.holding.device
        return device if self.id in device.calls else None


def by_slice(items: list[Item], layer: Layer) -> dict[int, list[Item]]:
    """The same picks, as one item for each item and slice."""
    groups: dict[int, list[Item]] = {}
    slice_of = layer.slice_of
    for row, picks in items:
        masks: dict[int, int] = {}
        for at, expert in enumerate(row.experts):
            if picks >> at & 1:
                masks[slice_of[expert]] = masks.get(slice_of[expert], 0) | 1 << at
        for slice_at, mask in masks.items():
            groups.setdefault(slice_at, []).append((row, mask))
    return groups
