"""Asks all engines how much of a prompt each has. They know, so a front remembers next to nothing.

An answer that is late or wrong costs only time. See journal/prefix-routing.md.
"""

import asyncio
import hashlib
import itertools
import time
from bisect import bisect_left
from collections import Counter, defaultdict, deque
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

import msgspec

from shoal.front.engines.choice import POPULAR_CHATS, Wish
from shoal.front.engines.links import Engines, RemoteEngine
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.text import page_hashes
from shoal.text.body import Request
from shoal.text.request import Resolved
from shoal.wire.chat_messages import FindPrefixes, FoundPrefixes, Match

OPENING_LENGTH = 1024  # Of a plain prompt, in characters or tokens.
PATIENCE_S = 0.5  # An engine that takes longer is not waited for until it has caught up.
MOST_TAGS = 24  # For one prompt, since every engine gets them.
FRESH_S = 2.0  # For so long an answer is used, together with what this front has sent since.


class PromptHashes(NamedTuple):
    tokens: int
    opening: bytes  # The same for all turns of a conversation.
    prefixes: list[bytes]  # Of its first page, its first two, and so on.
    is_later_turn: bool


def hashes_of(account: str, version: str, request: Request, index: int, resolved: Resolved) -> PromptHashes:
    roles = [message["role"] for message in request.messages]
    first_user = roles.index("user") if "user" in roles else len(roles)
    opening = [account, request.messages[: first_user + 1] or request.prompts[index][:OPENING_LENGTH]]
    tokens = [*resolved.prompt, *resolved.options.dictated]
    first = page_hashes.first_hash(version, account, resolved.prompt, resolved.options)
    return PromptHashes(
        tokens=len(tokens),
        opening=hashlib.blake2b(msgspec.json.encode(opening, enc_hook=str), digest_size=12).digest(),
        prefixes=page_hashes.extend([first], tokens, len(tokens) // PAGE_TOKENS)[1:],
        is_later_turn="assistant" in roles,
    )


def asked_pages(pages: int) -> list[int]:
    """The lengths of the prefixes to ask for. The less one leaves to read, the finer the steps."""
    left = {max(step, round((pages - 1) ** (step / (MOST_TAGS - 1)))) for step in range(1, MOST_TAGS)}
    return sorted(pages - each for each in left | {0} if each < pages)


@dataclass(slots=True)
class _Search:
    """For all prompts that came in one turn of the loop."""

    question: FindPrefixes
    matches: list[dict[str, Match]] = field(default_factory=list)  # For each prompt, by engine.
    awaited: set[RemoteEngine] = field(default_factory=set)
    done: asyncio.Event = field(default_factory=asyncio.Event)


class PrefixSearch:
    def __init__(self, engines: Engines) -> None:
        self._engines = engines
        self._numbers = itertools.count()
        self._next: _Search | None = None
        self._open: dict[int, _Search] = {}
        self._late: set[str] = set()
        self._last_asked = -1
        # The prompts that this front has just sent, since answers to earlier questions leave them out.
        self._sent: deque[tuple[float, str, list[bytes]]] = deque()
        self._sent_to = defaultdict[str, Counter[bytes]](Counter)
        engines.on_found = self._on_found

    async def find(self, prefixes: list[bytes]) -> dict[str, Match]:
        """By engine. Those that have none of it are left out."""
        if not prefixes:
            return {}
        if self._next is None:
            self._next = _Search(FindPrefixes(next(self._numbers), []))
            asyncio.get_running_loop().call_soon(self._ask, self._next)
        search, matches = self._next, dict[str, Match]()
        asked = asked_pages(len(prefixes))
        search.question.prompts.append(page_hashes.pack_tags([prefixes[pages - 1] for pages in asked]))
        search.matches.append(matches)
        await search.done.wait()
        return {engine: Match(asked[tags - 1], chats) for engine, (tags, chats) in matches.items()}

    def note_sent(self, prefixes: list[bytes], engine: str) -> None:
        self._sent.append((time.monotonic() + FRESH_S, engine, prefixes))
        self._sent_to[engine].update(prefixes)

    def wish(self, hashes: PromptHashes, prefixes: list[bytes], found: Mapping[str, Match]) -> Wish:
        self._expire(time.monotonic())
        matches, tokens = dict(found), hashes.tokens
        for engine, sent in self._sent_to.items():
            if prefixes[0] in sent:
                match = _longest_match(prefixes, sent)
                matches[engine] = max(match, matches.get(engine, match))
        held_tokens = {engine: min(match.pages * PAGE_TOKENS, tokens) for engine, match in matches.items()}
        popular = {engine for engine, match in matches.items() if match.chats >= POPULAR_CHATS}
        return Wish(tokens, held_tokens, popular, hashes.is_later_turn)

    def _expire(self, now_s: float) -> None:
        while self._sent and self._sent[0][0] < now_s:
            _, engine, prefixes = self._sent.popleft()
            page_hashes.discount(self._sent_to[engine], prefixes)
            if not self._sent_to[engine]:
                del self._sent_to[engine]

    def _ask(self, search: _Search) -> None:
        number = self._last_asked = search.question.number
        self._next, self._open[number] = None, search
        for engine in self._engines.reached:
            engine.send(search.question)
            if engine.name not in self._late:
                search.awaited.add(engine)
        # In two halves, so that a front that has stood still reads the answers first, and blames no engine.
        later = asyncio.get_running_loop().call_later
        later(PATIENCE_S / 2, later, PATIENCE_S / 2, self._give_up, number)
        if not search.awaited:
            search.done.set()

    def _give_up(self, number: int) -> None:
        for engine in list(self._open[number].awaited):
            self._late.add(engine.name)
            self._excuse(engine)
        del self._open[number]

    def _on_found(self, engine: RemoteEngine, found: FoundPrefixes | None) -> None:
        """None if its link has ended."""
        if found is None:
            self._excuse(engine)
        elif search := self._open.get(found.number):
            self._late.discard(engine.name)
            for place, match in found.matches.items():
                search.matches[place][engine.name] = match
            _strike_off(search, engine)
        elif found.number == self._last_asked:
            self._late.discard(engine.name)

    def _excuse(self, engine: RemoteEngine) -> None:
        for search in self._open.values():
            _strike_off(search, engine)


def _longest_match(prefixes: list[bytes], sent: Counter[bytes]) -> Match:
    pages = bisect_left(prefixes, True, key=lambda prefix: prefix not in sent)
    return Match(pages, sent[prefixes[pages - 1]])


def _strike_off(search: _Search, engine: RemoteEngine) -> None:
    search.awaited.discard(engine)
    if not search.awaited:
        search.done.set()
