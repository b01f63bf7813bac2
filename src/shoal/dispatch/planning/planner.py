"""Takes each pool's new and waiting work to its policy."""

from collections.abc import Callable, Generator

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.planning.calls import BATCH, REPLY, Call, Caller
from shoal.dispatch.planning.intake import Intake
from shoal.dispatch.planning.layer import PoolKey, ServedLayer
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.planning.probation import Probation
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Ints, Tables, Wait

MakePolicy = Callable[[Pool, Tables, Caller, Rules], Policy]
# Work that lets frames be read at each `yield`, and is sent the time when it goes on.
Parts = Generator[None, float, None]
Waiting = list[tuple[Policy, Ints, int]]  # Each pool's first rows, in order, and how many wait in all.
NO_ROWS, EVERY_ROW = (np.zeros(0, np.int64), 0), 1 << 31


class Planner:
    def __init__(self, tables: Tables, caller: Caller, rules: Rules, make_policy: MakePolicy) -> None:
        self.policies: dict[PoolKey, Policy] = {}  # In the order of their pools' numbers.
        self.caller, self.probation, self.intake = caller, Probation(rules), Intake(tables, rules)
        self.rows_wait = False
        self.is_cut_short = False  # Some wait only to let the event loop turn.
        self.queued_s = 0.0  # How long replies' rows have waited for holders, in all.
        self._tables, self._rules, self._make_policy = tables, rules, make_policy
        self._with_new_rows: dict[Policy, None] = {}
        self._opened, self._prompts_may_go, self._replies_are_left = 0, True, False
        self._waited = {wait: set[int]() for wait in Wait}  # Pools' numbers.
        self._closed: list[Pool] = []  # Their holders are leaving.
        self.served_at = 0.0

    def open(self, key: PoolKey, layer: ServedLayer) -> None:
        self._opened += 1
        self._tables.widen(layer.top_k)
        pool = Pool(self._opened, key, layer, self._tables.seats, self._rules)
        self.policies[key] = self._make_policy(pool, self._tables, self.caller, self._rules)

    def close(self, key: PoolKey) -> None:
        self._with_new_rows.pop(policy := self.policies.pop(key), None)
        self._closed.append(policy.pool)

    def free_pools(self, now: float) -> None:
        """A pool and the holders that it last ranked keep each other alive, and with them the check keys."""
        for pool in [pool for pool in self._closed if pool.is_empty]:
            pool.arrange(now)
            self._closed.remove(pool)

    def policy_of(self, pool: Pool) -> Policy | None:
        policy = self.policies.get(pool.key)
        return policy if policy and policy.pool is pool else None

    def on_probation(self) -> set[str]:
        """The devices that some pool has set aside."""
        return {holder.device.id for policy in self.policies.values() for holder in policy.pool.on_probation}

    def place(self, policy: Policy, head: int, count: int, is_reply: bool) -> None:
        rows = policy.new_replies if is_reply else policy.new_prompts
        if count == 1:
            rows.append(head)
        else:
            rows.extend(range(head, head + count))
        self._with_new_rows[policy] = None

    def pass_on(self, call: Call, now: float) -> None:
        """Someone else must answer for the call's picks."""
        if not call.passed_on and call.purpose in (REPLY, BATCH):
            call.passed_on = True
            if policy := self.policy_of(call.holder.pool):
                self.rows_wait |= policy.place_again(call, now)

    def serve_new(self, now: float) -> None:
        """Replies that were cut short go on at each tick. A round of all other work can take many."""
        were_left = self._replies_are_left
        for policy in self._with_new_rows:
            policy.serve_new(now, self._prompts_may_go)
            self._replies_are_left |= policy.is_cut_short and bool(policy.pool.waiting_replies)
            if policy.pool.waiting_replies or policy.pool.waiting_prompts:
                self.rows_wait = True
                self._note_cut(policy)
                self._waited[Wait.REPLY_SUMS].add(policy.pool.number)
                self._waited[Wait.PROMPT_SUMS].add(policy.pool.number)
        self._with_new_rows.clear()
        if were_left:
            self._serve_replies(now)

    def serve_waiting(self, now: float) -> Parts:
        """A row's masks say what it waits for, so no queue is kept."""
        waited_s, self.served_at = min(now - self.served_at, self._rules.review_s), now
        self.rows_wait = self.is_cut_short = False
        self.queued_s += self._serve_replies(now) * waited_s
        self.intake.before_deal()
        for policy, proofs, _ in self._waiting(Wait.ANY_PROOFS):
            if len(proofs):
                policy.deal(proofs, now)
            else:
                policy.pool.queued.fill(0)
            while policy.dealt:
                now = yield
                policy.send_dealt(now)
        self._prompts_may_go = not (self._replies_are_left or self.intake.is_full)
        for policy, prompts, count in self._waiting_prompts():
            pool = policy.pool
            placed = (
                len(prompts) - policy.serve_prompts(prompts, now) if self._prompts_may_go and count else 0
            )
            pool.waiting_prompts = count - placed
            self._keep_prompts_share(pool, prompts, placed, now)
            self._note_cut(policy)
            self.rows_wait |= bool(pool.waiting_prompts)

    def _serve_replies(self, now: float) -> int:
        """Returns how many rows had waited."""
        self._replies_are_left, count = False, 0
        for policy, replies, _ in self._waiting(Wait.REPLY_SUMS):
            count += len(replies)
            policy.pool.waiting_replies = len(replies) and policy.serve_replies(replies, now)
            self.rows_wait |= bool(policy.pool.waiting_replies)
            self._replies_are_left |= policy.is_cut_short
            self._note_cut(policy)
        return count

    def _note_cut(self, policy: Policy) -> None:
        self.is_cut_short |= policy.is_cut_short
        policy.is_cut_short = False

    def _keep_prompts_share(self, pool: Pool, prompts: Ints, placed: int, now: float) -> None:
        """Replies alone can keep every holder from being free. Then the first prompts go as replies do."""
        rules, rows = self._rules, self._tables.rows
        passed = max(pool.passed_replies, -rules.passing_replies * rules.most_rows_a_serve)
        pool.passed_replies = passed - rules.passing_replies * placed if pool.waiting_prompts else 0
        if pool.passed_replies <= 0 or pool.ranking.unserved.any():
            return
        for head in dict.fromkeys(rows.head[prompts[rows.unplaced[prompts] != 0]].tolist()):
            bundle = rows.bundle[head]
            if now - bundle.arrived_at < rules.longest_queue_units * pool.ranking.unit_s:
                continue
            if pool.passed_replies < (due := rules.passing_replies * bundle.count):
                return
            pool.passed_replies -= due
            rows.is_reply[head], rows.order[head : head + bundle.count] = True, now

    def _waiting_prompts(self) -> Waiting:
        """A serve looks at only the first few, so that a backlog costs little. But it skips stuck ones."""
        if not self._prompts_may_go:
            return self._waiting(Wait.PROMPT_SUMS, 1)
        found = self._waiting(Wait.PROMPT_SUMS, self._rules.most_rows_a_serve + self._rules.most_passed_over)
        if any(count > len(rows) and policy.pool.ranking.lacks_holders for policy, rows, count in found):
            found = [*self._waiting(Wait.PROMPT_SUMS), *(each for each in found if not each[2])]
        return found

    def _waiting(self, wait: Wait, most: int = EVERY_ROW) -> Waiting:
        """Of the pools whose rows wait, or did the last time."""
        found = _kernels.find_waiting(self._tables.bound, wait, most)
        if not (found or self._waited[wait]):
            return []
        by_pool = {number: (np.frombuffer(rows, np.int64), count) for number, rows, count in found}
        numbers, self._waited[wait] = self._waited[wait] | by_pool.keys(), set(by_pool)
        return [
            (policy, *by_pool.get(policy.pool.number, NO_ROWS))
            for policy in self.policies.values()
            if policy.pool.number in numbers
        ]
