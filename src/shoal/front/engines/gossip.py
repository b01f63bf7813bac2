"""What fronts tell each other: what clients saw, which hung up, unsaved answers and readings, jobs.

Any engine passes it on. Losing any of it costs only time, or the second copy of an answer or a reading.
"""

import asyncio
import contextlib
import hashlib
import time
import uuid
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import msgspec

from shoal.front.engines.links import Engines, RemoteEngine
from shoal.front.ids.answers import Successor
from shoal.front.ids.orphans import Orphan, Orphans
from shoal.front.traffic import RecentTraffic
from shoal.wire.chat_messages import GossipMessage

WINDOW_KEPT_S = 3.0


class _Handoff(msgspec.Struct, rename={"successor": "heir"}):
    id: bytes
    successor: str
    unsaved: bytes


class _News(msgspec.Struct, omit_defaults=True, rename={"handoff": "bequest"}):
    front: str
    window: RecentTraffic | None = None
    orphaned: Orphan | None = None
    adopted: Orphan | None = None
    handoff: _Handoff | None = None
    inherited: bytes = b""  # The id of a handoff that is safe with its successor.
    jobs: bytes = b""
    keeper: str = ""  # The front that is to keep
    copy: bytes = b""  # these readings.


class Route(NamedTuple):
    front: str
    engine: RemoteEngine


def coordinator_of(front: str) -> str:
    return front.partition("/")[0]


def _route(front: str, ranked: list[RemoteEngine]) -> Route:
    """By that front's own engine if it can, so that no third coordinator's freeze loses a message."""
    return Route(
        front, next((each for each in ranked if each.coordinator == coordinator_of(front)), ranked[0])
    )


class Gossip:
    def __init__(self, front: str, engines: Engines) -> None:
        self._front, self._engines = front, engines
        self._orphans = Orphans()
        self._windows: dict[str, tuple[float, RecentTraffic]] = {}  # Each with its expiry.
        self._handoffs: dict[bytes, asyncio.Event] = {}
        # It gets an answer, and what to call once that is safe.
        self.on_handoff: Callable[[bytes, Callable[[], None]], None] = lambda unsaved, confirm: None
        self.on_jobs: Callable[[bytes], None] = lambda news: None
        self.on_copy: Callable[[bytes], None] = lambda copy: None
        self._keeper: Route | None = None  # Until the next tick.
        engines.on_gossip = self._hear

    @property
    def others_windows(self) -> list[RecentTraffic]:
        return [window for expiry_s, window in self._windows.values() if expiry_s > time.monotonic()]

    def abandon(self, orphan: Orphan) -> None:
        self._orphans.add(orphan, time.monotonic())
        self._tell(_News(self._front, orphaned=orphan))

    def adopt(self, likeness: bytes) -> Orphan | None:
        if orphan := self._orphans.find(likeness):
            self._orphans.remove(orphan)
            self._tell(_News(self._front, adopted=orphan))
        return orphan

    def successors(self) -> Iterator[Successor]:
        """A front of each other coordinator. The next is always the one that was heard last."""
        left = set(self._windows)
        name = self._front  # Siblings share a disk, and a fate.
        while left := {each for each in left if coordinator_of(each) != coordinator_of(name)}:
            name = max(left, key=lambda each: self._windows[each][0])
            if self._windows[name][0] < time.monotonic():
                return
            yield partial(self._hand_off, name)

    async def _hand_off(self, successor: str, unsaved: bytes, timeout_s: float) -> bool:
        handoff = _Handoff(uuid.uuid4().bytes, successor, unsaved)
        inherited = self._handoffs[handoff.id] = asyncio.Event()
        try:
            self._tell(_News(self._front, handoff=handoff))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await inherited.wait()
        finally:
            del self._handoffs[handoff.id]
        return inherited.is_set()

    def route_to_keeper(self) -> Route | None:
        """To the same front of another coordinator for as long as that is heard, and its engine reached."""

        def rank(route: Route) -> tuple[bool, bytes]:
            is_direct = route.engine.coordinator == coordinator_of(route.front)
            return is_direct, hashlib.blake2s(f"{self._front} {route.front}".encode()).digest()

        if not (self._keeper and self._keeper.engine.up):
            own, now_s = coordinator_of(self._front), time.monotonic()
            heard = [name for name, (expiry_s, _) in self._windows.items() if expiry_s > now_s]
            others = [name for name in heard if coordinator_of(name) != own]
            ranked = self._engines.ranked(self._front.encode()) if others else []
            self._keeper = max((_route(name, ranked) for name in others), key=rank) if ranked else None
        return self._keeper

    def send_copy(self, route: Route, copy: bytes) -> None:
        news = _News(self._front, keeper=route.front, copy=copy)
        route.engine.send(GossipMessage(msgspec.msgpack.encode(news), route.front))

    def tick(self, window: RecentTraffic, now_s: float) -> None:
        self._keeper = None
        self._orphans.expire(now_s)
        self._tell(_News(self._front, window=window))

    def tell_of_jobs(self, news: bytes) -> None:
        self._tell(_News(self._front, jobs=news))

    def _tell(self, news: _News) -> None:
        if ranked := self._engines.ranked(self._front.encode()):
            to, engine = _route(news.handoff.successor if news.handoff else "", ranked)
            engine.send(GossipMessage(msgspec.msgpack.encode(news), to))

    def _hear(self, data: bytes) -> None:
        news, now_s = msgspec.msgpack.decode(data, type=_News), time.monotonic()
        if news.front == self._front:
            return
        if news.orphaned:
            self._orphans.add(news.orphaned, now_s)
        if news.adopted:
            self._orphans.remove(news.adopted)
        if (handoff := news.handoff) and handoff.successor == self._front:
            confirmation = _News(self._front, inherited=handoff.id)
            self.on_handoff(handoff.unsaved, lambda: self._tell(confirmation))
        if inherited := self._handoffs.get(news.inherited):
            inherited.set()
        if news.keeper == self._front:
            self.on_copy(news.copy)
        if news.jobs:
            self.on_jobs(news.jobs)
        if news.window:
            self._windows[news.front] = now_s + WINDOW_KEPT_S, news.window
