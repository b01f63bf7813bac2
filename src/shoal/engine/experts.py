"""The engine's jobs at dispatchers. Each is answered once, whichever dispatchers come and go.

A job may be answered before its check. It then stays open until a verdict comes. If its dispatcher
is lost first, another computes it again with the check, and the two answers are compared.
A convoy's job has a row of each of its passes, and is split if one of them finds no holder.
"""

from typing import Protocol

from shoal.engine.chat import Pass
from shoal.engine.routes import Peer, Route, Routes
from shoal.wire.row_messages import Drop, Mixed, Priority, Rows, Stuck, Verdict

LONGEST_COUNTED_S = 0.5


class Outcomes(Protocol):
    def on_mixed(self, runs: list[Pass], mixed: bytes) -> None: ...

    def on_checked(self, run: Pass, now: float) -> None: ...

    def on_wrong(self, run: Pass) -> None: ...

    def on_stuck(self, run: Pass, slice_name: str) -> None: ...


class Job:
    __slots__ = (
        "cell",
        "id",
        "layer",
        "may_run_ahead",
        "peers",
        "priority",
        "rows",
        "runs",
        "sent_at",
        "source",
        "unchecked",
    )

    def __init__(
        self,
        job: int,
        runs: list[Pass],
        layer: int,
        rows: bytes,
        priority: Priority,
        may_run_ahead: bool,
        now: float,
    ) -> None:
        self.id, self.runs, self.layer, self.rows = job, runs, layer, rows
        self.priority, self.may_run_ahead = priority, may_run_ahead
        self.sent_at, self.cell = now, 0
        self.peers: list[Peer] = []  # Those that work on it.
        self.unchecked: bytes | None = None  # The answer that the engine has gone ahead with.
        self.source: Peer | None = None  # Whose verdict on that answer counts.


class Experts:
    def __init__(self, routes: Routes, outcomes: Outcomes) -> None:
        self.replies = 0
        self.replies_s = 0.0  # How long those took, each counted up to a limit.
        self._routes, self._outcomes = routes, outcomes
        self._jobs: dict[int, Job] = {}
        self._stuck: set[int] = set()
        self._issued = 0

    def ask(
        self, runs: list[Pass], layer: int, rows: bytes, priority: Priority, may_run_ahead: bool, now: float
    ) -> None:
        self._route(self._open(runs, layer, rows, priority, may_run_ahead, now))

    def cancel(self, run: Pass) -> None:
        """The pass is no longer live."""
        for job in [self._jobs[job_id] for job_id in run.jobs]:
            if not any(other.live for other in job.runs):
                self._close(job, None)

    def on_mixed(self, peer: Peer, answer: Mixed, now: float) -> None:
        job = self._jobs.get(answer.job)
        if job is None:
            return
        if job.unchecked is not None:
            if answer.checked:
                self._judge(job, peer, answer.mixed == job.unchecked, now)
            return
        if job.priority == Priority.REPLY:
            self.replies += 1
            self.replies_s += min(now - job.sent_at, LONGEST_COUNTED_S)
        if answer.checked:
            self._close(job, peer)
        else:
            job.unchecked, job.source = answer.mixed, peer
            if len(job.peers) > 1:
                # Another's verdict would be on its own answer.
                self._drop_elsewhere(job, peer)
                job.peers = [peer]
                if peer.is_quiet:
                    self._stuck.add(job.id)
        self._outcomes.on_mixed(job.runs, answer.mixed)

    def on_verdict(self, peer: Peer, verdict: Verdict, now: float) -> None:
        job = self._jobs.get(verdict.job)
        if job and job.source is peer:
            self._judge(job, peer, verdict.right, now)

    def on_stuck(self, peer: Peer, stuck: Stuck) -> None:
        job = self._jobs.get(stuck.job)
        if job is None or peer not in job.peers:
            return
        if stuck.dropped:
            self._stuck.add(job.id)
            self._leave(job, peer)
        elif len(job.runs) > 1:
            self._split(job)
        else:
            self._stuck.add(job.id)
            self._outcomes.on_stuck(job.runs[0], stuck.slice_name)

    def on_lost(self, peer: Peer) -> None:
        for job in self._jobs.values():
            if peer in job.peers:
                self._leave(job, peer)
                if job.peers:
                    self._stuck.add(job.id)
                else:
                    self._route(job)

    def on_quiet(self, peer: Peer) -> None:
        """Hedges its jobs to the standby, well before its link would be given up."""
        for job in self._jobs.values():
            if peer in job.peers:
                self._route(job)

    def offer_stuck(self) -> None:
        """A job that is stuck goes to every dispatcher of its layer, since any may have the holder."""
        for job_id in self._stuck:
            job = self._jobs[job_id]
            peer, cell = self._routes.best(job.layer) or (None, job.cell)
            if peer and peer in job.peers and cell != job.cell and not peer.strength(job.cell):
                # A dispatcher has a job in one cell only, and here another of its cells is the covered one.
                peer.send(Drop(job.id))
                self._leave(job, peer)
                self._send(job, (peer, cell), False)
            for route in self._routes.every(job.layer):
                if route[0] not in job.peers:
                    self._send(job, route, False)

    def _open(
        self, runs: list[Pass], layer: int, rows: bytes, priority: Priority, may_run_ahead: bool, now: float
    ) -> Job:
        self._issued += 1
        job = self._jobs[self._issued] = Job(self._issued, runs, layer, rows, priority, may_run_ahead, now)
        for run in runs:
            run.jobs.add(job.id)
        return job

    def _split(self, job: Job) -> None:
        self._close(job, None)
        answers = shares(job.unchecked, len(job.runs)) if job.unchecked else [None] * len(job.runs)
        for run, rows, answer in zip(job.runs, shares(job.rows, len(job.runs)), answers, strict=True):
            if run.live:
                alone = self._open([run], job.layer, rows, job.priority, job.may_run_ahead, job.sent_at)
                alone.unchecked = answer
                self._route(alone)
                self._stuck.add(alone.id)

    def _route(self, job: Job) -> None:
        route = self._routes.best(job.layer)
        if route and route[0] not in job.peers:
            self._send(job, route, job.may_run_ahead and job.unchecked is None)
            if not route[0].is_quiet:
                return
        self._stuck.add(job.id)

    def _send(self, job: Job, route: Route, may_run_ahead: bool) -> None:
        peer, job.cell = route
        job.peers.append(peer)
        priority = job.priority if job.unchecked is None else Priority.CATCH_UP
        version = job.runs[0].chat.sequence.version
        peer.send(Rows(job.id, version, job.cell, priority, may_run_ahead, job.rows))

    def _leave(self, job: Job, peer: Peer) -> None:
        job.peers.remove(peer)
        if job.source is peer:
            job.source = None

    def _judge(self, job: Job, peer: Peer, right: bool, now: float) -> None:
        self._close(job, peer)
        for run in job.runs:
            if run.live and not right:
                self._outcomes.on_wrong(run)
            elif run.live and not run.jobs:
                self._outcomes.on_checked(run, now)

    def _close(self, job: Job, answerer: Peer | None) -> None:
        del self._jobs[job.id]
        self._stuck.discard(job.id)
        for run in job.runs:
            run.jobs.remove(job.id)
        self._drop_elsewhere(job, answerer)

    def _drop_elsewhere(self, job: Job, answerer: Peer | None) -> None:
        for peer in job.peers:
            if peer is not answerer:
                peer.send(Drop(job.id))


def shares(data: bytes, count: int) -> list[bytes]:
    size = len(data) // count
    return [data[start : start + size] for start in range(0, len(data), size)]
