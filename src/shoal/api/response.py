"""The objects and stream events of /v1/responses. It is used like a `Completion`, with one choice."""

import itertools
from dataclasses import dataclass, field

import msgspec

from shoal.api.completion import Heading, TokenUsage
from shoal.text.body import Tools
from shoal.text.chat_types import Function
from shoal.text.exact_bounds import has_notes, without_notes
from shoal.text.fields import Json
from shoal.text.markup import NO_MARKUP, Markup, Splitter, TextPart
from shoal.text.transcript import ChoiceAnswer, Scored

_EVENTS = {"reasoning": "reasoning_text", "content": "output_text", "call": "function_call_arguments"}
_ID_PREFIXES = {"reasoning": "rs", "content": "msg", "call": "fc"}


@dataclass
class _Item:
    kind: str
    id: str
    names: Json  # Of a call's function.
    texts: list[str] = field(default_factory=list)
    status: str = "in_progress"

    def part(self) -> Json:
        part = {"type": _EVENTS[self.kind], "text": "".join(self.texts)}
        return part if self.kind == "reasoning" else part | {"annotations": [], "logprobs": []}

    def to_json(self) -> Json:
        common = {"id": self.id, "status": self.status}
        if self.kind == "call":
            call = {"call_id": self.id.replace("fc", "call", 1), **self.names}
            return common | {"type": "function_call", **call, "arguments": "".join(self.texts)}
        content = [] if self.status == "in_progress" else [self.part()]
        if self.kind == "reasoning":
            return common | {"type": "reasoning", "summary": [], "content": content}
        return common | {"type": "message", "role": "assistant", "content": content}


class Response:
    def __init__(self, heading: Heading) -> None:
        self._heading = heading
        self._splitter = Splitter(NO_MARKUP)
        self._items: list[_Item] = []
        self._numbers = itertools.count()
        self._reasoning_tokens = 0

    def whole(self, answers: list[ChoiceAnswer]) -> Json:
        (answer,) = answers
        self.begin(0, answer.markup)
        for text in answer.pieces:
            self.piece(0, text, None)
        self.end(0, answer)
        return self._finished(answer)

    def opening(self) -> list[Json]:
        response = self._object("in_progress")
        return [self._event(kind, response=response) for kind in ("created", "in_progress")]

    def sign_of_life(self) -> Json:
        if self._items:
            return self._text_event("delta", delta="")
        return self._event("in_progress", response=self._object("in_progress"))

    def begin(self, index: int, markup: Markup) -> list[Json]:
        self._splitter = Splitter(markup)
        return []

    def piece(self, index: int, text: str, scored: Scored | None) -> list[Json]:
        events = [event for part in self._splitter.feed(text) for event in self._add(part)]
        self._reasoning_tokens += bool(self._items) and self._items[-1].kind == "reasoning"
        return events

    def plain_piece(self, index: int, text: str) -> None:
        """Each event has its own number."""

    def end(self, index: int, answer: ChoiceAnswer) -> list[Json]:
        events = [
            event
            for part in self._splitter.finish(answer.finish_reason == "length")
            for event in self._add(part)
        ]
        if not self._items:
            events += self._open("content", {})
        return events + self._close(_status(answer))

    def closing(self, answers: list[ChoiceAnswer]) -> list[Json | str]:
        return [self._event(_status(answers[0]), response=self._finished(answers[0]))]

    def failure(self, error: Json) -> Json:
        """The event's own fields are flat, but OpenAI's clients raise only for a nested `error`."""
        return {**error["error"], **error, "type": "error", "sequence_number": next(self._numbers)}

    def _add(self, part: TextPart) -> list[Json]:
        if part.kind == "call":
            return self._open("call", self._names(part.text))
        goes_on = part.kind == "arguments" or (self._items and self._items[-1].kind == part.kind)
        events = [] if goes_on else self._open(part.kind, {})
        self._items[-1].texts.append(part.text)
        return [*events, self._text_event("delta", delta=part.text)]

    def _names(self, name: str) -> Json:
        tools = self._heading.request.extras.tools
        for function in tools.functions if tools else []:
            if function.name == name and function.namespace:
                return {"name": function.own_name, "namespace": function.namespace}
        return {"name": name}

    def _open(self, kind: str, names: Json) -> list[Json]:
        events = self._close("completed") if self._items else []
        item = _Item(kind, self._heading.item_id(_ID_PREFIXES[kind], len(self._items)), names)
        self._items.append(item)
        events.append(self._item_event("added"))
        if kind != "call":
            events.append(self._event("content_part.added", **self._place(), part=item.part()))
        return events

    def _close(self, status: str) -> list[Json]:
        item = self._items[-1]
        item.status, text = status, "".join(item.texts)
        if item.kind == "call":
            return [
                self._text_event("done", name=item.names["name"], arguments=text),
                self._item_event("done"),
            ]
        return [
            self._text_event("done", text=text),
            self._event("content_part.done", **self._place(), part=item.part()),
            self._item_event("done"),
        ]

    def _place(self) -> Json:
        place = {"item_id": self._items[-1].id, "output_index": len(self._items) - 1}
        return place if self._items[-1].kind == "call" else place | {"content_index": 0}

    def _text_event(self, step: str, **fields: object) -> Json:
        kind = self._items[-1].kind
        if kind == "content":
            fields["logprobs"] = []
        return self._event(f"{_EVENTS[kind]}.{step}", **self._place(), **fields)

    def _item_event(self, step: str) -> Json:
        item = self._items[-1].to_json()
        return self._event(f"output_item.{step}", output_index=len(self._items) - 1, item=item)

    def _event(self, kind: str, **fields: object) -> Json:
        return {"type": f"response.{kind}", "sequence_number": next(self._numbers), **fields}

    def _finished(self, answer: ChoiceAnswer) -> Json:
        usage = TokenUsage.of([answer], 1)
        was_cut = answer.finish_reason == "length"
        # Clients that do without the details still need `cached_tokens` in them.
        details = {"input_tokens_details": usage.cached | {"cache_write_tokens": 0}} if usage.cached else {}
        return self._object(_status(answer)) | {
            "incomplete_details": {"reason": "max_output_tokens"} if was_cut else None,
            "usage": {
                "input_tokens": usage.prompt_tokens,
                **details,
                "output_tokens": usage.completion_tokens,
                "output_tokens_details": {"reasoning_tokens": self._reasoning_tokens},
                "total_tokens": usage.prompt_tokens + usage.completion_tokens,
            },
            "shoal": self._heading.receipt(answer.digest),
        }

    def _object(self, status: str) -> Json:
        heading, tools = self._heading, self._heading.request.extras.tools
        return {
            "id": f"resp_{heading.request_id}",
            "object": "response",
            "created_at": heading.created,
            "model": heading.model_name,
            "system_fingerprint": heading.version,
            "status": status,
            "error": None,
            "incomplete_details": None,
            "output": [item.to_json() for item in self._items],
            "tools": [_listed(each, heading.revision) for each in tools.functions] if tools else [],
            "tool_choice": _tool_choice(tools),
            "parallel_tool_calls": tools is None or tools.is_parallel,
            "store": False,
            "instructions": None,
            "metadata": {},
            **heading.request.echoed,
        }


def _tool_choice(tools: Tools | None) -> str:
    if tools and not tools.callable:
        return "none"
    return "required" if tools and tools.is_required else "auto"


def _listed(function: Function, revision: int) -> Json:
    """As it was sent. An id of before revision 8 is replayed with the list that it first got."""
    listed = {"type": "function", **msgspec.structs.asdict(function), "name": function.own_name}
    if revision >= 8:
        if has_notes(function.parameters):
            listed["parameters"] = without_notes(function.parameters)
        if function.namespace and function.name == function.own_name:  # A key of its own, in no namespace.
            return listed
    if namespace := listed.pop("namespace"):
        return {"type": "namespace", "name": namespace, "description": "", "tools": [listed]}
    return listed


def _status(answer: ChoiceAnswer) -> str:
    return "incomplete" if answer.finish_reason == "length" else "completed"
