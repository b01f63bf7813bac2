"""A link to a steward, from one of its roles or from another steward."""

import asyncio
import itertools
from collections.abc import Callable, Sequence

import msgspec

from shoal.cluster.endings.entries import Entry
from shoal.cluster.endings.writer import wait_for_stewards
from shoal.cluster.state import (
    Answer,
    Ask,
    Banned,
    Confirmed,
    Damage,
    Follow,
    FromSteward,
    Neighbours,
    Question,
    State,
    ToSteward,
    Uncovered,
    View,
)
from shoal.store.base import StoreAway
from shoal.wire.peers import Dialer, Link, Security

TIMEOUT_S = 5.0
ANSWER_TIMEOUT_S = 3.0

News = State | View | Confirmed | Uncovered | Banned | Damage | Neighbours


class StewardLink:
    def __init__(
        self, host: str, port: int, security: Security, follow: Follow, on_news: Callable[[News], None]
    ) -> None:
        self._on_news = on_news
        self._ids = itertools.count()
        self._asked: dict[int, asyncio.Future[bytes | None]] = {}
        self._dialer = Dialer(
            host,
            port,
            security,
            FromSteward,
            self._receive,
            on_open=lambda link: link.send(follow),
            timeout_s=TIMEOUT_S,
        )

    @property
    def open(self) -> bool:
        return self._dialer.link is not None

    def send(self, message: ToSteward) -> None:
        if self._dialer.link:
            self._dialer.link.send(message)

    async def ask(
        self, what: Question, stamp: int = 0, entries: bytes = b"", store: str = ""
    ) -> bytes | None:
        """JSON, or None if no answer comes."""
        if self._dialer.link is None:
            return None
        question = Ask(next(self._ids), what, stamp, entries, store)
        answer = self._asked[question.id] = asyncio.Future[bytes | None]()
        self.send(question)
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                return await answer
        except TimeoutError:
            return None
        finally:
            del self._asked[question.id]

    async def have_copied(self, stamp: int, everywhere: bool, among_members: bool = False) -> bool:
        """As `Endings` asks it. No restore reads the members' log, so there it counts as no copy."""
        answer = await self.ask("copy everywhere" if everywhere else "copy", stamp)
        if among_members and answer != b"true":
            raise StoreAway("too few coordinators' folders could save that")
        return await wait_for_stewards(stamp, everywhere) if answer is None else answer == b"true"

    async def hand_over(self, entries: Sequence[Entry]) -> bool:
        return await self.ask("keep", entries=msgspec.msgpack.encode(entries)) == b"true"

    def close(self) -> None:
        self._dialer.close()

    def _receive(self, link: Link, message: FromSteward) -> None:
        if not isinstance(message, Answer):
            self._on_news(message)
        elif (answer := self._asked.get(message.id)) and not answer.done():
            answer.set_result(message.json)
