"""Decides which holder gets which work, and when: for one pool. A baseline is a subclass."""

from math import inf

from shoal.dispatch.engines.jobs import Item, Job, JobRow
from shoal.dispatch.planning import kernels
from shoal.dispatch.planning.calls import Call, Calls, Purpose
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.dispatch.planning.queues import ProofQueues, SumQueue
from shoal.dispatch.planning.ration import Ration
from shoal.dispatch.planning.trials import Trials
from shoal.dispatch.rules import Rules
from shoal.model.experts.work import BOTH, PROOFS, SUMS

NOBODY = -1  # In place of a seat.


class Policy:
    def __init__(self, pool: Pool, calls: Calls, rules: Rules) -> None:
        self.pool, self.calls, self.rules = pool, calls, rules
        self.replies = SumQueue(pool, rules)
        self.prompts = SumQueue(pool, rules)
        self.proofs = ProofQueues(pool, calls, rules)
        self.trials = Trials(pool, rules)
        self.due_at = inf
        self._ration = Ration(pool, rules)
        self.rows_sent = 0  # Since the gauge was read.
        self._replies_at = self._batched_at = -inf
        self._planned: dict[Holder, list[Item]] = {}  # Rows that are planned together share calls.
        self._next_door: list[Holder] = []  # Of those.

    def place(self, job: Job) -> None:
        queue = self.replies if job.is_reply else self.prompts
        for row in job.rows:
            queue.add((row, row.unsummed))
        self._set_due()

    def place_again(self, call: Call, now: float) -> None:
        """The call is overdue, or has failed."""
        for item in call.items:
            if call.wants == PROOFS:
                if item[0].unproved & item[1]:
                    self.proofs.add_again(*item)
            else:
                self.sum_again(*item, now, call.device.pace.seat)
        self.send_replies(now, hedge=True)
        self._set_due()

    def sum_again(self, row: JobRow, picks: int, now: float, avoided_seat: int = NOBODY) -> None:
        if row.job and (picks := picks & row.unsummed):
            if not row.job.is_reply:
                self.prompts.add((row, picks))
            elif not self.plan_reply(row, picks, now, avoided_seat):
                self.replies.add((row, picks))
            self._set_due()

    def send_replies(self, now: float, hedge: bool = False) -> None:
        self._send_planned(Purpose.REPLY, now, hedge)

    def serve(self, now: float) -> None:
        """When `due_at` has come. Replies go first, then proofs, then prompts."""
        rules = self.rules
        if self.replies.items and now >= self._replies_at:
            cut_short = (
                self.replies.serve(self.plan_reply, rules.most_rows_a_serve, now) == rules.most_rows_a_serve
            )
            self.send_replies(now)
            self._replies_at = now + (rules.tick_s / 2 if self.replies.items and not cut_short else 0.0)
        if now >= self._batches_at():
            self.serve_proofs(now)
            cut_short = bool(self.prompts.items) and self._serve_prompts(now)
            self._batched_at = -inf if cut_short else now
        self._set_due()

    def serve_proofs(self, now: float) -> None:
        self.proofs.serve(bool(self.prompts.items), now)

    def review(self, now: float) -> None:
        """After the pool has been arranged."""
        self.trials.forget_departed()
        self.replies.recall_stranded()
        self.prompts.recall_stranded()
        for slice_at in self.pool.uncovered:
            self.proofs.forget_unwanted(slice_at)
        self._set_due()

    def waits_s(self, now: float) -> dict[int, float]:
        """For each slice, how long its proofs wait, or rows that find none of its holders idle."""
        pool, proofs = self.pool, self.proofs
        waits_s = {at: proofs.wait_s(at, now) for at, queue in enumerate(proofs.queues) if queue}
        if rows := len(self.replies.items) + len(self.prompts.items):
            rows_s = rows * pool.layer.top_k / pool.pieces_per_s
            for at, scarcity in enumerate(pool.scarcity.tolist()):
                waits_s[at] = max(waits_s.get(at, 0.0), scarcity * rows_s)
        return waits_s

    def _set_due(self) -> None:
        due_at = self._batches_at()
        self.due_at = self._replies_at if self.replies.items and self._replies_at < due_at else due_at

    def _batches_at(self) -> float:
        pool, serves = self.pool, self.rules.serves_a_batch
        if self.prompts.items:
            return self._batched_at + pool.unit_s * pool.strain.thrift / serves
        return self._batched_at + pool.lineup.proof_batch_s / serves if any(self.proofs.queues) else inf

    def _serve_prompts(self, now: float) -> bool:
        """Returns whether it stopped only to let the event loop turn."""
        most, first = self._ration.rows(now), self.prompts.items[0][0]
        if first.job and first.order <= first.job.arrived_at:  # After a failover, a reader waits for it.
            most = self.rules.most_rows_a_serve
        self.pool.size_prompt_batches(len(self.prompts.items))
        rows = self.prompts.serve(self.plan_prompt, most, now)
        self._ration.spend(rows)
        self._send_planned(Purpose.BATCH, now)
        return rows == self.rules.most_rows_a_serve

    def plan_reply(self, row: JobRow, picks: int, now: float, avoided_seat: int = NOBODY) -> bool:
        pool, rules = self.pool, self.rules
        if self._next_door and self._join_next_door(row, picks):
            return True
        longest_queue_s = rules.longest_queue_units * pool.unit_s
        call_cost_s = rules.call_cost_rows * pool.reply_s * pool.strain.thrift
        limits = rules.deadline_stretch, longest_queue_s, call_cost_s
        return self._add(row, kernels.cover(pool.lineup, row.slices, picks, avoided_seat, *limits, now))

    def plan_prompt(self, row: JobRow, picks: int, now: float) -> bool:
        pool = self.pool
        if self._next_door and self._join_next_door(row, picks):
            return True
        if pool.uncovered and row.picks_in(pool.uncovered) & picks:
            return self.plan_reply(row, picks, now)  # Which takes a last resort.
        return self._add(row, kernels.fill(pool.lineup, row.slices, picks, now))

    def _add(self, row: JobRow, shares: list[kernels.Share]) -> bool:
        for place, picks in shares:
            holder = self.pool.holders[place]
            if holder in self._planned:
                self._planned[holder].append((row, picks))
            else:
                self._planned[holder] = [(row, picks)]
                if holder.device.is_next_door:
                    self._next_door.append(holder)
        return bool(shares)

    def _join_next_door(self, row: JobRow, picks: int) -> bool:
        """Such a holder's time goes on reading weights, which it does once for all the rows of a call."""
        layer, shares = self.pool.layer, []
        for holder in self._next_door:
            has_room = (len(self._planned[holder]) + 1) * layer.top_k <= layer.max_pieces
            if has_room and (held := row.picks_in(holder.slices) & picks):
                shares.append((holder, held))
                picks ^= held
        if not picks:
            for holder, held in shares:
                self._planned[holder].append((row, held))
        return not picks

    def _send_planned(self, purpose: Purpose, now: float, hedge: bool = False) -> None:
        planned, self._planned, self._next_door = self._planned, {}, []
        for holder, items in planned.items():
            self.send_sums(holder, items, purpose, now, hedge)

    def send_sums(self, holder: Holder, items: list[Item], purpose: Purpose, now: float, hedge: bool) -> None:
        """A sum's proofs queue for any holder when it leaves, unless it is to bring them itself."""
        wants = BOTH if self.brings_proofs(holder) else SUMS
        self.calls.send(holder, wants, items, purpose, now, hedge)
        for row, picks in items:
            if wants == SUMS:
                self.proofs.add(row, picks)
            if not row.sent:
                row.sent = True
                self.rows_sent += 1
                if trial := self.trials.choose(holder, row, picks):
                    self._send_trial(*trial, now)

    def brings_proofs(self, holder: Holder) -> bool:
        return holder.device.is_next_door

    def _send_trial(self, holder: Holder, item: Item, now: float) -> None:
        standing, (row, picks) = holder.device.standing, item
        if standing.doubted and standing.most_missed == PROOFS:
            pieces = [(row, pick) for pick in self.pool.layer.each_pick if pick & picks]
            self.calls.send(holder, PROOFS, pieces, Purpose.TRIAL, now)
        else:
            self.send_sums(holder, [item], Purpose.TRIAL, now, hedge=False)
