"""The nested parts of a chat request: messages, tools and response formats."""

from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta

from shoal.model.text.fields import Json, RequestError, check_nested

Name = Annotated[str, Meta(pattern=r"\A[A-Za-z0-9_.:/-]{1,128}\Z")]
Message = dict[str, Any]  # As chat templates take it: `role`, `content`, and what tools add.

_SCHEMA_KEYS = "name", "description", "schema", "strict"
# What clients add to a tool for a cache, for their own records, or about its result.
_HINTS = {"cache_control", "defer_loading", "id", "index", "output_schema", "response", "return", "returns"}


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
    tool_call_id: Any = None
    reasoning_content: Any = None
    function_call: Any = None
    audio: Any = None
    prefix: Any = None

    def plain(self, is_continued: bool = False) -> Message:
        for name in ("function_call", "audio"):
            if getattr(self, name):
                raise RequestError(f"'{name}' in a message is not supported", "messages")
        content = self.content
        if content is None and self.role != "assistant":
            raise RequestError(f"a {self.role} message needs 'content'", "messages")
        if isinstance(content, list):
            content = "\n".join(part.text for part in content)
        message: Message = {"role": "system" if self.role == "developer" else self.role}
        message |= {"content": content or ""} | self._about_tools()
        if is_continued and self.reasoning_content and isinstance(self.reasoning_content, str):
            message["reasoning_content"] = self.reasoning_content
        return message

    def _about_tools(self) -> Message:
        if self.role == "tool" and isinstance(self.tool_call_id, str):
            return {"tool_call_id": self.tool_call_id}
        if not self.tool_calls:
            return {}
        if self.role != "assistant":
            raise RequestError("only an assistant message may have 'tool_calls'", "messages")
        about: Message = {"tool_calls": [_plain_call(call) for call in self.tool_calls]}
        # Thinking is read back only where it led to a call, as the models that think expect.
        if isinstance(self.reasoning_content, str):
            about["reasoning_content"] = self.reasoning_content
        return about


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


class ResponseFormat(msgspec.Struct):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: _Schema | None = None

    def schema(self) -> Json | None:
        if self.type != "json_schema":
            return {"type": "object"} if self.type == "json_object" else None
        if self.json_schema is None:
            raise RequestError("the format 'json_schema' needs a 'json_schema'", "response_format")
        return self.json_schema.schema


def check_places(given: Json) -> None:
    """Of a body whose types are right. The structs above pass over the keys that they don't know."""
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
