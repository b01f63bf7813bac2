"""The engine's jobs at dispatchers. Each is answered once, whichever dispatchers come and go.

A job may be answered before its check. It then stays open until a verdict comes. If its dispatcher
is lost first, another computes it again with the check, and the two answers are compared.
"""

from typing import Protocol

from shoal.engine.chat import Pass
from shoal.engine.routes import Peer, Route, Routes
from shoal.wire.row_messages import Drop, Mixed, Priority, Rows, Stuck, Verdict

LONGEST_COUNTED_S = 0.5


class Outcomes(Protocol):
    def on_mixed(self, run: Pass, mixed: bytes) -> None: ...

    def on_checked(self, run: Pass, now: float) -> None: ...

    def on_wrong(self, run: Pass) -> None: ...

    def on_stuck(self, run: Pass, slice_name: str) -> None: ...


class Job:
    __slots__ = ("cell", "id", "layer", "peers", "priority", "rows", "run", "sent_at", "source", "unchecked")

    def __init__(self, job: int, run: Pass, layer: int, rows: bytes, priority: Priority, now: float) -> None:
        self.id, self.run, self.layer, self.rows, self.priority = job, run, layer, rows, priority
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

    def ask(self, run: Pass, layer: int, rows: bytes, priority: Priority, one_row: bool, now: float) -> None:
        self._issued += 1
        job = self._jobs[self._issued] = Job(self._issued, run, layer, rows, priority, now)
        run.jobs.add(job.id)
        if route := self._routes.best(layer):
            self._send(job, route, one_row and run.samples)
        else:
            self._stuck.add(job.id)

    def cancel(self, run: Pass) -> None:
        for job_id in list(run.jobs):
            self._close(self._jobs[job_id], None)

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
        self._outcomes.on_mixed(job.run, answer.mixed)

    def on_verdict(self, peer: Peer, verdict: Verdict, now: float) -> None:
        job = self._jobs.get(verdict.job)
        if job and job.source is peer:
            self._judge(job, peer, verdict.right, now)

    def on_stuck(self, peer: Peer, stuck: Stuck) -> None:
        if job := self._jobs.get(stuck.job):
            self._stuck.add(job.id)
            if stuck.dropped:
                self._leave(job, peer)
            else:
                self._outcomes.on_stuck(job.run, stuck.slice_name)

    def on_lost(self, peer: Peer) -> None:
        for job in self._jobs.values():
            if peer in job.peers:
                self._leave(job, peer)
                if not job.peers and (route := self._routes.best(job.layer)):
                    self._send(job, route, False)
                else:
                    self._stuck.add(job.id)

    def on_quiet(self, peer: Peer) -> None:
        """Hedges its jobs to the standby, well before its link would be given up."""
        for job in self._jobs.values():
            if job.peers == [peer] and (route := self._routes.best(job.layer)) and route[0] is not peer:
                self._send(job, route, False)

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

    def _send(self, job: Job, route: Route, may_run_ahead: bool) -> None:
        peer, job.cell = route
        job.peers.append(peer)
        priority = job.priority if job.unchecked is None else Priority.CATCH_UP
        peer.send(Rows(job.id, job.run.chat.sequence.version, job.cell, priority, may_run_ahead, job.rows))

    def _leave(self, job: Job, peer: Peer) -> None:
        job.peers.remove(peer)
        if job.source is peer:
            job.source = None

    def _judge(self, job: Job, peer: Peer, right: bool, now: float) -> None:
        self._close(job, peer)
        if not right:
            self._outcomes.on_wrong(job.run)
        elif not job.run.jobs:
            self._outcomes.on_checked(job.run, now)

    def _close(self, job: Job, answerer: Peer | None) -> None:
        del self._jobs[job.id]
        self._stuck.discard(job.id)
        job.run.jobs.remove(job.id)
        for peer in job.peers:
            if peer is not answerer:
                peer.send(Drop(job.id))
