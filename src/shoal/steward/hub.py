"""A steward's links: it feeds its own roles, and trades news with the other coordinators' stewards."""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable
from typing import Any

import msgspec
from msgspec.structs import replace

from shoal.cluster.endings.entries import Entry
from shoal.cluster.endings.writer import COPY_TIMEOUT_S
from shoal.cluster.state import (
    Answer,
    Ask,
    Banned,
    Confirmed,
    Damage,
    Follow,
    Metrics,
    Neighbour,
    Neighbours,
    State,
    ToSteward,
    Uncovered,
    View,
)
from shoal.config.settings import STEWARD, WORKING_KINDS, Address
from shoal.process.role import Role
from shoal.process.steward_link import TIMEOUT_S, News, StewardLink
from shoal.steward.copier import Copier
from shoal.wire.peers import Link, serve

METRICS_KEPT_S = 3.0
COPIES = 2  # Of a user's act, before it is confirmed. So any one folder may be lost.


def _present(state: State) -> set[str]:
    """A fleet that is away has no leader to drop its coordinators from its card."""
    others = (each for each in state.fleets if each.name != state.fleet and not each.is_away)
    return set(state.addresses).union(*(each.addresses for each in others))


class Hub:
    def __init__(
        self,
        role: Role,
        on_rumour: Callable[[State], None],
        own_status: Callable[[], dict[str, Any] | None],
        copier: Copier,
    ) -> None:
        self._copier = copier
        self._role, self._on_rumour, self._own_status = role, on_rumour, own_status
        self._followers: dict[Link, str] = {}
        self._peers: dict[Address, StewardLink] = {}
        self._addresses: dict[str, Address] = {}  # Of those peers.
        self._leader: StewardLink | None = None
        self._fewest_copies = 1  # Of an entry that the store's log has too.
        self._uncovered: dict[Address, Uncovered] = {}  # A peer's may come before it is known to lead.
        self._metrics: dict[Link, tuple[float, Metrics]] = {}
        self._news: dict[tuple[str, type], News] = {}  # The latest of each kind, for each audience.
        self._answering: set[asyncio.Task[None]] = set()

    async def serve(self) -> asyncio.Server:
        role = self._role
        return await serve(
            role.settings.listen,
            role.peer_port,
            role.stewards_security,
            ToSteward,
            self._receive,
            self._lose,
            dialer_timeout_s=TIMEOUT_S,
        )

    @property
    def hears_leader(self) -> bool:
        return self._leader is not None and self._leader.open

    def links(self) -> dict[str, StewardLink]:
        return {name: self._peers[address] for name, address in self._addresses.items()}

    def reached(self) -> tuple[str, ...]:
        return tuple(sorted(name for name, address in self._addresses.items() if self._peers[address].open))

    def announce(self, state: State, ready: list[str]) -> None:
        """Pass on the state, and to this coordinator's roles the part of its map that they can run."""
        self._tell("state", state)
        versions = [version for version in state.map.versions if version in ready]
        serving = state.map.serving if state.map.serving in versions else None
        own = self._role.settings.process_names(WORKING_KINDS)
        unfit = [name for name in state.unfit if name not in own] + self.unfit(state.map.serving)
        self._tell("view", View(replace(state.map, versions=versions, serving=serving), unfit, state.fleets))

    def confirm(self, at_s: float) -> None:
        self._tell("view", Confirmed(at_s))

    def announce_bans(self, stored: bytes) -> None:
        self._tell("view", Banned(stored))

    def announce_damage(self) -> None:
        """The steward reports its own, like any process."""
        self._tell("view", Damage(any(each.is_stopped for each in self.reports().values())))

    def announce_neighbours(self, by_name: dict[str, Neighbour]) -> None:
        self._tell("view", Neighbours(by_name))

    def announce_uncovered(self, names: list[str]) -> None:
        for audience in ("state", "view"):
            self._tell(audience, Uncovered(names))

    def metrics(self) -> dict[str, dict[str, float]]:
        """The latest of each of this coordinator's processes that runs."""
        return {name: report.values for name, report in self.reports().items()}

    def reports(self) -> dict[str, Metrics]:
        oldest = time.monotonic() - METRICS_KEPT_S
        return {report.process: report for at, report in self._metrics.values() if at > oldest}

    def unfit(self, version: str | None) -> list[str]:
        """This coordinator's fronts, engines and dispatchers that are silent, or cannot run the version."""
        reports = self.reports()
        return [
            name
            for name in self._role.settings.process_names(WORKING_KINDS)
            if name not in reports or version not in (None, *reports[name].runnable)
        ]

    def dial_peers(self, state: State | None) -> None:
        """Keep links to all fleets' coordinators. The store's members are known even to an empty disk."""
        settings = self._role.settings
        self._addresses = addresses = settings.store_members | (state.all_addresses if state else {})
        leader = state.map.leader if state else ""
        addresses.pop(settings.name, None)
        # While members serve, a second machine is up. Only a forced start leaves one alone in the state.
        is_alone = state is not None and _present(state) == {settings.name}
        self._fewest_copies = COPIES if len(settings.store_members) > 1 and not is_alone else 1
        for address in self._peers.keys() - addresses.values():
            self._peers.pop(address).close()
            self._uncovered.pop(address, None)
        for address in set(addresses.values()) - self._peers.keys():
            self._peers[address] = self._dial(address)
        self._leader = self._peers[addresses[leader]] if leader in addresses else None
        if self._leader:
            self._tell("state", Uncovered([]))  # What it knew as the leader must not count in a later term.
            self._tell("view", self._uncovered.get(addresses[leader], Uncovered([])))

    def _dial(self, address: Address) -> StewardLink:
        def hear(news: News) -> None:
            if isinstance(news, State):
                self._on_rumour(news)
            elif isinstance(news, Uncovered):
                self._uncovered[address] = news
                if link is self._leader:
                    self._tell("view", news)

        link = StewardLink(
            address.host, address.first_port + STEWARD, self._role.stewards_security, Follow("state"), hear
        )
        return link

    def _tell(self, audience: str, news: News) -> None:
        if self._news.get((audience, type(news))) != news:
            self._news[audience, type(news)] = news
            for link, follows in self._followers.items():
                if follows == audience:
                    link.send(news)

    def _receive(self, link: Link, message: ToSteward) -> None:
        if isinstance(message, Follow):
            self._followers[link] = message.what
            for (audience, _), news in self._news.items():
                if audience == message.what:
                    link.send(news)
        elif isinstance(message, Metrics):
            self._metrics[link] = time.monotonic(), message
        else:
            task = asyncio.create_task(self._answer(link, message))
            self._answering.add(task)
            task.add_done_callback(self._answering.discard)

    def _lose(self, link: Link) -> None:
        self._followers.pop(link, None)
        self._metrics.pop(link, None)

    async def _keep(self, question: Ask, peers: list[StewardLink]) -> bool:
        entries = msgspec.msgpack.decode(question.entries, type=tuple[Entry, ...])
        if question.store:  # A peer's, which that one appends.
            return await self._copier.keep(question.store, entries)
        if not (peers := [peer for peer in peers if peer.open]):
            return False
        store, entries = self._copier.accept(entries)
        if not store:
            return False
        passed_on = replace(question, entries=msgspec.msgpack.encode(entries), store=store)
        return await self._copies(self._copier.keep(store, entries), passed_on, peers) >= COPIES

    async def _copies(self, own: Awaitable[bool], question: Ask, peers: list[StewardLink]) -> int:
        """It waits for enough, or for all stewards that it reaches, but not long for one that is silent."""

        async def has_copied(peer: StewardLink) -> bool:
            return await peer.ask(question.what, question.stamp, question.entries, question.store) == b"true"

        copies = 0
        asked = [asyncio.ensure_future(each) for each in (own, *map(has_copied, peers))]
        with contextlib.suppress(TimeoutError):
            for answer in asyncio.as_completed(asked, timeout=COPY_TIMEOUT_S):
                copies += await answer
                if copies == COPIES and question.what != "copy everywhere":
                    break
        for task in asked:
            task.cancel()
        return copies

    async def _answer(self, link: Link, question: Ask) -> None:
        answer = None
        is_own = self._followers.get(link) == "view"  # A peer's question goes no further.
        peers = list(self._peers.values()) if is_own else []
        if question.what == "metrics":
            answer = msgspec.json.encode(self.metrics())
        elif question.what == "ready":
            is_ready = any(values.get("takes_chats") for values in self.metrics().values())
            answer = msgspec.json.encode((is_ready, time.time()))
        elif question.what in ("copy", "copy everywhere"):
            copies = await self._copies(self._copier.copy(question.stamp), question, peers)
            answer = msgspec.json.encode(copies >= (self._fewest_copies if is_own else 1))
        elif question.what == "keep":
            answer = msgspec.json.encode(await self._keep(question, peers))
        elif (status := self._own_status()) is not None:
            answer = msgspec.json.encode(status)
        elif self._leader and is_own:
            answer = await self._leader.ask("status")
        link.send(Answer(question.id, answer))
