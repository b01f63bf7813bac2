"""Takes each pool's new and waiting work to its policy."""

from collections.abc import Callable

import numpy as np

from shoal.dispatch.planning.calls import BATCH, REPLY, Call, Caller
from shoal.dispatch.planning.layer import PoolKey, ServedLayer
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Ints, Tables

MakePolicy = Callable[[Pool, Tables, Caller, Rules], Policy]


class Planner:
    def __init__(self, tables: Tables, caller: Caller, rules: Rules, make_policy: MakePolicy) -> None:
        self.policies: dict[PoolKey, Policy] = {}  # In the order of their pools' numbers.
        self.caller = caller
        self.rows_wait = False
        self.is_cut_short = False  # Some wait only to let the event loop turn.
        self.queued_s = 0.0  # How long replies' rows have waited for holders, in all.
        self._tables, self._rules, self._make_policy = tables, rules, make_policy
        self._with_new_rows: dict[Policy, None] = {}
        self._opened = 0
        self.served_at = 0.0

    def open(self, key: PoolKey, layer: ServedLayer) -> None:
        self._opened += 1
        self._tables.widen(layer.top_k)
        pool = Pool(self._opened, key, layer, self._tables.seats, self._rules)
        self.policies[key] = self._make_policy(pool, self._tables, self.caller, self._rules)

    def close(self, key: PoolKey) -> None:
        self._with_new_rows.pop(self.policies.pop(key), None)

    def policy_of(self, pool: Pool) -> Policy | None:
        policy = self.policies.get(pool.key)
        return policy if policy and policy.pool is pool else None

    def place(self, policy: Policy, head: int, count: int, is_reply: bool) -> None:
        (policy.new_replies if is_reply else policy.new_prompts).extend(range(head, head + count))
        self._with_new_rows[policy] = None

    def pass_on(self, call: Call, now: float) -> None:
        """Someone else must answer for the call's picks."""
        if not call.passed_on and call.purpose in (REPLY, BATCH):
            call.passed_on = True
            if policy := self.policy_of(call.holder.pool):
                self.rows_wait |= policy.place_again(call, now)

    def serve_new(self, now: float) -> None:
        for policy in self._with_new_rows:
            policy.serve_new(now)
            if policy.pool.waiting_replies or policy.pool.waiting_prompts:
                self.rows_wait = True
        self._with_new_rows.clear()

    def serve_waiting(self, now: float) -> None:
        """A row's masks say what it waits for, so no queue is kept."""
        rows, self.is_cut_short = self._tables.rows, False
        unplaced = np.flatnonzero(rows.unplaced != 0)
        is_reply = rows.is_reply[rows.head[unplaced]]
        waiting = unplaced[is_reply], np.flatnonzero(rows.queued != 0), unplaced[~is_reply]
        self.queued_s += len(waiting[0]) * min(now - self.served_at, self._rules.review_s)
        self.served_at, self.rows_wait = now, False
        for policy, replies, proofs, prompts in zip(
            self.policies.values(), *map(self._by_pool, waiting), strict=True
        ):
            pool, policy.is_cut_short = policy.pool, False
            if len(replies) or len(proofs) or len(prompts) or pool.waiting_replies or pool.waiting_prompts:
                policy.serve_waiting(replies, proofs, prompts, now)
                self.is_cut_short |= policy.is_cut_short
                self.rows_wait |= bool(pool.waiting_replies or pool.waiting_prompts)
            else:
                pool.queued.fill(0)

    def _by_pool(self, slots: Ints) -> list[Ints]:
        """Each pool's, in order."""
        if not len(slots):
            return [slots] * len(self.policies)
        rows = self._tables.rows
        slots = slots[np.lexsort((rows.order[slots], rows.pool[slots]))]
        numbers = [policy.pool.number + end for policy in self.policies.values() for end in (0, 1)]
        edges = rows.pool[slots].searchsorted(numbers).tolist()
        return [slots[start:end] for start, end in zip(edges[::2], edges[1::2], strict=True)]
