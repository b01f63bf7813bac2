"""One queue at the door, and the prompts that it has let in.

Accounts share it by tokens, and each account's chats keep their order.
"""

import math
from bisect import bisect_left, bisect_right, insort
from collections.abc import Iterator
from dataclasses import dataclass
from operator import attrgetter

from shoal.engine.chat import Chat

PACE_REMEMBERED_S = 60.0

_due_of = attrgetter("due")


@dataclass(slots=True, eq=False)
class Place:
    chat: Chat
    lane: "Lane"
    due: float  # On the lane's clock, which counts tokens.
    tokens: int = 0  # Those that were unread when it joined.
    told_at: float = -math.inf


class Lane:
    def __init__(self, is_long: bool) -> None:
        self.is_long = is_long
        self.places: list[Place] = []  # By `due`.
        self.unfed: list[Chat] = []  # Those that were let in, until their last pass has started.
        self.flying_tokens = 0  # Fed, and not yet settled.
        self.passed_tokens = 0  # Of the other lane, let in while its first has lacked memory.
        self.lacks_memory = False
        self._waiting_tokens = 0
        self._flying: dict[Chat, int] = {}
        self._clock = 0.0
        self._last_dues: dict[str, float] = {}  # By account.
        self._fed_tokens = 0.0
        self._busy_s = 0.0

    @property
    def token_s(self) -> float:
        """How long the lane has lately taken for each token."""
        return self._busy_s / (self._fed_tokens + 1)

    def next_due(self, account: str, tokens: int) -> float:
        """Self-clocked fair queueing: a chat is due when its account would have been served that much."""
        return max(self._clock, self._last_dues.get(account, 0.0)) + tokens

    def join(self, place: Place) -> None:
        account = place.chat.request.account
        self._last_dues[account] = max(place.due, self._last_dues.get(account, 0.0))
        place.tokens = place.chat.unread_tokens
        self._waiting_tokens += place.tokens
        insort(self.places, place, key=_due_of)

    def leave(self, place: Place) -> None:
        del self.places[self.places.index(place, bisect_left(self.places, place.due, key=_due_of))]
        self._waiting_tokens -= place.tokens

    def serve(self, place: Place) -> None:
        self.leave(place)
        self._clock = max(self._clock, place.due)
        self.passed_tokens = 0

    def tokens_ahead(self, due: float) -> int:
        """Those that would be fed before a chat that joined with this."""
        count = bisect_right(self.places, due, key=_due_of)
        if count < len(self.places) / 2:
            return self._unfed_tokens() + sum(place.tokens for place in self.places[:count])
        return (
            self._unfed_tokens() + self._waiting_tokens - sum(place.tokens for place in self.places[count:])
        )

    def with_tokens_ahead(self) -> Iterator[tuple[Place, int]]:
        ahead = self._unfed_tokens()
        for place in self.places.copy():
            yield place, ahead
            ahead += place.tokens

    def recount(self, chat: Chat) -> None:
        """A chat that it has let in has been fed, has settled, has been cut back, or has stopped."""
        is_reading = chat.sequence.running and chat.sequence.settled < chat.read_until
        flying = min(chat.fed, chat.read_until) - chat.sequence.settled if is_reading else 0
        self.flying_tokens += flying - self._flying.pop(chat, 0)
        if flying:
            self._flying[chat] = flying
        is_unfed = is_reading and chat.fed < chat.read_until
        if is_unfed and chat not in self.unfed:
            insort(self.unfed, chat, key=attrgetter("turn"))
        elif not is_unfed and chat in self.unfed:
            self.unfed.remove(chat)

    def count_fed(self, tokens: int) -> None:
        self._fed_tokens += tokens

    def review(self, elapsed_s: float, window_tokens: float) -> None:
        """A lane that uses half of its window could read twice as fast, so it counts as half busy."""
        left = math.exp(-elapsed_s / PACE_REMEMBERED_S)
        busy = 1.0 if self.places or self.unfed else min(self.flying_tokens / window_tokens, 1.0)
        self._fed_tokens *= left
        self._busy_s = left * self._busy_s + busy * elapsed_s
        # No account is charged for chats that have left.
        self._last_dues = {place.chat.request.account: place.due for place in self.places}

    def _unfed_tokens(self) -> int:
        return sum(max(chat.read_until - chat.fed, 0) for chat in self.unfed)
