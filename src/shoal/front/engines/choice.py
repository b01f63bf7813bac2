"""Which engine gets a chat. No I/O.

Every token that an engine must read again costs the whole fleet, so a prompt goes where its prefix is.
Where nothing is known, all fronts rank the engines alike for one conversation (rendezvous hashing).

A prompt goes to an engine with its longest prefix. A busy one gets it only if it is a later turn, or to save
a long read. A popular prefix draws chats only until its holders are busier, so all come to hold it.
Otherwise a long prompt goes where the fewest tokens wait.

A slow engine gets one chat, to show its recovery, and what no quicker engine has the KV of.
One that can't reach every layer, as after a restart, gets none while another reaches more.
"""

import hashlib
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, TypeVar

from shoal.wire.chat_messages import Load

# Far enough above the mean that chance alone rarely costs a conversation its cached prefix.
CROWDED_FACTOR = 1.25
CROWDED_SLACK = 8
LONG_PROMPT_TOKENS = 512
POPULAR_CHATS = 4  # So many at one engine share a prefix that is worth reading at another.


@dataclass(eq=False)
class EngineLoad:
    """What a front knows of an engine: its last report, and what this front has sent it since."""

    name: str
    coordinator: str
    up: bool = field(default=False, init=False)
    load: Load = field(default_factory=lambda: Load(0, 0, []), init=False)
    chats: int = field(default=0, init=False)
    room: int = field(default=0, init=False)
    backlog_tokens: int = field(default=0, init=False)
    _unconfirmed: int = field(default=0, init=False)
    _unconfirmed_tokens: int = field(default=0, init=False)

    @property
    def is_spared(self) -> bool:
        return self.load.is_slow and self.chats > 0

    def report(self, load: Load) -> None:
        self.up, self.load = True, load
        self.chats, self.room = load.chats + self._unconfirmed, load.room - self._unconfirmed
        self.backlog_tokens = load.backlog_tokens + self._unconfirmed_tokens

    def reserve(self, tokens: int) -> None:
        """Count a chat, with so many tokens to read, that the engine's reports don't show yet."""
        self._unconfirmed += 1
        self._unconfirmed_tokens += tokens
        self.chats += 1
        self.room -= 1
        self.backlog_tokens += tokens

    def confirm(self, tokens: int) -> None:
        """The engine has the reserved chat, so its next report will show it."""
        self._unconfirmed -= 1
        self._unconfirmed_tokens -= tokens

    def release(self, tokens: int) -> None:
        """The reserved chat did not come to run here."""
        self.confirm(tokens)
        self.chats -= 1
        self.room += 1
        self.backlog_tokens -= tokens


class Wish(NamedTuple):
    """Where a prompt's prefixes are."""

    tokens: int = 0
    held_tokens: Mapping[str, int] = {}  # By engine.
    popular: Container[str] = ()  # The engines where many chats share what is held.
    is_later_turn: bool = False

    def new_tokens(self, engine: EngineLoad) -> int:
        return self.tokens - self.held_tokens.get(engine.name, 0)


NO_WISH = Wish()
E = TypeVar("E", bound=EngineLoad)


def rank(engines: Iterable[E], opening: bytes) -> list[E]:
    """The engines that are up, in this conversation's order."""
    return sorted(
        (engine for engine in engines if engine.up),
        key=lambda engine: hashlib.blake2b(opening + engine.name.encode(), digest_size=8).digest(),
    )


def choose(ranked: Sequence[E], wish: Wish, is_batch: bool = False) -> E | None:
    """None if no engine has room. Batch work yields to chats, so it crowds only its own kind."""
    with_room = [engine for engine in ranked if engine.room > 0]
    if not with_room:
        return None
    fewest_lacking = min(engine.load.lacking_layers for engine in with_room)
    with_room = [engine for engine in with_room if engine.load.lacking_layers == fewest_lacking]
    chats = {engine: engine.chats + (engine.load.batch_chats if is_batch else 0) for engine in ranked}
    sharing = [engine for engine in ranked if not engine.is_spared] or ranked
    crowded = CROWDED_FACTOR * sum(chats[engine] for engine in sharing) / len(sharing) + CROWDED_SLACK
    calm = [engine for engine in with_room if chats[engine] <= crowded] or with_room
    # Reading a long conversation again is worse than any crowd.
    homes = set(with_room if wish.tokens >= LONG_PROMPT_TOKENS else calm) if wish.is_later_turn else set()
    # A slow reply is better than waiting for memory, or than reading a long prefix again.
    if quick := [engine for engine in calm if not (engine.is_spared or engine.load.lacks_memory)]:
        worthwhile = min(map(wish.new_tokens, quick)) - LONG_PROMPT_TOKENS
        calm = [engine for engine in calm if not engine.is_spared or wish.new_tokens(engine) <= worthwhile]
    most_chats = chats[calm[0]] + CROWDED_SLACK
    fair = [engine for engine in calm if chats[engine] <= most_chats]
    fewest_tokens = min(map(wish.new_tokens, fair))
    fair += [
        engine
        for engine in sorted(with_room, key=lambda engine: engine.is_spared)
        if engine.name not in wish.popular
        and fewest_tokens - wish.new_tokens(engine) >= (1 if engine in homes else LONG_PROMPT_TOKENS)
    ]
    fewest_tokens = min(map(wish.new_tokens, fair))
    holders = [engine for engine in fair if wish.new_tokens(engine) == fewest_tokens]
    if fewest_tokens < LONG_PROMPT_TOKENS:
        return holders[0]
    # A short or popular prefix does not pay for a longer queue, unless it is half of the prompt.
    is_own = wish.tokens - fewest_tokens >= LONG_PROMPT_TOKENS and holders[0].name not in wish.popular
    contenders = holders if is_own or 2 * fewest_tokens <= wish.tokens else calm
    return min(contenders, key=lambda engine: engine.backlog_tokens + wish.new_tokens(engine))


def mirror_of(engine: E, ranked: Sequence[E], wish: Wish = NO_WISH) -> str | None:
    """The next engine in the order that would outlive this one's coordinator. Those with more of the prompt
    come first, slow ones last, and after them those that are still loading."""
    place = ranked.index(engine)
    following = sorted(
        [*ranked[place + 1 :], *ranked[:place]],
        key=lambda other: (not other.load.context, other.load.is_slow, wish.new_tokens(other)),
    )
    return next((other.name for other in following if other.coordinator != engine.coordinator), None)
