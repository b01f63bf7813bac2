"""One queue for admission, and the prompts that it has let in.

Accounts share it by tokens, and each account's chats keep their order. A prompt is due when its account would
have been served that much, were all served side by side. The first to be due is read, even if one that is
due later has begun.

A tenant of accounts has the share of one, and its owners divide that by the same rule, on a clock of their
own. When a chat passes others of its tenant, they become due later by its tokens, so no outsider pays for it.
"""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterator
from operator import attrgetter

from shoal.engine.chat import Chat, Kind, Status
from shoal.engine.kv.sequence import pages_for
from shoal.engine.plan.reading_pace import ReadingPace
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.wire.chat_messages import Start

_turn_of = attrgetter("turn")


def _unfed_tokens(chat: Chat) -> int:
    return max(chat.feed_until - chat.fed, 0) if chat.status is Status.RUNNING else chat.new_tokens


def _whole_pages(chat: Chat, first: int = 0) -> list[tuple[str, bytes]]:
    sequence = chat.sequence
    pages = range(first, (len(sequence.given) - 1) // PAGE_TOKENS)
    return [(sequence.account, sequence.prefix(page + 1)) for page in pages]


class Clock:
    """It counts the tokens that each of its sharers would have been served."""

    def __init__(self) -> None:
        self.tokens = 0.0  # It never goes back.
        self.last_dues: dict[str, float] = {}  # By sharer.

    def free_at(self, sharer: str) -> float:
        return max(self.tokens, self.last_dues.get(sharer, 0.0))


class WaitingQueue:
    def __init__(self, kind: Kind) -> None:
        self.kind = kind
        self.waiting: list[Chat] = []  # By their turns.
        self.unfed: list[Chat] = []  # The same for those that were let in, until their last pass has started.
        self.flying_tokens = 0  # Fed, and not yet settled.
        self.passed_tokens = 0  # Of other queues, let in while its first has lacked memory.
        self.lacks_memory = False
        self.flying: dict[Chat, int] = {}
        self.own_tokens: dict[Chat, int] = {}  # Of each that waits: those that none before it will read.
        self._readers: dict[tuple[str, bytes], Chat] = {}  # The first that waits with each page.
        self._clock = Clock()  # Of tenants, and of accounts that are in none.
        self._tenant_clocks = defaultdict[str, Clock](Clock)  # Of each tenant's owners.
        self.pace = ReadingPace()

    @property
    def is_held(self) -> bool:
        """Its chats wait for memory or for room, and not for other prompts."""
        return self.first_needs_memory or (bool(self.waiting) and not self.flying and not self.unfed)

    @property
    def first_needs_memory(self) -> bool:
        return bool(self.waiting) and self.waiting[0].status is Status.NEEDS_MEMORY

    @property
    def quick_tokens(self) -> int:
        """Of the prompts that go as replies, and are not yet read."""
        return sum(chat.new_tokens for chat in {*self.flying, *self.unfed} if chat.is_quick)

    def flight_s(self, now: float) -> float:
        """Of a pass that started now. Few have settled when a burst is young, so its age bounds that."""
        oldest_s = now - min((chat.came_at for chat in self.flying), default=now)
        return min(self.pace.flight_s(self.flying_tokens), 2 * oldest_s)

    def next_dues(self, request: Start, tokens: int) -> tuple[float, float]:
        """On the queue's clock, and on its tenant's."""
        start = self._clock.free_at(request.in_queue_as)
        if not request.tenant:
            return start + tokens, 0.0
        tenant_due = self._tenant_clocks[request.tenant].free_at(request.in_tenant_as) + tokens
        chats = self._chats_of(request.tenant)
        if passed := [chat for chat in chats if chat.turn.tenant_due > tenant_due]:
            # It starts where they would have, or a tenant whose first chat kept changing would never be due.
            start = min(self._clock.tokens, *(chat.turn.due - _unfed_tokens(chat) for chat in passed))
            start = max([start, *(chat.turn.due for chat in chats if chat.turn.tenant_due <= tenant_due)])
        return start + tokens, tenant_due

    def due_of_later(self, since: float) -> float:
        """That of the first chat in the queue that came after this time."""
        return next((chat.turn.due for chat in self.waiting if chat.turn.since > since), math.inf)

    def join(self, chat: Chat) -> None:
        account = chat.request.in_queue_as
        self._clock.last_dues[account] = max(chat.turn.due, self._clock.free_at(account))
        if chat.request.tenant:
            self._charge_owner(chat)
        chat.new_tokens = chat.uncomputed_tokens
        insort(self.waiting, chat, key=_turn_of)
        self.count_own_tokens(chat)

    def count_own_tokens(self, chat: Chat) -> None:
        """A prefix that several wait with is read once."""
        shared_tokens = 0
        for page in _whole_pages(chat, pages_for(chat.sequence.settled)):
            reader = self._readers.get(page, chat)
            if reader is chat or chat.turn < reader.turn:
                self._readers[page] = chat
            else:
                shared_tokens += PAGE_TOKENS
        self.own_tokens[chat] = chat.new_tokens - shared_tokens

    def unshared_tokens(self, chat: Chat) -> int:
        """Of one that has yet to join."""
        pages = _whole_pages(chat, pages_for(chat.sequence.settled))
        return chat.uncomputed_tokens - PAGE_TOKENS * sum(page in self._readers for page in pages)

    def leave(self, chat: Chat) -> None:
        del self.waiting[self.place(chat)], self.own_tokens[chat]
        for page in _whole_pages(chat):
            if self._readers.get(page) is chat:
                del self._readers[page]

    def place(self, chat: Chat) -> int:
        return self.waiting.index(chat, bisect_left(self.waiting, chat.turn, key=_turn_of))

    def tokens_ahead(self, due: float) -> int:
        """Those that would be fed before a chat that joined with this."""
        ahead = sum(chat.feed_until - chat.fed for chat in self.unfed if chat.turn.due <= due)
        return ahead + sum(self.own_tokens[chat] for chat in self.waiting if chat.turn.due <= due)

    def with_tokens_ahead(self) -> Iterator[tuple[Chat, int]]:
        ahead = sum(chat.feed_until - chat.fed for chat in self.unfed)
        for chat in self.waiting.copy():
            yield chat, ahead
            ahead += self.own_tokens.get(chat, 0)  # It may have left meanwhile.

    def recount(self, chat: Chat) -> None:
        """A chat that it has let in has been fed, has settled, has been cut back, or has stopped."""
        is_prefilling = chat.status is Status.RUNNING and chat.sequence.settled < chat.feed_until
        flying = min(chat.fed, chat.feed_until) - chat.sequence.settled if is_prefilling else 0
        if chat.status is Status.RUNNING and flying < self.flying.get(chat, 0):
            self.pace.on_settled(self.flying[chat] - flying)
        self.flying_tokens += flying - self.flying.pop(chat, 0)
        if flying:
            self.flying[chat] = flying
        is_unfed = is_prefilling and chat.fed < chat.feed_until
        if is_unfed and chat not in self.unfed:
            insort(self.unfed, chat, key=_turn_of)
        elif not is_unfed and chat in self.unfed:
            self.unfed.remove(chat)

    def on_fed(self, chat: Chat, tokens: int) -> None:
        self.pace.on_fed(tokens)
        unfed_tokens = max(chat.feed_until - chat.fed, 0)
        self._clock.tokens = max(self._clock.tokens, chat.turn.due - unfed_tokens)
        if clock := self._tenant_clocks.get(chat.request.tenant):
            clock.tokens = max(clock.tokens, chat.turn.tenant_due - unfed_tokens)
        self.recount(chat)

    def review(self, elapsed_s: float, window_tokens: float) -> None:
        """A queue that uses half of its window could read twice as fast, so it counts as half busy."""
        busy = 1.0 if self.waiting or self.unfed else min(self.flying_tokens / (window_tokens + 1), 1.0)
        self.pace.review(busy, self.is_held, elapsed_s)
        # No account is charged for chats that have left. An owner is, or it could delay the others for free.
        self._clock.last_dues = {
            chat.request.in_queue_as: chat.turn.due for chat in self.unfed + self.waiting
        }
        for tenant, clock in self._tenant_clocks.items():
            forgiven = clock.tokens if tenant in self._clock.last_dues else math.inf
            clock.last_dues = {owner: due for owner, due in clock.last_dues.items() if due > forgiven}

    def _charge_owner(self, chat: Chat) -> None:
        tenant, owner = chat.request.tenant, chat.request.in_tenant_as
        clock = self._tenant_clocks[tenant]
        tokens = chat.turn.tenant_due - clock.free_at(owner)
        if tokens <= 0:  # It has been queued with this turn before.
            return
        clock.last_dues[owner] = chat.turn.tenant_due
        for other in self._chats_of(tenant):
            if other.turn.tenant_due > chat.turn.tenant_due:
                other.turn = other.turn._replace(due=other.turn.due + tokens)
                self._clock.last_dues[tenant] = max(other.turn.due, self._clock.last_dues[tenant])
        self.waiting.sort(key=_turn_of)
        self.unfed.sort(key=_turn_of)

    def _chats_of(self, tenant: str) -> list[Chat]:
        return [chat for chat in self.unfed + self.waiting if chat.request.tenant == tenant]
