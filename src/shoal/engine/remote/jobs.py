"""The engine's jobs at dispatchers. Each is answered once, whichever dispatchers come and go.

A job is one pass at one layer. It may be answered before its check, and then stays open until a verdict
comes. If its dispatcher is lost first, another computes it again with the check, and the two are compared.
"""

import math
from collections import defaultdict
from typing import Protocol

from shoal.engine.chat import Pass
from shoal.engine.remote.routes import Peer, Route, Routes
from shoal.wire.row_messages import Drop, Keep, Mixed, Priority, Rows, Stuck, Verdict

LAYER_TIME_WEIGHT = 1 / 32
QUICKEST_FADES = 1.0001  # With each answer.


class Outcomes(Protocol):
    def on_mixed(self, pass_: Pass, totals: bytes) -> None: ...

    def on_checked(self, pass_: Pass, now: float) -> None: ...

    def on_wrong(self, pass_: Pass, now: float) -> None: ...

    def on_stuck(self, pass_: Pass, slice_name: str) -> None: ...


class SentJob:
    __slots__ = ("cell", "count", "id", "layer", "pass_", "peers", "rows", "sent_at", "source", "unchecked")

    def __init__(self, job: int, pass_: Pass, layer: int, rows: bytes, count: int, now: float) -> None:
        self.id, self.pass_, self.layer = job, pass_, layer
        self.rows, self.count = rows, count
        self.sent_at = now
        self.cell = 0
        self.peers: list[Peer] = []  # Those that work on it.
        self.unchecked: bytes | None = None  # The answer that the engine has gone ahead with.
        self.source: Peer | None = None  # Whose verdict on that answer counts.


class Jobs:
    def __init__(self, routes: Routes, outcomes: Outcomes) -> None:
        self.layer_s: dict[int, float] = defaultdict(float)  # What a reply's rows have lately taken.
        self.quickest_s = math.inf  # Of those, at any layer.
        # Of replies' jobs: how many were answered, their time until then, and from then to the next job.
        self.reply_jobs, self.away_s, self.inside_s = 0, 0.0, 0.0
        self._routes, self._outcomes = routes, outcomes
        self._jobs: dict[int, SentJob] = {}
        self._stuck: set[int] = set()
        self._issued = 0

    def ask(self, pass_: Pass, layer: int, rows: bytes, count: int, now: float) -> None:
        self._issued = job_id = self._issued + 1
        job = self._jobs[job_id] = SentJob(job_id, pass_, layer, rows, count, now)
        pass_.jobs.add(job_id)
        if layer and pass_.is_reply:
            self.inside_s += now - pass_.answered_at
        self._route(job)

    def cancel(self, pass_: Pass) -> None:
        for job_id in list(pass_.jobs):
            self._close(self._jobs[job_id], None)

    def reject(self, pass_: Pass, rows: int) -> None:
        """So many of the pass's last rows were wrong drafts, so no verdict need wait for their proofs."""
        for job_id in pass_.jobs:
            job = self._jobs[job_id]
            if job.source:
                job.source.send(Keep(job_id, job.count - rows))

    def on_mixed(self, peer: Peer, answer: Mixed, now: float) -> None:
        job = self._jobs.get(answer.job)
        if job is None:
            return
        if job.unchecked is not None:
            if answer.checked:
                self._judge(job, peer, answer.totals == job.unchecked, now)
            return
        if job.pass_.is_reply:
            took_s, job.pass_.answered_at = now - job.sent_at, now
            self.reply_jobs += 1
            self.away_s += took_s
            self.layer_s[job.layer] += LAYER_TIME_WEIGHT * (took_s - self.layer_s[job.layer])
            self.quickest_s = min(took_s, self.quickest_s * QUICKEST_FADES)
        if answer.checked:
            self._close(job, peer)
        else:
            job.unchecked, job.source = answer.totals, peer
            if len(job.peers) > 1:
                # Another's verdict would be on its own answer.
                self._drop_elsewhere(job, peer)
                job.peers = [peer]
                if peer.is_quiet:
                    self._stuck.add(job.id)
        self._outcomes.on_mixed(job.pass_, answer.totals)

    def on_verdict(self, peer: Peer, verdict: Verdict, now: float) -> None:
        job = self._jobs.get(verdict.job)
        if job and job.source is peer:
            self._judge(job, peer, verdict.right, now)

    def on_stuck(self, peer: Peer, stuck: Stuck) -> None:
        job = self._jobs.get(stuck.job)
        if job is None or peer not in job.peers:
            return
        self._stuck.add(job.id)
        if stuck.dropped:
            self._leave(job, peer)
        else:
            self._outcomes.on_stuck(job.pass_, stuck.slice_name)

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

    def _route(self, job: SentJob) -> None:
        route = self._routes.best(job.layer)
        if route and route[0] not in job.peers:
            self._send(job, route, job.unchecked is None)
            if not route[0].is_quiet:
                return
        self._stuck.add(job.id)

    def _send(self, job: SentJob, route: Route, may_run_ahead: bool) -> None:
        peer, job.cell = route
        job.peers.append(peer)
        pass_, chat = job.pass_, job.pass_.chat
        priority = Priority.REPLY if pass_.is_reply and job.unchecked is None else Priority.PROMPT
        # The reader of a reply that is under way waits for it now, however much must be read again.
        prompt_tokens = 0 if pass_.is_reply or chat.tape.picks else chat.new_tokens
        peer.send(Rows(job.id, chat.version.id, job.cell, priority, may_run_ahead, job.rows, prompt_tokens))

    def _leave(self, job: SentJob, peer: Peer) -> None:
        job.peers.remove(peer)
        if job.source is peer:
            job.source = None

    def _judge(self, job: SentJob, peer: Peer, right: bool, now: float) -> None:
        self._close(job, peer)
        if not right:
            self._outcomes.on_wrong(job.pass_, now)
        elif not job.pass_.jobs:
            self._outcomes.on_checked(job.pass_, now)

    def _close(self, job: SentJob, answerer: Peer | None) -> None:
        del self._jobs[job.id]
        self._stuck.discard(job.id)
        job.pass_.jobs.remove(job.id)
        self._drop_elsewhere(job, answerer)

    def _drop_elsewhere(self, job: SentJob, answerer: Peer | None) -> None:
        for peer in job.peers:
            if peer is not answerer:
                peer.send(Drop(job.id))
