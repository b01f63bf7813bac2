"""Messages on their way to one engine. A packet costs both ends, and the network, more than a row does.

So a verdict waits for the next answer. And while frames queue, an answer waits a moment for the engine's
other replies here. Those that leave together come back together at the next layer, so chats form
platoons by themselves. A row that is late is left behind, and holds up nobody for longer than that moment.
"""

from math import inf
from typing import Protocol

from shoal.wire.peers import Message


class Link(Protocol):
    """To an engine or a market."""

    def send(self, message: Message) -> None: ...

    def close(self) -> None: ...


class Outbox:
    def __init__(self, link: Link, platoon_jobs: int) -> None:
        self.due_at = inf
        self._link, self._platoon_jobs = link, platoon_jobs
        self._waiting: list[Message] = []
        self._replies_owed = self._replies_held = 0

    def send(self, message: Message) -> None:
        self._waiting.append(message)
        self.flush()

    def send_by(self, message: Message, due_at: float) -> None:
        self._waiting.append(message)
        self.due_at = min(self.due_at, due_at)

    def owe_reply(self) -> None:
        self._replies_owed += 1

    def forget_reply(self) -> None:
        self._replies_owed -= 1

    def send_reply(self, answer: Message, hold_s: float, now: float) -> None:
        self._replies_owed -= 1
        self._replies_held += 1
        if hold_s and self._replies_owed and self._replies_held < self._platoon_jobs:
            self.send_by(answer, now + hold_s)
        else:
            self.send(answer)

    def flush(self) -> None:
        for message in self._waiting:
            self._link.send(message)
        self._waiting.clear()
        self._replies_held, self.due_at = 0, inf
