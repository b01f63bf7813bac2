"""What the engine asks of a drafter. A guess is kept only if it is the token that is then sampled.

So a drafter that is wrong, slow or dead costs only speed. All calls are made on the event loop, and must
return at once: long work belongs in a thread or a process. One that raises drafts no more for that chat.
"""

from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from shoal.wire.chat_messages import Start


class Guess(NamedTuple):
    token: int
    chance: float  # That it is right, if the guesses before it are.


Offer = Callable[[Sequence[Guess]], None]


class Guesser(Protocol):
    """A drafter's work for one chat. It sees no other chat's tokens."""

    def guess(self, tokens: Sequence[int], most: int, bar: float, offer: Offer) -> None:
        """Guess at most so many tokens after these, while the product of their chances is at least `bar`.

        Call `offer` at most once, on the event loop: at once, and the guesses travel with the newest token,
        or later, and they follow it. Each call's tokens continue the last call's, unless a lie was undone.
        They are the engine's own, so copy those that you keep.
        """

    def close(self) -> None:
        """The chat has ended."""


class Drafter(Protocol):
    def open(self, request: Start) -> Guesser | None:
        """A chat is let in. Returns None if it has nothing to offer that one."""
