"""How releases before 0.4 read a body. Their ids hold only a hash of that reading."""

from msgspec.structs import replace

from shoal.api.request import continued_thought, parse_as_sent, parse_fields, with_long_decimals
from shoal.api.response_request import CHAT_NAMES, as_chat_body, has_chat_names
from shoal.text.body import Kind, Request
from shoal.text.fields import Json, convert, decode_body

LAST_REVISION = 8  # That of 0.3.1. A later id is known by its body, and needs no earlier reading.

_IDLE_VALUES = {"n": 1, "frequency_penalty": 0, "presence_penalty": 0, "top_logprobs": 0, "echo": False}
_ITEM_KEYS = ("type", "role", "content", "call_id", "name", "arguments", "namespace", "output")  # Before 4.
_KEYS_BEFORE_4 = {"role", "content", "tool_calls", "tool_call_id", "reasoning_content", "prefix"}


def parse_as_before(body: bytes, kind: Kind, revision: int = 0) -> Request:
    """As this revision read it. Those before 4 passed over some keys that are now heeded or refused."""
    if revision >= 4 or kind == "message":  # No such release had that API.
        return with_long_decimals(parse_as_sent(decode_body(body), kind), body, revision)
    given = sent = decode_body(body)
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
