"""The engine's jobs at dispatchers. Each is answered once, whichever dispatchers come and go.

A job is one pass at one layer. It may be answered before its check, and then stays open until a verdict
comes. If its dispatcher is lost first, another computes it again with the check, and the two are compared.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from typing import Protocol

import msgspec

from shoal.engine.chat import Chat, Pass
from shoal.engine.remote.routes import Peer, Route, Routes
from shoal.engine.rules import LEAST_SAMPLES, QUICKEST_FADES
from shoal.model.experts.proof import mix_totals
from shoal.wire.row_messages import Drop, FromDispatcher, Keep, Mixed, Priority, Rows, Stuck, Verdict

REPLY, PROMPT = Priority.REPLY, Priority.PROMPT


class Outcomes(Protocol):
    def on_checked(self, pass_: Pass, now: float) -> None: ...

    def on_wrong(self, pass_: Pass, now: float) -> None: ...


class SentJob(msgspec.Struct, gc=False):
    id: int
    pass_: Pass
    layer: int
    rows: bytes
    sent_at: float
    peers: tuple[Peer, ...] = ()  # Those that work on it. Mostly a peer's own tuple, which is never cold.
    cell: int = 0
    unchecked: bytes | None = None  # The answer that the engine has gone ahead with.
    source: Peer | None = None  # Whose verdict on that answer counts.


class Jobs:
    def __init__(self, routes: Routes, outcomes: Outcomes, on_ready: Callable[[Pass], None]) -> None:
        # Of replies' jobs: how many were answered, their time until then, and from then to the next job.
        self.reply_jobs, self.away_s, self.inside_s = 0, 0.0, 0.0
        self.layer_s: dict[int, float] = defaultdict(float)  # What the last few dozen have taken.
        self._layer_jobs = Counter[int]()
        self.quickest_s = math.inf  # Of those, at any layer.
        self._routes, self._outcomes, self._on_ready = routes, outcomes, on_ready
        self._jobs: dict[int, SentJob] = {}
        self._stuck: set[int] = set()
        self._missing: dict[int, dict[Peer, str]] = {}  # By job, the slice that each dispatcher lacks.
        self._issued = 0

    def ask(self, pass_: Pass, layer: int, rows: bytes, now: float) -> None:
        self._issued = job_id = self._issued + 1
        job = self._jobs[job_id] = SentJob(job_id, pass_, layer, rows, now)
        pass_.jobs.add(job_id)
        if layer and pass_.is_reply:
            self.inside_s += now - pass_.answered_at
        if route := self._routes.sole.get(layer):
            self._send(job, route if pass_.is_reply else self._routes.for_prompts(route), True, now)
        else:
            self._route(job)

    def take(self, peer: Peer, messages: Iterable[FromDispatcher], now: float) -> None:
        """A dispatcher's frame. Every row comes through here twice, so its usual way has few calls."""
        jobs, peer.was_heard = self._jobs, True
        for message in messages:
            if type(message) is Mixed:
                if (job := jobs.get(message.job)) is None:
                    continue
                if job.unchecked is not None:
                    if message.checked:
                        self._judge(job, peer, message.totals == job.unchecked, now)
                    continue
                if message.checked:
                    self._close(job, peer)
                else:
                    job.unchecked, job.source = message.totals, peer
                    if len(job.peers) > 1:
                        self._leave_to(job, peer)
                pass_ = job.pass_
                pass_.mixed = mix_totals(message.totals, pass_.version.width)
                if pass_.previous is None or pass_.previous.layer > pass_.layer:
                    self._on_ready(pass_)
                if pass_.is_reply and job.layer < pass_.version.layers:
                    took_s, pass_.answered_at = now - job.sent_at, now
                    self.reply_jobs += 1
                    self.away_s += took_s
                    self._layer_jobs[job.layer] = count = min(self._layer_jobs[job.layer] + 1, LEAST_SAMPLES)
                    self.layer_s[job.layer] += (took_s - self.layer_s[job.layer]) / count
                    self.quickest_s *= QUICKEST_FADES
                    if took_s < self.quickest_s:
                        self.quickest_s = took_s
            elif type(message) is Verdict:
                if (job := jobs.get(message.job)) and job.source is peer:
                    self._judge(job, peer, message.right, now)
            elif type(message) is Stuck:
                self._on_stuck(peer, message)
            else:
                self._routes.update(peer, message)  # type: ignore[arg-type]

    def cancel(self, pass_: Pass) -> None:
        for job_id in list(pass_.jobs):
            self._close(self._jobs[job_id], None)

    def keep(self, pass_: Pass, rejected: int) -> None:
        """So many rows after the pass's end were wrong drafts, so no verdict need wait for their proofs."""
        for job_id in pass_.jobs:
            job = self._jobs[job_id]
            if job.source:
                is_last = job.layer + 1 == pass_.version.layers and not pass_.version.trunk.multi_token
                rows = pass_.scored - rejected if is_last else pass_.end - pass_.start
                job.source.held.append(Keep(job_id, rows))

    def _on_stuck(self, peer: Peer, stuck: Stuck) -> None:
        job = self._jobs.get(stuck.job)
        if job is None or peer not in job.peers:
            return
        self._stuck.add(job.id)
        if stuck.dropped:
            peer.send(Drop(job.id))  # It may have been sent the job anew since it said so.
            self._leave(job, peer)
        else:
            self._missing.setdefault(job.id, {})[peer] = stuck.slice_name

    def missing_slices(self) -> dict[Chat, str]:
        """What chats wait for. A job does not while one of its dispatchers may only be slow."""
        waiting: dict[Chat, str] = {}
        for job_id, names in self._missing.items():
            job = self._jobs[job_id]
            if job.layer == job.pass_.version.layers:  # Only a draft does.
                continue
            named = [names[peer] for peer in job.peers if names.get(peer)]
            if named and all(names.get(peer) for peer in job.peers if peer.may_serve(job.layer)):
                waiting.setdefault(job.pass_.chat, named[0])
        return waiting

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
        if route and not job.pass_.is_reply:
            route = self._routes.for_prompts(route)
        if route and route[0] not in job.peers:
            self._send(job, route, job.unchecked is None)
            if not route[0].is_quiet:
                return
        self._stuck.add(job.id)

    def _send(self, job: SentJob, route: Route, may_run_ahead: bool, sent_at: float = 0.0) -> None:
        peer, job.cell = route
        job.peers += peer.alone
        pass_, version = job.pass_, job.pass_.version.id
        is_urgent = pass_.is_reply or pass_.is_owed
        priority = REPLY if is_urgent and job.unchecked is None else PROMPT
        rows = Rows(job.id, version, job.cell, priority, may_run_ahead, job.rows, 0, sent_at)
        if not is_urgent:
            rows.prompt_tokens, rows.is_batch = pass_.chat.rank_tokens, pass_.chat.request.is_batch
        peer.send(rows)
        if peer.held:
            peer.send_held()

    def _leave_to(self, job: SentJob, answerer: Peer) -> None:
        """Another's verdict would be on its own answer."""
        for peer in job.peers:
            if peer is not answerer:
                peer.send(Drop(job.id))
        job.peers = answerer.alone
        if answerer.is_quiet:
            self._stuck.add(job.id)

    def _leave(self, job: SentJob, peer: Peer) -> None:
        job.peers = tuple(other for other in job.peers if other is not peer)
        self._missing.get(job.id, {}).pop(peer, None)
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
        self._missing.pop(job.id, None)
        job.pass_.jobs.remove(job.id)
        for peer in job.peers:
            if peer is not answerer:
                peer.held.append(Drop(job.id))
