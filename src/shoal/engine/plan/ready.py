"""The passes that can be computed now, and the batches that are planned from them."""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Iterable

from shoal.engine.chat import Chat, Pass, Turn
from shoal.engine.drafts.multi_token import Chain
from shoal.engine.rules import FADING, TIMER_S, Rules
from shoal.engine.run.batch import Batch, Sampling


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
    """Replies and prompts are batched apart, so that a reply never waits for a prompt's batch.

    An urgent batch and another may run at once. A position of a chat is only ever written by one kind.
    """

    def __init__(self, rules: Rules) -> None:
        self.replies: list[Pass] = []
        self.prompts: list[tuple[Turn, int, int, Pass]] = []  # A heap.
        self.parked: list[Pass] = []  # At the head, until another process has worked out their grammar.
        self._look_at = 0.0
        self._waits = Counter[int]()  # By layer: the batches that its ready replies have waited, in all.
        self._serial = itertools.count()
        self.costs = {True: Cost(), False: Cost()}  # By urgency.
        self._budget_s = rules.prefill_budget_s

    def trunk_share(self, row_s: float) -> float:
        """What the trunk takes for a lone row, whose weight is three, over what idle devices do."""
        return 3 * self.costs[True].unit_s / row_s if row_s else 0.0

    def add(self, pass_: Pass) -> None:
        if pass_.layer == pass_.version.layers and pass_.scored and not _can_sample(pass_):
            self.parked.append(pass_)
        elif pass_.is_reply:
            self.replies.append(pass_)
        else:
            heapq.heappush(self.prompts, (pass_.chat.turn, pass_.start, next(self._serial), pass_))

    def look_at_parked(self, now: float) -> float:
        """Returns when to look again."""
        if now >= self._look_at:
            parked, self.parked, self._look_at = self.parked, [], now + 2 * TIMER_S
            for pass_ in parked:
                if pass_.live:
                    self.add(pass_)
        return self._look_at

    def plan_decode(self, chats: Iterable[Chat]) -> Batch | None:
        """All that are ready, of one version, and of one layer if that is wide. One may be out at a time."""
        passes, self.replies = self.replies, []
        if not passes:
            return None
        return self._batch(True, self._choose_layer(passes, chats) if passes[0].version.is_wide else passes)

    def _choose_layer(self, passes: list[Pass], chats: Iterable[Chat]) -> list[Pass]:
        """The layer whose replies have waited longest, times the group that they are about to form.

        Rows of one layer share the reading of its weights. That group is they and those a layer ahead. So a
        straggler hurries back to its group, and a large group catches up with a small one and takes it along.
        Groups thus grow until the trunk keeps up, and it never idles. The others stay ready.
        """
        ready = Counter(pass_.layer for pass_ in passes)
        newest = (chat.passes[-1] for chat in chats if chat.passes)
        bound_for = Counter(pass_.layer for pass_ in newest if pass_.is_reply)
        self._waits.update(ready)
        layer = max(ready, key=lambda at: self._waits[at] / ready[at] * (ready[at] + bound_for[at + 1]))
        del self._waits[layer]
        self.replies = [pass_ for pass_ in passes if pass_.layer != layer]
        return [pass_ for pass_ in passes if pass_.layer == layer]

    def plan_prefill(self) -> Batch | None:
        """In their turn, as many as fit the budget, and at least one."""
        passes: list[Pass] = []
        left_s, unit_s = self._budget_s, self.costs[False].unit_s
        while self.prompts:
            pass_ = self.prompts[0][-1]
            if pass_.live:
                left_s -= pass_.weight * unit_s
                if passes and left_s < 0:
                    break
                passes.append(pass_)
            heapq.heappop(self.prompts)
        return self._batch(False, passes) if passes else None

    def _batch(self, is_urgent: bool, passes: list[Pass]) -> Batch:
        version = passes[0].version
        advancing, steps, samplings, chains = [], [], [], []
        weight = 0.0
        for pass_ in passes:
            if not pass_.live:
                continue
            if pass_.version is not version:
                self.add(pass_)
            elif pass_.layer < version.layers:
                advancing.append(pass_)
                steps.append((pass_.cache, pass_.hidden, pass_.start, pass_.layer, pass_.expert_output))
                weight += pass_.weight
            elif isinstance(pass_, Chain):
                chains.append(pass_)
                weight += pass_.weight
            else:
                token_buffer = pass_.chat.token_buffer
                assert not pass_.scored or token_buffer.sampled == pass_.end - pass_.scored + 1
                samplings.append(Sampling(pass_, token_buffer.tokens, token_buffer.digest))
                weight += (2 + pass_.scored) * version.head_weight + version.shape.draft_layers * pass_.weight
        weight = weight or 1.0
        expected_s = weight * self.costs[is_urgent].unit_s
        return Batch(
            is_urgent, version.trunk, advancing, steps, samplings, weight, expected_s, version.is_wide, chains
        )


def _can_sample(pass_: Pass) -> bool:
    token_buffer = pass_.chat.token_buffer
    return pass_.chat.sampler.is_ready(token_buffer.tokens, token_buffer.sampled, pass_.scored)
