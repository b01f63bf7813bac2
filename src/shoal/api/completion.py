"""OpenAI's completion objects and stream chunks, for chats and plain prompts."""

import bisect
import hashlib
import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

from shoal.text.body import REPLY_REVISION, Request
from shoal.text.fields import Json
from shoal.text.markup import Markup, Splitter, TextPart
from shoal.text.transcript import ChoiceAnswer, Scored, characters_begun

_TEXT_FIELDS = {"reasoning": "reasoning_content", "content": "content"}


class TokenUsage(NamedTuple):
    prompt_tokens: int
    completion_tokens: int
    cached: Json  # The field `cached_tokens`, if that is known.

    @classmethod
    def of(cls, answers: list[ChoiceAnswer], n: int) -> "TokenUsage":
        """A prompt counts once, however many choices it has."""
        cached = [answer.cached_tokens for answer in answers[::n]]
        return cls(
            sum(answer.prompt_tokens for answer in answers[::n]),
            sum(len(answer.pieces) - answer.echoed for answer in answers),
            {} if None in cached else {"cached_tokens": sum(filter(None, cached))},
        )


@dataclass(frozen=True, kw_only=True)
class Heading:
    """What every object of one answer repeats."""

    request: Request
    request_id: str
    created: int  # Unix time.
    model_name: str
    version: str
    seed: int
    revision: int = REPLY_REVISION  # That its id is bound under.
    listing: Callable[[Iterator[Any]], Iterable[Any]] = list  # `iter` leaves the long lists to be made later.

    def receipt(self, digest: bytes) -> Json:
        return {"request_id": self.request_id, "seed": self.seed, "logits_digest": digest.hex()}

    def item_id(self, prefix: str, *numbers: int) -> str:
        """The same on a retry."""
        unique = hashlib.sha256(repr((self.request_id, numbers)).encode())
        return f"{prefix}_{unique.hexdigest()[:24]}"


class Completion:
    def __init__(self, heading: Heading) -> None:
        self._heading = heading
        self._is_chat = heading.request.kind == "chat"
        self._splitters: dict[int, Splitter] = {}
        self._calls: dict[int, int] = {}  # By choice, how many have begun.
        self._offsets: dict[int, int] = {}
        self._unlisted: dict[int, deque[Scored]] = {}  # Tokens that may yet turn out to be content.

    def whole(self, answers: list[ChoiceAnswer]) -> Json:
        receipt = self._heading.receipt(answers[0].digest)
        if len(answers) > 1:
            receipt["logits_digests"] = [answer.digest.hex() for answer in answers]
        choices = self._heading.listing(itertools.starmap(self._whole_choice, enumerate(answers)))
        return self._object("chat.completion", choices, usage=self._usage(answers), shoal=receipt)

    def opening(self) -> list[Json]:
        return []

    def begin(self, index: int, markup: Markup) -> list[Json]:
        self._splitters[index], self._calls[index], self._offsets[index] = Splitter(markup), 0, 0
        self._unlisted[index] = deque()
        return [self._chunk(index, {"role": "assistant", "content": ""})]

    def piece(self, index: int, text: str, scored: Scored | None) -> list[Json]:
        delta = self._delta(index, self._splitters[index].feed(text)) or {"content": ""}
        return [self._chunk(index, delta, self._listed(index, [scored] if scored else []) or None)]

    def plain_piece(self, index: int, text: str) -> Json:
        return self._chunk(index, {"content": text})

    def end(self, index: int, answer: ChoiceAnswer) -> list[Json]:
        rest = self._delta(index, self._splitters[index].finish(answer.finish_reason == "length"))
        last = self._chunk(index, {}, finish_reason=self._finish_reason(index, answer))
        last["shoal"] = self._heading.receipt(answer.digest)
        return [self._chunk(index, rest, self._listed(index, []) or None), last] if rest else [last]

    def closing(self, answers: list[ChoiceAnswer]) -> list[Json | str]:
        if not self._heading.request.include_usage:
            return ["[DONE]"]
        return [self._object("chat.completion.chunk", [], usage=self._usage(answers)), "[DONE]"]

    def sign_of_life(self) -> None:
        """Its clients make do with comments."""

    def failure(self, error: Json) -> Json:
        return error

    def _whole_choice(self, index: int, answer: ChoiceAnswer) -> Json:
        self.begin(index, answer.markup)
        splitter = self._splitters[index]
        parts = splitter.feed("".join(answer.pieces)) + splitter.finish(answer.finish_reason == "length")
        delta = self._delta(index, parts)
        message = {"role": "assistant", "content": None if splitter.calls else "", "refusal": None, **delta}
        for call in delta.get("tool_calls", []):
            del call["index"]
        scores = None if answer.scores is None else self._listed(index, answer.scores)
        return self._choice(index, "message", message, scores, self._finish_reason(index, answer))

    def _listed(self, index: int, new: list[Scored]) -> list[Scored]:
        """A chat lists the tokens of its content, as soon as they are known to be that."""
        if not self._is_chat or (new and new[0].start is None):
            return new
        unlisted, spans, listed = self._unlisted[index], self._splitters[index].content_spans, []
        unlisted += new
        while unlisted and spans and (start := unlisted[0].start or 0) < spans[-1].stop:
            span = spans[bisect.bisect_right(spans, start, key=lambda each: each.stop)]
            if (scored := unlisted.popleft()).length and start + scored.length > span.start:
                listed.append(scored)
        return listed

    def _delta(self, index: int, parts: Iterable[TextPart]) -> Json:
        delta: Json = {}
        for kind, text in parts:
            if name := _TEXT_FIELDS.get(kind):
                delta[name] = delta.get(name, "") + text
                continue
            calls, begun = delta.setdefault("tool_calls", []), self._calls[index]
            if kind == "call":
                call = {"index": begun, "id": self._heading.item_id("call", index, begun), "type": "function"}
                calls.append(call | {"function": {"name": text, "arguments": ""}})
                self._calls[index] += 1
            elif calls:
                calls[-1]["function"]["arguments"] += text
            else:
                calls.append({"index": begun - 1, "function": {"arguments": text}})
        return delta

    def _finish_reason(self, index: int, answer: ChoiceAnswer) -> str:
        return "tool_calls" if self._calls[index] and answer.finish_reason == "stop" else answer.finish_reason

    def _usage(self, answers: list[ChoiceAnswer]) -> Json:
        usage = TokenUsage.of(answers, self._heading.request.extras.n)
        return {
            "prompt_tokens": usage.prompt_tokens,
            "completion_tokens": usage.completion_tokens,
            "total_tokens": usage.prompt_tokens + usage.completion_tokens,
            "prompt_tokens_details": usage.cached,
        }

    def _chunk(
        self, index: int, delta: Json, scores: list[Scored] | None = None, finish_reason: str | None = None
    ) -> Json:
        usage = {"usage": None} if self._heading.request.include_usage else {}
        choice = self._choice(index, "delta", delta, scores, finish_reason)
        return self._object("chat.completion.chunk", [choice], **usage)

    def _choice(
        self, index: int, field: str, message: Json, scores: list[Scored] | None, finish_reason: str | None
    ) -> Json:
        content = {field: message} if self._is_chat else {"text": message.get("content", "")}
        logprobs = None if scores is None else self._logprobs(index, scores)
        return {"index": index, **content, "logprobs": logprobs, "finish_reason": finish_reason}

    def _logprobs(self, index: int, scores: list[Scored]) -> Json:
        listing = self._heading.listing
        if self._is_chat:
            return {"content": listing(map(_chat_logprobs, scores)), "refusal": None}
        tokens = [_token_name(scored.spelling) for scored in scores]
        lengths = (characters_begun(scored.spelling) for scored in scores)
        *offsets, self._offsets[index] = itertools.accumulate(lengths, initial=self._offsets[index])
        return {
            "tokens": tokens,
            "token_logprobs": [scored.logprob for scored in scores],
            "top_logprobs": listing(map(_plain_likeliest, scores)),
            "text_offset": [
                at if each.start is None else each.start for each, at in zip(scores, offsets, strict=True)
            ],
        }

    def _object(self, chat_object: str, choices: Iterable[Json], **more: Json | None) -> Json:
        heading = self._heading
        return {
            "id": f"{'chatcmpl' if self._is_chat else 'cmpl'}-{heading.request_id}",
            "object": chat_object if self._is_chat else "text_completion",
            "created": heading.created,
            "model": heading.model_name,
            "system_fingerprint": heading.version,
            "choices": choices,
            **more,
        }


def _token_name(spelling: bytes) -> str:
    """Part of a character is written as OpenAI writes it, so that different tokens have different names."""
    try:
        return spelling.decode()
    except UnicodeDecodeError:
        return "bytes:" + "".join(f"\\x{byte:02x}" for byte in spelling)


def _chat_logprobs(scored: Scored) -> Json:
    def entry(spelling: bytes, logprob: float | None) -> Json:
        return {"token": _token_name(spelling), "logprob": logprob, "bytes": list(spelling)}

    likeliest = list(itertools.starmap(entry, scored.likeliest))
    return entry(scored.spelling, scored.logprob) | {"top_logprobs": likeliest}


def _plain_likeliest(scored: Scored) -> Json | None:
    if scored.logprob is None:
        return None
    entries = [*scored.likeliest, (scored.spelling, scored.logprob)]
    return {_token_name(spelling): logprob for spelling, logprob in entries}
