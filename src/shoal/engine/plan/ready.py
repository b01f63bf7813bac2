"""The passes that can be computed now, and the batches that are planned from them."""

import heapq
import itertools
import math
from typing import NamedTuple

from shoal.engine.chat import Pass, PromptOrder
from shoal.engine.plan.company import Company
from shoal.engine.rules import Rules
from shoal.engine.run.batch import Sampling, TrunkWork

LONE_ROW_WEIGHT = 3
COST_MEMORY = 0.95  # After each batch.


class Batch(NamedTuple):
    is_urgent: bool
    advancing: list[Pass]
    sampling: list[Pass]
    work: TrunkWork
    weight: float
    expected_s: float


class Cost:
    """Learns how long a batch of some weight takes."""

    def __init__(self) -> None:
        self.unit_s = math.inf
        self._took_s = self._weight = 0.0

    @property
    def batch_s(self) -> float:
        return (1 - COST_MEMORY) * self._took_s

    def learn(self, weight: float, took_s: float) -> None:
        self._took_s = COST_MEMORY * self._took_s + took_s
        self._weight = COST_MEMORY * self._weight + weight
        self.unit_s = self._took_s / self._weight


class Ready:
    """Replies and prompts are batched apart, so that a reply never waits for a prompt's batch.

    An urgent batch and another may run at once. A position of a chat is only ever written by one kind.
    """

    def __init__(self, rules: Rules) -> None:
        self.company = Company(rules)
        self.replies: list[Pass] = []
        self.prompts: list[tuple[PromptOrder, int, int, Pass]] = []  # A heap.
        self.parked: list[Pass] = []  # At the head, until another process has worked out their grammar.
        self._serial = itertools.count()
        self._costs = {True: Cost(), False: Cost()}

    @property
    def reply_batch_s(self) -> float:
        return self._costs[True].batch_s

    def trunk_share(self, row_s: float) -> float:
        """What the trunk takes for a lone row, over what idle devices do."""
        return LONE_ROW_WEIGHT * self._costs[True].unit_s / row_s if row_s else 0.0

    def add(self, pass_: Pass) -> None:
        chat = pass_.chat
        if chat.samples_slowly and pass_.layer == chat.version.shape.layers and not _can_sample(pass_):
            self.parked.append(pass_)
        elif not pass_.is_reply:
            heapq.heappush(self.prompts, (chat.turn, pass_.start, next(self._serial), pass_))
        elif chat.samples_slowly and pass_.layer == chat.version.shape.layers:
            heapq.heappush(self.prompts, (PromptOrder(), 0, next(self._serial), pass_))
        else:
            self.replies.append(pass_)

    def look_at_parked(self) -> None:
        parked, self.parked = self.parked, []
        for pass_ in parked:
            if pass_.live:
                self.add(pass_)

    def plan_replies(self, now: float) -> Batch | None:
        """All that are ready, of one version."""
        ready = self.replies if self.company.is_idle else self.company.gather(self.replies, now)
        passes = [pass_ for pass_ in ready if pass_.live]
        if not passes:
            self.replies = []
            return None
        version = passes[0].chat.version
        self.replies = [pass_ for pass_ in passes if pass_.chat.version is not version]
        if self.replies:
            passes = [pass_ for pass_ in passes if pass_.chat.version is version]
        return self._batch(True, passes)

    def plan_prompts(self, budget_s: float) -> Batch | None:
        """In their turn, as many as fit the budget, and at least one."""
        passes: list[Pass] = []
        unit_s = self._costs[False].unit_s
        while self.prompts:
            pass_ = self.prompts[0][-1]
            if pass_.live:
                budget_s -= pass_.weight * unit_s
                if passes and (budget_s < 0 or pass_.chat.version is not passes[0].chat.version):
                    break
                passes.append(pass_)
            heapq.heappop(self.prompts)
        return self._batch(False, passes) if passes else None

    def learn(self, batch: Batch, took_s: float) -> None:
        if batch.weight < math.inf:
            self._costs[batch.is_urgent].learn(batch.weight, took_s)

    def _batch(self, is_urgent: bool, passes: list[Pass]) -> Batch:
        version = passes[0].chat.version
        shape = version.shape
        work = TrunkWork(version.trunk, [], [])
        advancing, sampling = [], []
        weight = 0.0
        for pass_ in passes:
            chat = pass_.chat
            if pass_.layer < shape.layers:
                advancing.append(pass_)
                work.steps.append((chat.sequence.cache, pass_.hidden, pass_.start, pass_.layer, pass_.mixed))
                weight += pass_.weight
            else:
                sampling.append(pass_)
                work.samplings.append(_sampling(pass_))
                weight += math.inf if chat.samples_slowly else (2 + pass_.scored) * version.head_weight
        expected_s = weight * self._costs[is_urgent].unit_s if weight < math.inf else weight
        return Batch(is_urgent, advancing, sampling, work, weight, expected_s)


def _can_sample(pass_: Pass) -> bool:
    tape = pass_.chat.tape
    return pass_.chat.sampler.is_ready(tape.tokens, tape.sampled, pass_.scored)


def _sampling(pass_: Pass) -> Sampling:
    chat, tape = pass_.chat, pass_.chat.tape
    assert pass_.mixed is not None and tape.sampled == pass_.end - pass_.scored + 1
    return Sampling(
        pass_.hidden, pass_.mixed, pass_.scored, chat.sampler, tape.tokens.copy(), tape.sampled, tape.digest
    )
