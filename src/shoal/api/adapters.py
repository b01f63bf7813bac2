"""The APIs that reply. Each says here how it differs, so that a request's path need not ask."""

from collections.abc import Callable
from typing import NamedTuple, Protocol

from shoal.api.completion import Completion, Heading
from shoal.api.message import Message, error_object
from shoal.api.response import Response
from shoal.text.body import Kind
from shoal.text.fields import Json
from shoal.text.markup import Markup
from shoal.text.transcript import ChoiceAnswer, Scored


class Format(Protocol):
    """Either `whole`, or a stream: `opening`; for each choice `begin`, `piece`s and `end`; and `closing`."""

    def whole(self, answers: list[ChoiceAnswer]) -> Json: ...

    def opening(self) -> list[Json]: ...

    def begin(self, index: int, markup: Markup) -> list[Json]: ...

    def piece(self, index: int, text: str, scored: Scored | None) -> list[Json]: ...

    def plain_piece(self, index: int, text: str) -> Json | None:
        """The event of a reply without markup or scores, if such events differ only in their text."""

    def end(self, index: int, answer: ChoiceAnswer) -> list[Json]: ...

    def closing(self, answers: list[ChoiceAnswer]) -> list[Json | str]: ...

    def sign_of_life(self) -> Json | None:
        """An event that changes nothing, for clients that give up after minutes of comments alone."""

    def failure(self, error: Json) -> Json:
        """The event that has this error object."""


class Adapter(NamedTuple):
    kind: Kind
    path: str
    format: Callable[[Heading], Format]
    error_object: Callable[[Json], Json] = dict  # From OpenAI's.
    has_jobs: bool = False  # A body may ask to be run in the background.
    counting_path: str | None = None  # Takes the same bodies, and only counts their prompts' tokens.


_CHAT = Adapter("chat", "/v1/chat/completions", Completion)
ADAPTERS = {
    adapter.kind: adapter
    for adapter in (
        _CHAT,
        Adapter("completion", "/v1/completions", Completion),
        Adapter("response", "/v1/responses", Response, has_jobs=True),
        Adapter("message", "/v1/messages", Message, error_object, counting_path="/v1/messages/count_tokens"),
    )
}


def adapter_at(path: str) -> Adapter:
    """Routes of no API have a chat's errors."""
    return next((adapter for adapter in ADAPTERS.values() if path.startswith(adapter.path)), _CHAT)


def format_of(heading: Heading) -> Format:
    return ADAPTERS[heading.request.kind].format(heading)
