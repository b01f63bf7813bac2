"""The objects, stream events and errors of Anthropic's /v1/messages. A message has one choice."""

import re
from dataclasses import dataclass, field

import msgspec

from shoal.api.completion import Heading, TokenUsage
from shoal.text.fields import Json, TooLong
from shoal.text.markup import NO_MARKUP, Markup, Splitter, TextPart
from shoal.text.transcript import ChoiceAnswer, Scored

_DELTAS = {
    "reasoning": ("thinking_delta", "thinking"),
    "content": ("text_delta", "text"),
    "call": ("input_json_delta", "partial_json"),
}
_ERROR_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    413: "request_too_large",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}
_SIZES = re.compile(r"is (\d+) tokens, and the prompt has (\d+), .* not (\d+)")
_check_object = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


def error_object(error: Json) -> Json:
    """From OpenAI's."""
    fields = error["error"]
    usual = "api_error" if fields["status"] >= 500 else "invalid_request_error"
    message = (
        _about_length(fields) + fields["message"] if fields["code"] == TooLong.code else fields["message"]
    )
    own = {"type": _ERROR_TYPES.get(fields["status"], usual), "message": message}
    if fields["param"] == "thread":  # The SDKs' tool runners then send the whole conversation.
        own["details"] = {"error_code": "thread_unsupported_request"}
    return {"type": "error", "error": fields | own}


def _about_length(fields: Json) -> str:
    """Anthropic's words, at which agents shorten their conversation, or ask for fewer tokens."""
    if fields["param"] != "max_tokens":
        return "prompt is too long. "
    sizes = _SIZES.search(fields["message"])
    return (
        sizes.expand(r"input length and `max_tokens` exceed context limit: \2 + \3 > \1. ") if sizes else ""
    )


@dataclass
class _Block:
    kind: str
    id: str  # Also a thought's signature, without which some clients drop it. Nothing checks that.
    name: str = ""  # Of a call's tool.
    texts: list[str] = field(default_factory=list)

    def to_json(self) -> Json:
        text = "".join(self.texts)
        if self.kind == "call":
            return {"type": "tool_use", "id": self.id, "name": self.name, "input": _input(text)}
        if self.kind == "reasoning":
            return {"type": "thinking", "thinking": text, "signature": self.id if text else ""}
        return {"type": "text", "text": text}


class Message:
    """It is used like a `Completion`."""

    def __init__(self, heading: Heading) -> None:
        self._heading = heading
        self._splitter = Splitter(NO_MARKUP)
        self._blocks: list[_Block] = []

    def whole(self, answers: list[ChoiceAnswer]) -> Json:
        (answer,) = answers
        self.begin(0, answer.markup)
        self.piece(0, "".join(answer.pieces), None)
        self.end(0, answer)
        return self._object() | self._stop(answer) | self._accounts(answer)

    def opening(self) -> list[Json]:
        """The prompt's tokens come with the last usage, which says how many were cached."""
        return [{"type": "message_start", "message": self._object()}]

    def sign_of_life(self) -> Json:
        return {"type": "ping"}

    def begin(self, index: int, markup: Markup) -> list[Json]:
        self._splitter = Splitter(markup)
        return self._open("content") if markup == NO_MARKUP else []

    def piece(self, index: int, text: str, scored: Scored | None) -> list[Json]:
        return [event for part in self._splitter.feed(text) for event in self._add(part)]

    def plain_piece(self, index: int, text: str) -> Json:
        return self._delta("text_delta", "text", text)

    def end(self, index: int, answer: ChoiceAnswer) -> list[Json]:
        rest = self._splitter.finish(answer.finish_reason == "length")
        events = [event for part in rest for event in self._add(part)]
        return events + ([] if self._blocks else self._open("content")) + self._close()

    def closing(self, answers: list[ChoiceAnswer]) -> list[Json | str]:
        (answer,) = answers
        last = {"type": "message_delta", "delta": self._stop(answer), **self._accounts(answer)}
        return [last, {"type": "message_stop"}]

    def failure(self, error: Json) -> Json:
        return error

    def _add(self, part: TextPart) -> list[Json]:
        if part.kind == "call":
            return self._open("call", part.text)
        goes_on = part.kind == "arguments" or (self._blocks and self._blocks[-1].kind == part.kind)
        events = [] if goes_on else self._open(part.kind)
        self._blocks[-1].texts.append(part.text)
        return [*events, self._delta(*_DELTAS[self._blocks[-1].kind], part.text)]

    def _open(self, kind: str, name: str = "") -> list[Json]:
        events, index = self._close() if self._blocks else [], len(self._blocks)
        block = _Block(kind, self._heading.item_id("toolu" if kind == "call" else "block", index), name)
        self._blocks.append(block)
        return [*events, {"type": "content_block_start", "index": index, "content_block": block.to_json()}]

    def _close(self) -> list[Json]:
        block = self._blocks[-1]
        signed = [self._delta("signature_delta", "signature", block.id)] if block.kind == "reasoning" else []
        return [*signed, {"type": "content_block_stop", "index": len(self._blocks) - 1}]

    def _delta(self, kind: str, name: str, text: str) -> Json:
        index = len(self._blocks) - 1
        return {"type": "content_block_delta", "index": index, "delta": {"type": kind, name: text}}

    def _stop(self, answer: ChoiceAnswer) -> Json:
        if answer.finish_reason == "length":
            return {"stop_reason": "max_tokens", "stop_sequence": None}
        if self._splitter.calls:
            return {"stop_reason": "tool_use", "stop_sequence": None}
        return {"stop_reason": "stop_sequence" if answer.stop else "end_turn", "stop_sequence": answer.stop}

    def _accounts(self, answer: ChoiceAnswer) -> Json:
        """Here `input_tokens` leaves out the cached ones."""
        usage = TokenUsage.of([answer], 1)
        counts = {
            "input_tokens": usage.prompt_tokens - (answer.cached_tokens or 0),
            "cache_read_input_tokens": answer.cached_tokens,
            "cache_creation_input_tokens": 0,
            "output_tokens": usage.completion_tokens,
        }
        return {"usage": counts, "shoal": self._heading.receipt(answer.digest)}

    def _object(self) -> Json:
        heading = self._heading
        return {
            "id": f"msg_{heading.request_id}",
            "type": "message",
            "role": "assistant",
            "model": heading.model_name,
            "system_fingerprint": heading.version,
            "content": [block.to_json() for block in self._blocks],
            "stop_reason": None,
            "stop_sequence": None,
            "usage": {"input_tokens": 0, "output_tokens": 0},
        }


def _input(arguments: str) -> msgspec.Raw | Json:
    """With the digits that the model wrote. A call that `max_tokens` cut short has none."""
    try:
        _check_object(arguments)
    except (msgspec.DecodeError, RecursionError):
        return {}
    return msgspec.Raw(msgspec.json.format(arguments, indent=-1))
