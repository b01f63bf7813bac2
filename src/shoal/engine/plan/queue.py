"""One queue for admission, and the prompts that it has let in.

Accounts share it by tokens, and each account's chats keep their order. A prompt is due when its account would
have been served that much, were all served side by side. The first to be due is read, even if one that is
due later has begun.
"""

import math
from bisect import bisect_left, insort
from collections.abc import Iterator
from operator import attrgetter

from shoal.engine.chat import Chat, Kind, Status
from shoal.engine.rules import REMEMBERED_S

_turn_of = attrgetter("turn")


class Queue:
    def __init__(self, kind: Kind) -> None:
        self.kind = kind
        self.waiting: list[Chat] = []  # By their turns.
        self.unfed: list[Chat] = []  # The same for those that were let in, until their last pass has started.
        self.flying_tokens = 0  # Fed, and not yet settled.
        self.passed_tokens = 0  # Of the other queue, let in while its first has lacked memory.
        self.lacks_memory = False
        self._flying: dict[Chat, int] = {}
        self._clock = 0.0  # It counts tokens.
        self._last_dues: dict[str, float] = {}  # By account.
        self._fed_tokens = 0.0
        self._busy_s = 0.0
        self._stood_s = 0.0  # With work to feed, and none fed.
        self._has_fed = False  # Since the last review.

    @property
    def token_s(self) -> float:
        """How long the queue has lately taken for each token."""
        return self._busy_s / (self._fed_tokens + 1)

    def next_due(self, account: str, tokens: int) -> float:
        return max(self._clock, self._last_dues.get(account, 0.0)) + tokens

    def due_of_later(self, since: float) -> float:
        """That of the first chat in line that came after this time."""
        return next((chat.turn.due for chat in self.waiting if chat.turn.since > since), math.inf)

    def join(self, chat: Chat) -> None:
        account = chat.request.in_line_as
        self._last_dues[account] = max(chat.turn.due, self._last_dues.get(account, 0.0))
        chat.new_tokens = chat.unread_tokens
        insort(self.waiting, chat, key=_turn_of)

    def leave(self, chat: Chat) -> None:
        del self.waiting[self.place(chat)]

    def place(self, chat: Chat) -> int:
        return self.waiting.index(chat, bisect_left(self.waiting, chat.turn, key=_turn_of))

    def tokens_ahead(self, due: float) -> int:
        """Those that would be fed before a chat that joined with this."""
        ahead = sum(chat.feed_until - chat.fed for chat in self.unfed if chat.turn.due <= due)
        return ahead + sum(chat.new_tokens for chat in self.waiting if chat.turn.due <= due)

    def with_tokens_ahead(self) -> Iterator[tuple[Chat, int]]:
        ahead = sum(chat.feed_until - chat.fed for chat in self.unfed)
        for chat in self.waiting.copy():
            yield chat, ahead
            ahead += chat.new_tokens

    def recount(self, chat: Chat) -> None:
        """A chat that it has let in has been fed, has settled, has been cut back, or has stopped."""
        is_reading = chat.status is Status.RUNNING and chat.sequence.settled < chat.feed_until
        flying = min(chat.fed, chat.feed_until) - chat.sequence.settled if is_reading else 0
        self.flying_tokens += flying - self._flying.pop(chat, 0)
        if flying:
            self._flying[chat] = flying
        is_unfed = is_reading and chat.fed < chat.feed_until
        if is_unfed and chat not in self.unfed:
            insort(self.unfed, chat, key=_turn_of)
        elif not is_unfed and chat in self.unfed:
            self.unfed.remove(chat)

    def on_fed(self, chat: Chat, tokens: int) -> None:
        self._fed_tokens += tokens
        self._has_fed = True
        self._clock = max(self._clock, chat.turn.due - max(chat.feed_until - chat.fed, 0))
        self.recount(chat)

    def review(self, elapsed_s: float, window_tokens: float) -> None:
        """A queue that uses half of its window could read twice as fast, so it counts as half busy."""
        has_work = bool(self.waiting or self.unfed)
        if has_work and not self._has_fed:
            # A wait for memory or for a holder says nothing of the pace until it is over.
            self._stood_s = min(self._stood_s + elapsed_s, REMEMBERED_S)
        else:
            stood_s = self._stood_s * self._has_fed
            left = math.exp(-(elapsed_s + stood_s) / REMEMBERED_S)
            busy = 1.0 if has_work else min(self.flying_tokens / (window_tokens + 1), 1.0)
            self._fed_tokens *= left
            self._busy_s = (
                left * self._busy_s + busy * elapsed_s + REMEMBERED_S * -math.expm1(-stood_s / REMEMBERED_S)
            )
            self._stood_s, self._has_fed = 0.0, False
        # No account is charged for chats that have left.
        self._last_dues = {chat.request.in_line_as: chat.turn.due for chat in self.unfed + self.waiting}
