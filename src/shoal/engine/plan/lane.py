"""One queue at the door. Accounts share it by tokens, and each account's chats keep their order."""

import math
from bisect import insort
from collections.abc import Iterator
from dataclasses import dataclass
from operator import attrgetter

from shoal.engine.plan.chat import Chat

PACE_REMEMBERED_S = 60.0


@dataclass(slots=True)
class Place:
    chat: Chat
    lane: "Lane"
    due: float  # On the lane's clock, which counts tokens.
    told_at: float = -math.inf


class Lane:
    def __init__(self) -> None:
        self.places: list[Place] = []  # By `due`.
        self.reading: list[Chat] = []  # Those that were let in, until their prompts are settled.
        self.passed_tokens = 0  # Of other lanes, let in while its first has lacked memory.
        self.lacks_memory = False
        self._clock = 0.0
        self._fed_tokens = 0.0
        self._busy_s = 0.0

    @property
    def flying_tokens(self) -> int:
        return sum(min(chat.fed, chat.read_until) - chat.sequence.settled for chat in self.reading)

    @property
    def unfed_tokens(self) -> int:
        return sum(max(chat.read_until - chat.fed, 0) for chat in self.reading)

    def next_due(self, account: str, tokens: int) -> float:
        """Self-clocked fair queueing: a chat is due when its account would have been served that much."""
        dues = (place.due for place in reversed(self.places) if place.chat.request.account == account)
        return max(self._clock, next(dues, 0.0)) + tokens

    def join(self, place: Place) -> None:
        insort(self.places, place, key=attrgetter("due"))

    def leave(self, chat: Chat) -> Place | None:
        index = next((index for index, place in enumerate(self.places) if place.chat is chat), None)
        return None if index is None else self.places.pop(index)

    def pop(self) -> Place:
        place = self.places.pop(0)
        self._clock = max(self._clock, place.due)
        self.passed_tokens = 0
        return place

    def tokens_ahead(self, due: float) -> int:
        return self.unfed_tokens + sum(place.chat.unread_tokens for place in self.places if place.due <= due)

    def with_tokens_ahead(self) -> Iterator[tuple[Place, int]]:
        ahead = self.unfed_tokens
        for place in self.places:
            yield place, ahead
            ahead += place.chat.unread_tokens

    def count_fed(self, tokens: int) -> None:
        self._fed_tokens += tokens

    def count_time(self, elapsed_s: float, window_tokens: float) -> None:
        """A lane that uses half of its window could read twice as fast, so it counts as half busy."""
        left = math.exp(-elapsed_s / PACE_REMEMBERED_S)
        busy = 1.0 if self.places or self.unfed_tokens else min(self.flying_tokens / window_tokens, 1.0)
        self._fed_tokens *= left
        self._busy_s = left * self._busy_s + busy * elapsed_s

    @property
    def token_s(self) -> float:
        """How long the lane has lately taken for each token."""
        return self._busy_s / (self._fed_tokens + 1)
