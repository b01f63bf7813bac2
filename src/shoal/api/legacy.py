"""How releases before 0.4.1 read a body. An id that Shoal made holds only a hash of that reading."""

from collections.abc import Callable, Container
from functools import partial
from typing import Any

from msgspec.structs import replace

from shoal.api.request import (
    check_lengths,
    continued_thought,
    parse_as_sent,
    parse_fields,
    with_long_decimals,
)
from shoal.api.response_request import CHAT_NAMES, as_chat_body, echoed, has_chat_names
from shoal.text.body import Kind, Request
from shoal.text.fields import Json, convert, decode_body

LAST_REVISION = 9  # That of 0.4.0.

_IDLE_VALUES = {"n": 1, "frequency_penalty": 0, "presence_penalty": 0, "top_logprobs": 0, "echo": False}
_ITEM_KEYS = ("type", "role", "content", "call_id", "name", "arguments", "namespace", "output")  # Before 4.
_KEYS_BEFORE_4 = {"role", "content", "tool_calls", "tool_call_id", "reasoning_content", "prefix"}
# What was read of each type of block or item before revision 10.
_KEYS_BEFORE_10 = {
    "text": {"text"},
    "thinking": {"thinking"},
    "tool_use": {"id", "name", "input"},
    "tool_result": {"tool_use_id", "content", "is_error"},
    "tool_reference": {"tool_name"},
    "function_call": {"call_id", "name", "arguments", "namespace"},
    "function_call_output": {"call_id", "output"},
    "reasoning": {"content", "summary", "encrypted_content"},
    "namespace": {"name", "tools", "description"},
    **{name: {"text"} for name in ("input_text", "output_text", "reasoning_text", "summary_text")},
}


def parse_as_before(body: bytes, kind: Kind, revision: int = 0) -> Request:
    """As this revision read it. It passed over some keys that are now heeded or refused."""
    return replace(_parse(body, kind, revision), is_of_earlier_release=True)


def _parse(body: bytes, kind: Kind, revision: int) -> Request:
    heeded = partial(_heeded_before_10, kind=kind)
    given = sent = heeded(whole := decode_body(body))
    if revision >= 4 or kind == "message":  # No earlier release had that API.
        request = replace(parse_as_sent(given, kind), echoed=echoed(whole) if kind == "response" else {})
        if revision >= 9:
            check_lengths(given, request)
        return with_long_decimals(request, body, revision, heeded)
    if kind == "response":
        given = as_chat_body(sent := _heeded_before(given, revision))
    else:  # The first release took a value that asks for nothing in any type, such as `"n": 1.0`.
        given |= {name: idle for name, idle in _IDLE_VALUES.items() if given.get(name) == idle}
    if isinstance(messages := given.get("messages"), list):
        continued = continued_thought(given, kind)
        given["messages"] = [
            _as_read_before_4(each, at == continued) if isinstance(each, dict) else each
            for at, each in enumerate(messages)
        ]
    request = parse_fields(given, kind, is_strict=False)
    return replace(request, has_prefix=False, has_chat_names=kind == "response" and has_chat_names(sent))


def as_answered(request: Request, revision: int) -> Request:
    """A response repeats its tools. Releases that noted no revision did so only if it could call one."""
    if revision or request.extras.may_call:
        return request
    return replace(request, extras=replace(request.extras, tools=None))


def _heeded_before_10(given: Json, kind: Kind) -> Json:
    """Whatever has the wrong type stays, to be refused."""
    names = given.keys() & {"messages", "input", "system"}
    body = given | {name: _parts(given[name], are_turns=name == "messages") for name in names}
    body.pop("prompt_cache_options", None)
    choice, tools = body.get("tool_choice"), body.get("tools")
    if kind == "message":
        body["messages"] = _each(lambda turn: _only(turn, {"role", "content"}), body.get("messages"))
        body["tools"] = _each(lambda tool: tool | {"allowed_callers": None}, tools)
        body["thinking"] = _only(body.get("thinking"), {"type", "budget_tokens"})
    elif kind == "response":
        body["tools"] = _parts(tools)
        body["tool_choice"] = _only(choice, {"type", "name", "namespace"})
    elif isinstance(choice, dict):
        body["tool_choice"] = {
            "type": choice.get("type"),
            "function": _only(choice.get("function"), {"name"}),
        }
    return body


def _parts(parts: Any, are_turns: bool = False) -> Any:
    def read(sent: Json) -> Json:
        own = None if are_turns else _KEYS_BEFORE_10.get(str(sent.get("type")))
        part: Json = _only(sent, {"type", *own} if own else sent.keys() - {"status"})
        return part | {key: _parts(part[key]) for key in part.keys() & {"content", "output", "summary"}}

    return _each(read, parts)


def _each(change: Callable[[Json], Json], parts: Any) -> Any:
    if not isinstance(parts, list):
        return parts
    return [change(part) if isinstance(part, dict) else part for part in parts]


def _only(part: Any, keys: Container[str]) -> Any:
    return {key: value for key, value in part.items() if key in keys} if isinstance(part, dict) else part


def _heeded_before(given: Json, revision: int) -> Json:
    """What a release before revision 4 read of a body."""
    if isinstance(items := given.get("input"), list):
        items = convert("input", items, list[Json])
        given = given | {"input": [{key: item[key] for key in _ITEM_KEYS if key in item} for item in items]}
    if revision >= 2:
        return given
    body = {name: value for name, value in given.items() if name not in CHAT_NAMES}
    for name, key in (("reasoning", "effort"), ("text", "format")):
        body[name] = {key: (convert(name, body.get(name), Json | None) or {}).get(key)}
    return body | {"response_format": None} if body["text"]["format"] else body


def _as_read_before_4(sent: Json, is_continued: bool) -> Json:
    """What releases before revision 4 read of a message. The first took no calls in any type."""
    read = {key: value for key, value in sent.items() if key in _KEYS_BEFORE_4}
    if not read.get("tool_calls") or read.get("role") == "tool":
        read["tool_calls"] = None
        if not is_continued:
            read["reasoning_content"] = None
    texts = ("tool_call_id", "reasoning_content")
    return read | {key: None for key in texts if not isinstance(read.get(key), str)}
