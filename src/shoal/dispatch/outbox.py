"""Messages on their way to one engine. A packet costs more than a row does.

So a verdict waits for the next answer. And while frames queue in the network, an answer waits a moment for
its engine's other replies here, if they are so many that one should come meanwhile. Those that leave together
come back together at the next layer, and share calls there. So chats form batches by themselves, and a late
row is left behind.
"""

from collections import deque
from math import inf
from typing import Protocol

from shoal.dispatch.load import Load
from shoal.dispatch.loans import Sum
from shoal.dispatch.rules import Rules
from shoal.model.experts.proof import add_up
from shoal.wire.peers import Message
from shoal.wire.row_messages import ExpertOutput


class Link(Protocol):
    """To an engine or a market."""

    def send(self, message: Message) -> None: ...

    def close(self) -> None: ...


class Unadded(Message, gc=False):
    """An `ExpertOutput` with each row's sums in place of their total."""

    bundle: int
    checked: bool
    sums: list[list[bytes | Sum]]
    hidden: int

    def added(self) -> ExpertOutput:
        if len(rows := self.sums) == 1 and len(rows[0]) == 1:
            return ExpertOutput(self.bundle, self.checked, bytes(rows[0][0]))
        totals = add_up([[*map(bytes, sums)] for sums in rows], self.hidden)
        return ExpertOutput(self.bundle, self.checked, totals)


class Ported:
    """A link at a porter. It takes `Unadded` answers, so that another core adds them."""


class Outbox:
    def __init__(self, link: Link) -> None:
        self.is_ported = isinstance(link, Ported)
        self.held: list[Message] = []
        self.replies_owed = 0
        self.batch: list[float] = []  # When each reply that is held was ready.
        self.held_until = inf  # When the batch must leave.
        self._link = link

    def send(self, message: Message) -> None:
        self.held.append(message)
        self.flush()

    def send_news(self, news: Message) -> None:
        """It waits for an answer too, but only until the next news."""
        is_overdue = bool(self.held) and self.held_until == inf
        self.held.append(news)
        if is_overdue or not self.replies_owed:
            self.flush()

    def flush(self) -> None:
        for message in self.held:
            self._link.send(message)
        self.held.clear()
        if self.batch:
            self.batch, self.held_until = [], inf


class AnswerBatcher:
    """They are for the network alone. Where frames wait for this process, they would make that worse."""

    def __init__(self, load: Load, rules: Rules) -> None:
        self.held_s = 0.0  # How long replies have waited in them.
        self._waiting: deque[tuple[float, Outbox]] = deque()  # Each with when it must leave.
        self._load, self._rules = load, rules

    def join(self, engine: Outbox, row_s: float, took_s: float, now: float) -> None:
        """A reply's answer has been put in its outbox, after `took_s`. `row_s` is what an idle row takes."""
        hold_s = self._load.crowding * self._rules.hold_rows * row_s
        engine.batch.append(now)
        if engine.replies_owed * hold_s <= took_s or len(engine.batch) >= self._rules.most_batched_answers:
            self.release(engine, now)
        elif engine.held_until == inf:
            engine.held_until = now + hold_s
            self._waiting.append((engine.held_until, engine))

    def release(self, engine: Outbox, now: float) -> None:
        self.held_s += now * len(engine.batch) - sum(engine.batch)
        engine.flush()

    def release_due(self, now: float) -> float:
        """Returns when to look again."""
        while self._waiting:
            due_at, engine = self._waiting[0]
            if due_at == engine.held_until:
                if due_at > now:
                    return due_at
                self.release(engine, now)
            self._waiting.popleft()
        return inf
