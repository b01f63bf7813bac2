"""The nested parts of a chat request: messages, tools and response formats."""

from collections.abc import Collection
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from shoal.text.fields import Json, RequestError, check_nested, convert

Name = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.:/-]{1,128}\Z")]
Message = dict[str, Any]  # As chat templates take it: `role`, `content`, and what tools add.

_SCHEMA_KEYS = "name", "description", "schema", "strict"
# What clients add to a tool for a cache, for their own records, or about its result.
_HINTS = {"cache_control", "defer_loading", "id", "index", "output_schema", "response", "return", "returns"}
# What clients and other servers add to a message for their own records, or derive from its content.
_NOTES = {
    *("annotations", "cache_control", "created_at", "id", "index", "metadata", "parsed", "phase"),
    *("provider_specific_fields", "status", "timestamp", "tool_name", "type"),
}
_NOTES_OF_PARTS = {
    *("citations", "extras", "logprobs", "parsed_output", "prompt_cache_breakpoint", "provider_data"),
    "signature",
}
_FAILED = "Error: "  # No chat template has a place for a result's failure.
FAILURES = ("failed", "error", "cancelled", "canceled")  # As a result's `status`.
_THOUGHT_NAMES = ("reasoning_content", "reasoning", "reasoning_text", "thinking")
_THOUGHT_COPIES = ("reasoning_details", "thinking_blocks")  # Gateways send these beside the thought's text.


class _Part(msgspec.Struct):
    type: Literal["text"]
    text: str


class _Called(msgspec.Struct):
    name: Name
    arguments: str = "{}"


class _Call(msgspec.Struct):
    function: _Called
    id: str | None = None


class SentMessage(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[_Part] | None = None
    tool_calls: list[_Call] | None = None
    tool_call_id: str | None = None
    name: str | None = None
    refusal: str | None = None
    reasoning_content: str | None = None
    reasoning: str | None = None
    reasoning_text: str | None = None
    thinking: str | None = None
    prefix: Any = None
    status: Any = None

    def plain(self) -> Message:
        """The template decides whether to show its thought and its name, as in `transformers`."""
        content = self.content
        if self.role != "assistant":
            if content is None:
                raise RequestError(f"a {self.role} message needs 'content'", "messages")
            for name in ("tool_calls", "refusal", *_THOUGHT_NAMES):
                if getattr(self, name):
                    raise RequestError(f"only an assistant message may have '{name}'", "messages")
        if isinstance(content, list):
            content = "\n".join(part.text for part in content)
        message: Message = {"role": "system" if self.role == "developer" else self.role}
        message["content"] = "\n".join(filter(None, [content, self.refusal]))
        if self.role == "tool" and self.status in FAILURES and not message["content"].startswith(_FAILED):
            message["content"] = _FAILED + message["content"]
        if self.role == "tool" and self.tool_call_id is not None:
            message["tool_call_id"] = self.tool_call_id
        if self.tool_calls:
            message["tool_calls"] = [_plain_call(call) for call in self.tool_calls]
        if (thought := self._thought()) or (self.tool_calls and thought is not None):
            message["reasoning_content"] = thought
        return message | {"name": self.name} if self.name else message

    def _thought(self) -> str | None:
        names = {getattr(self, name): name for name in _THOUGHT_NAMES if getattr(self, name)}
        if len(names) > 1:
            raise RequestError("a message's '{}' and '{}' differ".format(*names.values()), "messages")
        return next(iter(names), self.reasoning_content)


_MESSAGE_KEYS = {*SentMessage.__struct_fields__, *_NOTES}


class Arguments(str):
    """A call's arguments as the model wrote them, which is how it is shown them."""

    def parsed(self) -> Json | str:
        """Those of a call that was cut short stay text."""
        try:
            return msgspec.json.decode(str(self), type=Json)
        except (msgspec.DecodeError, RecursionError, UnicodeError):
            return str(self)


def _plain_call(call: _Call) -> Json:
    function = {"name": call.function.name, "arguments": Arguments(call.function.arguments or "{}")}
    return {"id": call.id or "", "type": "function", "function": function}


class Function(msgspec.Struct, frozen=True, omit_defaults=True):
    name: Name
    description: str | None = None
    parameters: Json | None = None
    strict: bool | None = None
    namespace: str | None = None  # Then `name` begins with it, and a dot.

    @property
    def own_name(self) -> str:
        return self.name.removeprefix(f"{self.namespace}.") if self.namespace else self.name


class Tool(msgspec.Struct):
    type: Literal["function"]
    function: Function


class _Named(msgspec.Struct):
    name: str


class NamedTool(msgspec.Struct):
    type: Literal["function"]
    function: _Named


ToolChoice = Literal["none", "auto", "required"] | NamedTool


class _Schema(msgspec.Struct):
    schema: Json = {}
    description: str | None = None


class ResponseFormat(msgspec.Struct):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: _Schema | None = None

    def description(self) -> str | None:
        return (self.json_schema.description or None) if self.json_schema else None

    def schema(self) -> Json | None:
        if self.type != "json_schema":
            return {"type": "object"} if self.type == "json_object" else None
        if self.json_schema is None:
            raise RequestError("the format 'json_schema' needs a 'json_schema'", "response_format")
        return self.json_schema.schema


def check_places(given: Json) -> None:
    """Of a body whose types are right. The structs above pass over the keys that they don't know."""
    for message in given.get("messages") or []:
        copies = _THOUGHT_COPIES if any(map(message.get, _THOUGHT_NAMES)) else ()
        _check_filled(message, _MESSAGE_KEYS.union(copies) if copies else _MESSAGE_KEYS)
        for part in message["content"] if isinstance(message.get("content"), list) else []:
            check_part("messages", part, ["text"])
        for call in message.get("tool_calls") or []:
            _check_filled(call, {"function", *_NOTES})
            _check_filled(call["function"], {"name", "description", "arguments", "parsed_arguments"})
    convert("parallel_tool_calls", given.get("parallel_tool_calls"), bool | None)
    if isinstance(choice := given.get("tool_choice"), dict):
        check_part("tool_choice", choice, ["function"])
        check_part("tool_choice", choice["function"], ["name", "namespace", "description", "parameters"])
    if wanted := given.get("response_format"):
        has_schema = wanted["type"] == "json_schema"
        check_nested("response_format", wanted, ["type", *["json_schema"] * has_schema])
        check_nested("response_format", wanted.get("json_schema"), _SCHEMA_KEYS)
    for tool in given.get("tools") or []:
        check_nested("tools", tool, {"type", "function", *_HINTS})
        schemas = {
            key: value for key, value in tool["function"].items() if value and type(value) in (dict, list)
        }
        check_nested("tools", schemas, {"parameters", *_HINTS})


def check_part(param: str, part: Json, read: Collection[str]) -> None:
    """Each key of a block, an item or a turn is one that is `read`, a note that changes nothing, or empty."""
    unread = {key: value for key, value in part.items() if key not in read and value not in ("", [], {})}
    if unread.get("caller") == {"type": "direct"}:
        del unread["caller"]
    if unread:
        check_nested(param, unread, _NOTES | _NOTES_OF_PARTS)


def is_for_model(tool: Json) -> bool:
    """Otherwise only code that the model runs may call it, and no such code runs here."""
    callers = convert("tools", tool.get("allowed_callers"), list[str] | None)
    return callers is None or "direct" in callers


def _check_filled(part: Json, known: set[str]) -> None:
    """SDKs send back every field that a reply may have, mostly empty."""
    if not known.issuperset(part):
        check_nested("messages", {key: value for key, value in part.items() if value}, known)


def is_read_anew(sent: SentMessage, is_continued: bool) -> bool:
    """Whether the model is given more of it than before revision 4."""
    is_thought_new = sent.reasoning_content and not (sent.tool_calls or is_continued)
    return any([is_thought_new, sent.name, sent.refusal, sent.reasoning, sent.reasoning_text, sent.thinking])
