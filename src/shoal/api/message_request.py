"""A body for Anthropic's /v1/messages, as the chat request that means the same."""

import json
from collections.abc import Iterator
from typing import Any, Literal

import msgspec

from shoal.text.fields import Json, RequestError, check_nested, convert
from shoal.text.thinking import BudgetTokens

OWN_NAMES = {
    "stop": "stop_sequences",
    "reasoning_effort": "output_config.effort",
    "response_format": "output_config.format",
    "continue_final_message": "messages",
    "chat_template_kwargs": "thinking",
}
# A chat's parameters that would mean something else here, or whose results a message has no place for.
_REFUSED = (
    *("n", "logprobs", "top_logprobs", "stop", "max_completion_tokens", "parallel_tool_calls"),
    *("reasoning", "reasoning_effort", "response_format", "continue_final_message", "add_generation_prompt"),
)
_IGNORED = ("cache_control", "diagnostics", "speed", "user_profile_id", "workspace_id")
_TOOL_HINTS = ("type", "allowed_callers", "cache_control", "defer_loading", "eager_input_streaming")
_CHOICES = {"auto": "auto", "any": "required", "none": "none"}
# Claude Code puts this line for Anthropic's servers before its system prompt. It differs in each request.
_BILLING = "x-anthropic-billing-header:"
_FAILED = "Error: "  # No chat template has a place for `is_error`.
_to_json = json.JSONEncoder(ensure_ascii=False).encode  # Spaced as models write it.


class _Text(msgspec.Struct, tag="text"):
    text: str


class _Thinking(msgspec.Struct, tag="thinking"):
    thinking: str


class _Use(msgspec.Struct, tag="tool_use"):
    id: str
    name: str
    input: Json


class _Result(msgspec.Struct, tag="tool_result"):
    tool_use_id: str
    content: str | list[Json] | None = None
    is_error: bool | None = None


class _Reference(msgspec.Struct, tag="tool_reference"):
    """What an agent's search for tools has found. The model sees every tool anyway, even a deferred one."""

    tool_name: str

    @property
    def text(self) -> str:
        return f"You can call the tool {self.tool_name}."


class _Turn(msgspec.Struct):
    role: Literal["system", "user", "assistant"]
    content: str | list[Json]


class _Tool(msgspec.Struct):
    name: str
    input_schema: Json
    description: str | None = None
    strict: bool | None = None
    input_examples: list[Json] | None = None


class _Choice(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["auto", "any", "none", "tool"]
    name: str = ""
    disable_parallel_tool_use: bool | None = None


class _Format(msgspec.Struct, forbid_unknown_fields=True):
    type: Literal["json_schema"]
    schema: Json


class _Output(msgspec.Struct, forbid_unknown_fields=True):
    effort: str | None = None
    format: _Format | None = None


class _ThinkingWish(msgspec.Struct):
    type: Literal["enabled", "adaptive", "between_tools", "disabled"]
    budget_tokens: BudgetTokens | None = None


_Block = _Text | _Thinking | _Use | _Result | _Reference
_BLOCKS: dict[str, dict[str, type[_Block]]] = {
    "system": {"text": _Text},
    "user": {"text": _Text, "tool_result": _Result},
    "assistant": {"text": _Text, "thinking": _Thinking, "tool_use": _Use},
    "tool": {"text": _Text, "tool_reference": _Reference},
}


def as_chat_body(given: Json) -> Json:
    body = {name: value for name, value in given.items() if value is not None and name not in _IGNORED}
    for name in _REFUSED:
        if name in body:
            raise RequestError(f"the parameter '{name}' is not supported on this route", name)
    if "messages" not in body:
        raise RequestError("'messages' is required", "messages")
    _check_edits(_take(body, "context_management", Json) or {})
    body["messages"] = [*_system(_take(body, "system", str | list[Json])), *_messages(body["messages"])]
    if body["messages"][-1]["role"] == "assistant":
        body["continue_final_message"] = True
    body["stop"] = _take(body, "stop_sequences", list[str])
    body["tools"] = list(_functions(_take(body, "tools", list[Json]) or []))
    if choice := _take(body, "tool_choice", _Choice):
        named = {"type": "function", "function": {"name": choice.name}}
        body["tool_choice"] = _CHOICES.get(choice.type, named)
        body["parallel_tool_calls"] = not choice.disable_parallel_tool_use
    output = _take(body, "output_config", _Output) or _Output()
    body["reasoning_effort"] = output.effort
    if wanted := output.format:
        body["response_format"] = {"type": "json_schema", "json_schema": {"schema": wanted.schema}}
    if wish := _take(body, "thinking", _ThinkingWish):
        body["thinking"] = {"type": "disabled"} if wish.type == "disabled" else None
        body["thinking_budget"] = wish.budget_tokens
    return body


def prefers_thinking(given: Json) -> bool:
    """Of a body that is known to be valid. These models think only if they are allowed to."""
    return bool(given.get("thinking")) and given["thinking"]["type"] != "disabled"


def _take(body: Json, name: str, kind: Any) -> Any:
    return convert(name, body.pop(name), kind) if name in body else None


def _check_edits(management: Json) -> None:
    """The model's chat template already decides whether it sees earlier thinking."""
    check_nested("context_management", management, ("edits",))
    for edit in convert("context_management", management.get("edits") or [], list[Json]):
        if not str(edit.get("type")).startswith("clear_thinking"):
            raise RequestError("this server does not edit a conversation", "context_management")


def _functions(tools: list[Json]) -> Iterator[Json]:
    """Anthropic's own tools, such as web search, are only offers. The model is not told of them."""
    for sent in tools:
        if sent.get("type") in (None, "custom", "function"):  # OpenAI's form is kept, to be refused.
            tool: _Tool = convert("tools", sent, _Tool)
            check_nested("tools", sent, (*_Tool.__struct_fields__, *_TOOL_HINTS))
            examples = [f"Example: {_to_json(example)}" for example in tool.input_examples or []]
            description = "\n".join(filter(None, [tool.description, *examples])) or None
            about = {"description": description, "parameters": tool.input_schema, "strict": tool.strict}
            yield {"type": "function", "function": {"name": tool.name, **about}}


def _system(system: str | list[Json] | None) -> list[Json]:
    texts = _texts(_blocks(system or [], "system", "system"))
    if len(texts) > 1 and texts[0].startswith(_BILLING) and "\n" not in texts[0].strip():
        del texts[0]
    return [{"role": "system", "content": "\n".join(texts)}] if any(texts) else []


def _messages(sent: object) -> Iterator[Json]:
    """Turns in a row that have one role are one turn."""
    turns: list[tuple[str, list[_Block]]] = []
    for turn in convert("messages", sent, list[_Turn]):
        if not turns or turns[-1][0] != turn.role:
            turns.append((turn.role, []))
        turns[-1][1].extend(_blocks(turn.content, turn.role, "messages"))
    if not turns:
        raise RequestError("'messages' is empty", "messages")
    for role, blocks in turns:
        texts, results = _texts(blocks), [each for each in blocks if isinstance(each, _Result)]
        yield from map(_result, results)
        if texts or not results:
            yield {"role": role, "content": "\n".join(texts), **_beside_text(blocks)}


def _blocks(content: str | list[Json], role: str, param: str) -> list[_Block]:
    if isinstance(content, str):
        return [_Text(content)]
    blocks = []
    for sent in content:
        if not (kind := _BLOCKS[role].get(name := str(sent.get("type")))):
            raise RequestError(f"a block of the type '{name[:64]}' is not supported in {role} content", param)
        blocks.append(convert(param, sent, kind))
    return blocks


def _texts(blocks: list[_Block]) -> list[str]:
    return [block.text for block in blocks if isinstance(block, _Text | _Reference)]


def _result(result: _Result) -> Json:
    text = "\n".join(_texts(_blocks(result.content or [], "tool", "messages")))
    content = _FAILED + text if result.is_error and not text.startswith(_FAILED) else text
    return {"role": "tool", "tool_call_id": result.tool_use_id, "content": content}


def _beside_text(blocks: list[_Block]) -> Json:
    beside: Json = {}
    if thoughts := [block.thinking for block in blocks if isinstance(block, _Thinking)]:
        beside["reasoning_content"] = "\n".join(thoughts)
    if uses := [block for block in blocks if isinstance(block, _Use)]:
        beside["tool_calls"] = [
            {"id": use.id, "function": {"name": use.name, "arguments": _to_json(use.input)}} for use in uses
        ]
    return beside
