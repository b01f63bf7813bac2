"""Engines' jobs, from when their rows are loaded until they are answered, and confirmed or taken back."""

import msgspec

from shoal.dispatch import _kernels
from shoal.dispatch.crowding import Crowding, Trips
from shoal.dispatch.outbox import AnswerBatcher, Link, Outbox
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Move, Tables, each_pick, pack_items
from shoal.wire.row_messages import Mixed, Rows, Stuck, Verdict


class EngineClient(Outbox):
    """An engine, for as long as its link lasts."""

    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self.jobs: dict[int, Job] = {}  # Those that it still wants, oldest first.
        self.trips = Trips()
        # By job, word that it is right, which waits for the next write of credit and for the one under way.
        self.unwritten: dict[int, Mixed | Verdict] = {}
        self.writing: dict[int, Mixed | Verdict] = {}


class Job(msgspec.Struct, gc=False):
    client: EngineClient
    id: int
    pool: Pool
    head: int
    count: int
    arrived_at: float
    is_reply: bool
    may_run_ahead: bool
    answered: bool = False
    lacks: int | None = None  # The slice without a holder that the engine was last told of.


class Jobs:
    def __init__(self, tables: Tables, rules: Rules) -> None:
        self.has_stuck = self.holds_verdicts = False
        self.clients: dict[Link, EngineClient] = {}
        self.replies, self.replies_s = 0, 0.0  # Those answered, and how long that took.
        self.crowding = Crowding(rules)
        self.batcher = AnswerBatcher(self.crowding.network, rules)
        self._tables, self._rules = tables, rules

    def open(self, client: EngineClient, request: Rows, pool: Pool, now: float) -> Job:
        tables, is_reply = self._tables, not request.priority
        count, rest = divmod(len(request.rows), pool.layer.row_bytes)
        if rest or not count or request.job in client.jobs:
            raise ValueError(f"job {request.job} is open already, or is not whole rows of its layer")
        head, order = tables.rows.claim(count), now
        if request.is_batch:
            order += self._rules.batch_job_units * pool.ranking.unit_s
        elif request.prompt_tokens:
            length = min(request.prompt_tokens / self._rules.long_prompt_tokens, 1.0)
            order += length * self._rules.long_prompt_units * pool.ranking.unit_s
        job = Job(client, request.job, pool, head, count, now, is_reply, request.may_run_ahead)
        _kernels.load(tables.bound, pool.bound, head, request.rows, order, job, is_reply)
        client.jobs[request.job] = job
        # If it is sent anew, the earlier verdict must not pass for its own.
        client.unwritten.pop(request.job, None)
        client.writing.pop(request.job, None)
        if is_reply:
            client.replies_owed += 1
        if request.sent_at:
            client.trips.recent_s.append(now - request.sent_at)
        pool.recent_jobs.append(request.rows)
        if head in pool.long_heads:
            del pool.long_heads[head]
        if request.prompt_tokens and not request.is_batch:
            if request.prompt_tokens >= self._rules.long_prompt_tokens:
                pool.long_heads[head] = None
            else:
                self._take_along(pool, count, now)
        return job

    def _take_along(self, pool: Pool, passing_rows: int, now: float) -> None:
        """Short prompts take long ones along, which would otherwise be passed anew at every layer."""
        rows = self._tables.rows
        pool.passed_rows += passing_rows
        while pool.long_heads:
            head = next(iter(pool.long_heads))
            oldest: Job | None = rows.job[head] if head < rows.size else None
            if oldest and oldest.pool is pool and rows.order[head] > now:
                if pool.passed_rows < (due_rows := self._rules.passing_rows * oldest.count):
                    return
                pool.passed_rows -= due_rows
                rows.order[head : head + oldest.count] = now
            del pool.long_heads[head]
        pool.passed_rows = 0

    def keep(self, job: Job, count: int) -> None:
        """Only so many of an answered job's rows still matter. The others' proofs go last."""
        if job.answered and count < job.count:
            rows, spare = self._tables.rows, slice(job.head + max(count, 0), job.head + job.count)
            _kernels.move_rows(self._tables.bound, spare.start, spare.stop - spare.start, Move.SPARED)
            rows.order[spare] = job.arrived_at + self._rules.long_prompt_units * job.pool.ranking.unit_s

    def drop(self, job: Job) -> None:
        rows, span = self._tables.rows, slice(job.head, job.head + job.count)
        _kernels.move_rows(self._tables.bound, job.head, job.count, Move.DROPPED)
        rows.parts[span] = rows.job[job.head] = None
        rows.is_head[job.head] = False
        del job.client.jobs[job.id]
        job.client.replies_owed -= job.is_reply and not job.answered

    def detach(self, link: Link) -> None:
        if client := self.clients.pop(link, None):
            for job in list(client.jobs.values()):
                self.drop(job)

    def take_back(self, row: int, picks: int) -> None:
        """A sum that is in use is wrong."""
        rows = self._tables.rows
        job: Job = rows.job[rows.head[row]]
        if job.answered:
            self.drop(job)
            job.client.send(Verdict(job.id, False))
        else:
            rows.parts[row, (picks & -picks).bit_length() - 1] = None
            rows.unsummed_rows[job.head] += not rows.unsummed[row]
            _kernels.move(self._tables.bound, pack_items([row], [picks]), Move.SUM_WRONG)

    def close_checked(self, now: float) -> None:
        """Ends the jobs that have a right sum for every pick that matters."""
        for job in _kernels.take_checked(self._tables.bound):
            del job.client.jobs[job.id]
            if job.answered:
                self._confirm(job, Verdict(job.id, True))
            else:
                self.answer(job, True, now)
        for client in self.clients.values():
            if client.held and not client.replies_owed:
                client.flush()

    def has_unwritten(self) -> bool:
        return any(client.unwritten for client in self.clients.values())

    def on_write(self) -> None:
        for client in self.clients.values():
            client.writing |= client.unwritten
            client.unwritten.clear()

    def release_verdicts(self) -> None:
        """Those that waited for the last write."""
        for client in self.clients.values():
            if client.writing:
                client.held += client.writing.values()
                client.writing.clear()
                if not client.batch:
                    client.flush()

    def _confirm(self, job: Job, word: Mixed | Verdict) -> None:
        if self.holds_verdicts:
            job.client.unwritten[job.id] = word
        else:
            job.client.held.append(word)

    def tell_stuck(self, now: float) -> None:
        """Also tells when a slice that was named is held again. A slow holder that answers is a holder."""
        rows, self.has_stuck = self._tables.rows, False
        for client in self.clients.values():
            for job in client.jobs.values():
                if job.arrived_at > now - self._rules.least_patience_s:
                    break
                ranking = job.pool.ranking
                if job.lacks is None and not ranking.lacks_holders:
                    continue
                unheld = ranking.worked_at < max(job.arrived_at, now - self._rules.slow_holder_s)
                if unheld.any() if job.lacks is None else not unheld[job.lacks]:
                    span = slice(job.head, job.head + job.count)
                    lacking = (rows.unsummed[span] | rows.unproved[span]) & rows.unchecked[span]
                    slices = rows.slices[span][each_pick(lacking, rows.width)]
                    if len(uncovered := slices[unheld[slices]]):
                        job.lacks = int(uncovered.min())
                        client.send(Stuck(job.id, job.pool.layer.slices[job.lacks].name))
                    elif job.lacks is not None:
                        job.lacks = None
                        client.send(Stuck(job.id, ""))
                self.has_stuck |= job.lacks is not None

    def answer(self, job: Job, checked: bool, now: float) -> None:
        """Each of its picks has a sum."""
        job.answered, client = True, job.client
        totals = _kernels.take_totals(self._tables.bound, job.head, job.count, job.pool.add_sums)
        if checked:
            self._confirm(job, Mixed(job.id, True, totals))
        else:
            client.held.append(Mixed(job.id, False, totals))
        if not job.is_reply:
            self.batcher.release(client, now)
            return
        self.replies += 1
        self.replies_s += now - job.arrived_at
        client.replies_owed -= 1
        if self.crowding.network.level or client.batch:
            self.batcher.join(client, job.pool.ranking.reply_s, now)
        else:
            client.flush()
