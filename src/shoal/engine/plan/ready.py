"""The passes that can be computed now, and the batches that are planned from them."""

import heapq
import itertools
import math
from collections import defaultdict

from shoal.engine.chat import Kind, Pass, Turn
from shoal.engine.rules import FADING, TIMER_S, Rules
from shoal.engine.run.batch import Batch, write_orders
from shoal.model.trunk.shares import SHORT, Shares


class Cost:
    """Learns how long a batch of some weight takes."""

    def __init__(self) -> None:
        self.unit_s = math.inf
        self._took_s = self._weight = 0.0

    @property
    def batch_s(self) -> float:
        return (1 - FADING) * self._took_s

    def learn(self, batch: Batch) -> None:
        self._took_s = FADING * self._took_s + batch.took_s
        self._weight = FADING * self._weight + batch.weight
        self.unit_s = self._took_s / self._weight


class Ready:
    """Replies and prompts are batched apart, so that a reply never waits for a prompt's batch."""

    def __init__(self, rules: Rules) -> None:
        self.replies: list[Pass] = []
        self.prompts: dict[int, list[tuple[Turn, int, int, Pass]]] = {}  # Heaps by urgency. None is empty.
        self._shares, self._weights = Shares(), defaultdict[int, float](float)  # Those of each heap.
        # Until another process has worked out their grammar, slots are free, or an abandoned order is back.
        self.parked: list[Pass] = []
        self._look_at = 0.0
        self._serial = itertools.count()
        self.costs = {True: Cost(), False: Cost()}  # By urgency.
        self._budget_s, self._backlog_s = rules.prefill_budget_s, rules.trunk_backlog_s

    def trunk_share(self, row_s: float) -> float:
        """What the trunk takes for a lone row, whose weight is three, over what idle devices do."""
        return 3 * self.costs[True].unit_s / row_s if row_s else 0.0

    def is_backed_up(self, kind: Kind) -> bool:
        """Then more prompts would only wait here, where no account that comes later can pass them."""
        return self._backlog_s < self._weights[SHORT + kind] * self.costs[False].unit_s < math.inf

    def add(self, pass_: Pass) -> None:
        if (
            pass_.layer == pass_.version.layers
            and pass_.scored
            and not pass_.picks
            and not _can_sample(pass_)
        ):
            self.parked.append(pass_)
        elif pass_.is_reply:
            self.replies.append(pass_)
        else:
            turn = Turn() if pass_.is_owed else pass_.chat.turn
            heap = self.prompts.setdefault(pass_.urgency, [])
            heapq.heappush(heap, (turn, pass_.start, next(self._serial), pass_))
            self._weights[pass_.urgency] += pass_.weight

    def look_at_parked(self, now: float) -> float:
        """Returns when to look again."""
        if now >= self._look_at:
            parked, self.parked, self._look_at = self.parked, [], now + 2 * TIMER_S
            for pass_ in parked:
                if pass_.live:
                    self.add(pass_)
        return self._look_at

    def plan_decode(self) -> Batch | None:
        """All that are ready, of one version."""
        passes, self.replies = self.replies, []
        return self._batch(True, passes) if passes else None

    def plan_prefill(self) -> Batch | None:
        """In their turn, as many as fit the budget, and at least one."""
        passes: list[Pass] = []
        left_s, unit_s = self._budget_s, self.costs[False].unit_s
        while self.prompts:
            urgency = self._shares.choose({each: heap[0][-1].weight for each, heap in self.prompts.items()})
            heap = self.prompts[urgency]
            pass_ = heap[0][-1]
            if pass_.live:
                left_s -= pass_.weight * unit_s
                if passes and left_s < 0:
                    break
                passes.append(pass_)
                self._shares.on_served(urgency, pass_.weight, self.prompts)
            heapq.heappop(heap)
            self._weights[urgency] -= pass_.weight
            if not heap:
                del self.prompts[urgency], self._weights[urgency]
        return self._batch(False, passes) if passes else None

    def _batch(self, is_urgent: bool, passes: list[Pass]) -> Batch:
        version = passes[0].version
        own = [pass_ for pass_ in passes if pass_.version is version]
        if len(own) < len(passes):
            for pass_ in passes:
                if pass_.live and pass_.version is not version:
                    self.add(pass_)
        orders, weight = write_orders(version, own, self.parked)
        weight = weight or 1.0
        return Batch(is_urgent, version, orders, weight, weight * self.costs[is_urgent].unit_s)


def _can_sample(pass_: Pass) -> bool:
    token_buffer = pass_.chat.token_buffer
    return pass_.chat.sampler.is_ready(token_buffer.tokens, token_buffer.sampled, pass_.scored)
