"""What the clients saw. Times are seconds from the end of the ramp."""

from array import array
from typing import Literal

import msgspec

Outcome = Literal[
    "finished",
    "error",  # An explicit one, before the stream or as its last event.
    "unreached",  # The connection failed before the request was accepted.
    "cut",  # The stream broke without a word.
    "silent",  # The front's keep-alives stopped, so the client left.
    "overdue",  # The deadline passed without an answer or an error.
    "hung_up",  # The client cancelled, or the run ended.
]


class Try(msgspec.Struct, array_like=True):
    """One HTTP request."""

    front: int
    sent_s: float
    accepted_s: float | None
    ended_s: float
    outcome: Outcome
    status: int | None = None


class Reading(msgspec.Struct, array_like=True):
    """How much of one prompt came from the cache, and how much could have."""

    prompt_tokens: int
    cached_tokens: int
    keepable_tokens: int


class Timing(msgspec.Struct, array_like=True):
    """When one request's tokens arrived. It outlives the audit, so it holds no text."""

    new_prompt_tokens: int
    deadline_s: float
    tries: list[Try] = []
    duplicates: list[Try] = []  # Sent on purpose beside those, and not timed.
    token_times: bytes = b""  # 32-bit floats: when each token first arrived.
    ended_s: float = 0.0
    finished: bool = False
    reading: Reading | None = None  # Only a finished reply says, and not every one.

    @property
    def token_times_s(self) -> "array[float]":
        return array("f", self.token_times)


class Stream(msgspec.Struct, frozen=True):
    """What one try delivered. A finished one has a digest."""

    version: str
    seed: int | None
    text: str
    finish_reason: str | None = None
    digest: str | None = None


class Turn(msgspec.Struct):
    request_id: str
    prompt: str
    max_tokens: int
    seed: int | None
    streams: list[Stream] = []
    answer: str = ""  # As later turns send it back.
    passing: str = ""  # It follows the prompt in this turn's request, and later turns leave it out.


class Conversation(msgspec.Struct):
    system: str
    temperature: float
    turns: list[Turn] = []

    def body(self, number: int) -> dict[str, object]:
        """The request of the turn with this number."""
        messages = [{"role": "system", "content": self.system}] if self.system else []
        for earlier in self.turns[:number]:
            messages.append({"role": "user", "content": earlier.prompt})
            messages.append({"role": "assistant", "content": earlier.answer})
        turn = self.turns[number]
        return {
            "messages": [*messages, {"role": "user", "content": turn.prompt + turn.passing}],
            "temperature": self.temperature,
            "max_tokens": turn.max_tokens,
            "seed": turn.seed,
        }

    def keepable_tokens(self, number: int) -> int:
        """How much of that turn's prompt was computed before, by the turn before or as the system prompt.

        A toy token is a word, and the toy's template puts one more before each message.
        """
        tokens = len(self.system.split()) + 1 if self.system else 0
        if number == 0:
            return tokens
        *earlier, last = self.turns[:number]
        tokens += sum(len(turn.prompt.split()) + len(turn.answer.split()) + 2 for turn in earlier)
        tokens += 1 + len(last.prompt.split())
        # The template's token before the answer was computed, but the answer's last was only sampled.
        return tokens if last.passing else tokens + len(last.answer.split())


class BatchTally(msgspec.Struct):
    failed: int  # Lines that were neither completed nor cancelled at the run's end.
    completed: int = 0
    tokens: int = 0  # Of the completed ones' replies.
    took_s: float = 0.0


class Findings(msgspec.Struct):
    tokens_checked: int = 0
    wrong_answers: int = 0
    second_answers: int = 0
    examples: list[str] = []
