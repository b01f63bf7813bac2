"""Judges results: each is checked, fenced and credited, and the usable ones become an engine's sums."""

from collections import Counter
from collections.abc import Callable
from itertools import takewhile

from shoal.dispatch.devices.device import ConnectedDevice
from shoal.dispatch.engines.jobs import Item, Job, JobRow
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.planning import kernels
from shoal.dispatch.planning.calls import Call
from shoal.model.experts.proof import P, add_up
from shoal.model.experts.work import BOTH, PROOFS, SUMS
from shoal.wire.row_messages import Verdict

PROOFS_TIMEOUT_S = 20.0

Parts = list[tuple[bytes, int]]  # For each row, a packed sum and its fingerprint.


class Unjudged:
    """A result of sums alone. It has its fate once all are known to be right, or one to be wrong."""

    __slots__ = ("call", "fate", "rows", "rows_left")

    def __init__(self, call: Call, fate: str) -> None:
        self.call, self.fate = call, fate
        self.rows = [row for row, _ in call.items]
        self.rows_left = len(self.rows)


class Gatherer:
    def __init__(
        self,
        credit: Credit,
        on_lie: Callable[[ConnectedDevice, float], None],
        sum_again: Callable[[Job, JobRow, int, float], None],
    ) -> None:
        self.pieces: Counter[str] = Counter()  # By fate.
        self._credit, self._on_lie, self._sum_again = credit, on_lie, sum_again
        self._unjudged: dict[Unjudged, None] = {}
        # The sums that wait for each row's proofs, used or not: the result, its picks and its fingerprint.
        self._sums: dict[JobRow, list[tuple[Unjudged, int, int]]] = {}

    def take(self, call: Call, sums: bytes, proofs: bytes, now: float) -> bool:
        """Returns whether the result is right as far as is known, and its leases are live."""
        holder, wants, items = call.holder, call.wants, call.items
        checker = holder.pool.layer.checker
        terms = checker.terms(holder.keys, call.work, proofs) if wants & PROOFS else []
        parts = checker.read_sums(sums, len(items)) if wants & SUMS else []
        if terms is None or parts is None or (wants == BOTH and not _sums_match(items, parts, terms)):
            self._refuse(call, now)
            return False
        live = call.device.leases.honours(holder.lease_ids, now)
        if wants == SUMS:
            self._take_sums(call, parts, live, now)
        elif not live:
            self._accept(call, "stale")
        elif call.is_probe:
            self._accept(call, "late")
        elif wants == PROOFS:
            self._accept(call, "used" if self._take_proofs(items, terms, now) else "late")
        else:
            each_pick = holder.pool.layer.each_pick
            self._take_proofs(
                [(row, pick) for row, picks in items for pick in each_pick if pick & picks], terms, now
            )
            self._take_sums(call, parts, live, now)
        return live

    def keep(self, job: Job, count: int, now: float) -> list[JobRow]:
        """Only so many of an answered job's rows still matter. Returns the others."""
        job.rows, spare = job.rows[:count], job.rows[count:]
        for row in spare:
            row.job = None
            job.unproved_rows -= bool(row.unproved)
        self._tell_if_due(job, now)
        return spare

    def give_up_old_sums(self, now: float) -> None:
        """A sum whose proofs never came can still be claimed by its device, with its own."""
        since = now - PROOFS_TIMEOUT_S
        for result in list(takewhile(lambda result: result.call.sent_at < since, self._unjudged)):
            if not any(row.job for row in result.rows):
                del self._unjudged[result]
                self._credit.tell(result.call.device, "unchecked", result.call.id)
                for row in result.rows:
                    if not any(other in self._unjudged for other, _, _ in self._sums.get(row, ())):
                        self._sums.pop(row, None)

    def _take_sums(self, call: Call, parts: Parts, live: bool, now: float) -> None:
        result = Unjudged(call, "late" if live else "stale")
        self._unjudged[result] = None
        for (row, picks), part in zip(call.items, parts, strict=True):
            job = row.job
            if job and live and row.add_sum(picks, part):
                result.fate = "used"
                job.unsummed_rows -= not row.unsummed
        for (row, picks), (_, fingerprint) in zip(call.items, parts, strict=True):
            if not row.unproved:
                self._judge(row, [(result, picks, fingerprint)], now)
            else:
                self._sums.setdefault(row, []).append((result, picks, fingerprint))
        # Only now, so that a sum that is already known to be wrong is never sent as checked.
        for row, _ in call.items:
            if live and row.job and not row.job.unsummed_rows:
                self._tell_if_due(row.job, now)

    def _take_proofs(self, items: list[Item], terms: list[int], now: float) -> bool:
        used, proved = kernels.add_terms(items, terms)
        for row in proved:
            self._on_proved(row, now)
        return used

    def _on_proved(self, row: JobRow, now: float) -> None:
        self._judge(row, self._sums.pop(row, []), now)
        if job := row.job:
            job.unproved_rows -= 1
            if not (job.unproved_rows or job.unsummed_rows):
                self._tell_if_due(job, now)

    def _judge(self, row: JobRow, sums: list[tuple[Unjudged, int, int]], now: float) -> None:
        """Each proof was checked alone, so a sum that disagrees with them is its own device's fault."""
        for result, picks, fingerprint in sums:
            right = fingerprint == _fingerprint(row, picks)
            result.rows_left -= 1
            if result in self._unjudged and not (right and result.rows_left):
                del self._unjudged[result]
                if right:
                    self._accept(result.call, result.fate)
                else:
                    self._refuse(result.call, now)
            if not right and row.job and picks in row.parts and row.parts[picks][1] == fingerprint:
                self._take_back(row.job, row, picks, now)

    def _take_back(self, job: Job, row: JobRow, picks: int, now: float) -> None:
        if job.answered:
            job.close()
            job.client.outbox.send(Verdict(job.id, False))
        else:
            del row.parts[picks]
            job.unsummed_rows += not row.unsummed
            row.unsummed |= picks
            self._sum_again(job, row, picks, now)

    def _tell_if_due(self, job: Job, now: float) -> None:
        """The job has all its sums. Those of its proved rows have been judged, and none was wrong."""
        checked = not job.unproved_rows
        if job.answered:
            if checked:
                job.close()
                job.confirm(now)
        elif checked or job.may_run_ahead:
            totals = add_up([[packed for packed, _ in row.parts.values()] for row in job.rows], job.hidden)
            job.answer(checked, totals, now)
            if checked:
                job.close()

    def _accept(self, call: Call, fate: str) -> None:
        self.pieces[fate] += call.pieces
        self._credit.accept(call, fate)

    def _refuse(self, call: Call, now: float) -> None:
        self.pieces["wrong"] += call.pieces
        self._credit.refuse(call)
        self._on_lie(call.device, now)


def _fingerprint(row: JobRow, picks: int) -> int:
    if picks.bit_count() == len(row.terms):
        return sum(row.terms) % P
    return sum([term for at, term in enumerate(row.terms) if picks >> at & 1]) % P


def _sums_match(items: list[Item], parts: Parts, terms: list[int]) -> bool:
    start = 0
    for (_, picks), (_, fingerprint) in zip(items, parts, strict=True):
        end = start + picks.bit_count()
        if sum(terms[start:end]) % P != fingerprint:
            return False
        start = end
    return True
