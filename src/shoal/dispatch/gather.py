"""Judges results: each is checked, fenced and credited, and the usable ones become an engine's sums."""

from collections import Counter
from collections.abc import Callable
from itertools import takewhile

from shoal.dispatch.credit import Credit
from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Batch, Call, Item, Job, Pledge, Unproved
from shoal.dispatch.pool import Holding
from shoal.model.experts.proof import P, mix
from shoal.model.experts.work import BOTH, PROOFS, SUMS
from shoal.wire.row_messages import Mixed, Verdict

PROOFS_TIMEOUT_S = 20.0

Vectors = list[tuple[bytes, int]]  # Each row's packed sum, and its fingerprint.


class Gatherer:
    def __init__(
        self,
        credit: Credit,
        on_proven: Callable[[Holding, float], None],
        on_wrong: Callable[[Device, float], None],
    ) -> None:
        self.pieces: Counter[str] = Counter()  # By fate.
        self._credit, self._on_proven, self._on_wrong = credit, on_proven, on_wrong
        self._awaiting_proofs: dict[Unproved, None] = {}

    def take(self, call: Call, sums: bytes, proofs: bytes, now: float) -> bool:
        """Returns whether that is the end of the call's picks. If not, another holder must do them."""
        holding, wants, items = call.holding, call.wants, call.items
        checker = holding.layer.checker
        terms = checker.terms(holding.keys, call.work, proofs) if wants & PROOFS else []
        vectors = checker.read_sums(sums, len(items)) if wants & SUMS else []
        if terms is None or vectors is None or (wants == BOTH and not _sums_match(items, vectors, terms)):
            self._refuse(call, now)
            return False
        if not holding.device.leases.honours(holding.lease_ids, now):
            self._settle(call, vectors, "stale", now)
            return False
        if not call.attempt:
            self._accept(call, "late")
            self._on_proven(holding, now)
            return True
        if call.batch:
            self._accept(call, "late" if call.batch.proved else "used")
            self._take_proofs(call.batch, terms, now)
            return True
        taken = self._take_sums(call, vectors)
        self._settle(call, vectors, "used" if taken else "late", now)
        return taken == len(items)

    def give_up_old_sums(self, now: float) -> None:
        """A sum whose proofs never came can still be claimed by its device, with its own."""
        since = now - PROOFS_TIMEOUT_S
        for result in list(takewhile(lambda result: result.call.sent_at < since, self._awaiting_proofs)):
            if not any(pledge.job.wanted for pledge in result.pledges):
                self._forget(result)
                self._credit.tell(result.call.holding.device, "unchecked", result.call.id)

    def _take_sums(self, call: Call, vectors: Vectors) -> int:
        taken = 0
        for (row, picks), (vector, _) in zip(call.items, vectors, strict=True):
            if row.add_sum(picks, vector):
                taken += 1
                row.job.unproved_rows += call.wants == SUMS
                if not row.unsummed:
                    row.job.missing -= 1
                    if not row.job.missing:
                        self._answer(row.job, call.holding.layer.hidden)
        return taken

    def _answer(self, job: Job, hidden: int) -> None:
        checked = not (job.unproved_rows or job.wrong)
        mixed = mix([[vector for _, vector in row.parts] for row in job.rows], hidden)
        job.client.send(Mixed(job.id, checked, mixed))
        job.rows = []
        if checked:
            job.close()
        else:
            _give_verdict_if_due(job)

    def _take_proofs(self, batch: Batch, terms: list[int], now: float) -> None:
        if not batch.proved:
            batch.proved = True
            for pledge, term in zip(batch.pledges, terms, strict=True):
                pledge.term_sum += term
                pledge.unproved -= 1
                if not pledge.unproved:
                    self._judge_sums(pledge, now)
            batch.pledges = []

    def _settle(self, call: Call, vectors: Vectors, fate: str, now: float) -> None:
        if call.wants != SUMS:
            self._accept(call, fate)
            return
        result = Unproved(call, fate)
        self._awaiting_proofs[result] = None
        for (row, _), (vector, fingerprint), pledge in zip(call.items, vectors, result.pledges, strict=True):
            pledge.sums += ((result, fingerprint, bool(row.parts) and row.parts[-1][1] is vector),)
            if not pledge.unproved:
                self._judge_sums(pledge, now)

    def _judge_sums(self, pledge: Pledge, now: float) -> None:
        """Each proof was checked alone, so a sum that disagrees with them is its own device's fault."""
        sums, pledge.sums, job = pledge.sums, (), pledge.job
        for result, fingerprint, used in sums:
            right = fingerprint == pledge.term_sum % P
            if used:
                job.unproved_rows -= 1
                job.wrong |= not right
                _give_verdict_if_due(job)
            result.unjudged -= 1
            if (right and result.unjudged) or result not in self._awaiting_proofs:
                continue
            self._forget(result)
            if right:
                self._accept(result.call, result.fate)
            else:
                self._refuse(result.call, now)

    def _forget(self, result: Unproved) -> None:
        del self._awaiting_proofs[result]
        result.pledges = []

    def _accept(self, call: Call, fate: str) -> None:
        self.pieces[fate] += call.pieces
        self._credit.accept(call, fate)

    def _refuse(self, call: Call, now: float) -> None:
        self.pieces["wrong"] += call.pieces
        self._credit.refuse(call)
        self._on_wrong(call.holding.device, now)


def _give_verdict_if_due(job: Job) -> None:
    if (job.wrong or not job.unproved_rows) and job.wanted and not job.missing:
        job.close()
        job.client.send_lazily(Verdict(job.id, not job.wrong))


def _sums_match(items: list[Item], vectors: Vectors, terms: list[int]) -> bool:
    start = 0
    for (_, picks), (_, fingerprint) in zip(items, vectors, strict=True):
        end = start + picks.bit_count()
        if sum(terms[start:end]) % P != fingerprint:
            return False
        start = end
    return True
