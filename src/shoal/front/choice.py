"""Which engine gets a chat. No I/O.

Every front ranks the engines alike for one conversation (rendezvous hashing), so each turn finds
the engine that has the prefix of the last, and an engine that comes or goes moves only its own.
"""

import hashlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from typing import TypeVar

# Far enough above the mean that chance alone rarely costs a conversation its cached prefix.
CROWDED_FACTOR = 1.25
CROWDED_SLACK = 8


@dataclass(eq=False)
class EngineLoad:
    """What a front knows of an engine: its last report, and what this front has sent it since."""

    name: str
    coordinator: str
    up: bool = field(default=False, init=False)
    chats: int = field(default=0, init=False)
    room: int = field(default=0, init=False)
    _unconfirmed: int = field(default=0, init=False)

    def report(self, chats: int, room: int) -> None:
        self.up = True
        self.chats, self.room = chats + self._unconfirmed, room - self._unconfirmed

    def reserve(self) -> None:
        """Count a chat that the engine's reports don't show yet."""
        self._unconfirmed += 1
        self.chats += 1
        self.room -= 1

    def confirm(self) -> None:
        """The engine has the reserved chat, so its next report will show it."""
        self._unconfirmed -= 1

    def release(self) -> None:
        """The reserved chat did not come to run here."""
        self._unconfirmed -= 1
        self.chats -= 1
        self.room += 1


E = TypeVar("E", bound=EngineLoad)


def rank(engines: Iterable[E], affinity: bytes) -> list[E]:
    """The engines that are up, in this conversation's order."""
    return sorted(
        (engine for engine in engines if engine.up),
        key=lambda engine: hashlib.blake2b(affinity + engine.name.encode(), digest_size=8).digest(),
    )


def choose(ranked: Sequence[E]) -> E | None:
    """The first engine that has room and is not crowded, else the first that has room."""
    with_room = [engine for engine in ranked if engine.room > 0]
    if not with_room:
        return None
    crowded = CROWDED_FACTOR * sum(engine.chats for engine in ranked) / len(ranked) + CROWDED_SLACK
    return next((engine for engine in with_room if engine.chats <= crowded), with_room[0])


def mirror_of(engine: E, ranked: Sequence[E]) -> str | None:
    """The next engine in the order that would outlive this one's coordinator."""
    place = ranked.index(engine)
    following = [*ranked[place + 1 :], *ranked[:place]]
    return next((other.name for other in following if other.coordinator != engine.coordinator), None)
