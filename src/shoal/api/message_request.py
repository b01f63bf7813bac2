"""A body for Anthropic's /v1/messages, as the chat request that means the same."""

import json
from collections.abc import Iterator
from typing import Any, Literal

import msgspec

from shoal.text.chat_types import FAILURES, check_part, is_for_model
from shoal.text.exact_bounds import exact_json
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
# Clients that send a whole reply back as a turn leave these in it.
_OF_REPLIES = ("model", "shoal", "stop_reason", "stop_sequence", "system_fingerprint", "usage")
_OF_CALLS = ("name", "partial_json")  # Some repeat a call's name in its result, or its input as it streamed.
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
    status: Literal["completed", "success", "failed", "error"] | None = None


class _Reference(msgspec.Struct, tag="tool_reference"):
    """What an agent's search for tools has found. The model sees every tool anyway, even a deferred one."""

    tool_name: str

    @property
    def text(self) -> str:
        return f"You can call the tool {self.tool_name}."


class _Effort(msgspec.Struct, forbid_unknown_fields=True):
    effort: str | None = None


class _Turn(msgspec.Struct):
    role: Literal["system", "user", "assistant"]
    content: str | list[Json] | None = None
    clear_at: Literal["next_user_message", "never"] | None = None
    output_config: _Effort | None = None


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
    turns = [_turn(sent) for sent in _take(body, "messages", list[Json])]
    body["messages"] = [*_system(_take(body, "system", str | list[Json])), *_messages(turns)]
    if body["messages"][-1]["role"] == "assistant":
        body["continue_final_message"] = True
    body["stop"] = _take(body, "stop_sequences", list[str])
    body["tools"] = list(_functions(_take(body, "tools", list[Json]) or []))
    if choice := _take(body, "tool_choice", _Choice):
        named = {"type": "function", "function": {"name": choice.name}}
        body["tool_choice"] = _CHOICES.get(choice.type, named)
        body["parallel_tool_calls"] = not choice.disable_parallel_tool_use
    output = _take(body, "output_config", _Output) or _Output()
    efforts = [turn.output_config.effort for turn in turns if turn.output_config]
    body["reasoning_effort"] = next(filter(None, reversed(efforts)), output.effort)
    if wanted := output.format:
        body["response_format"] = {"type": "json_schema", "json_schema": {"schema": wanted.schema}}
    if wish := _take(body, "thinking", _ThinkingWish):
        check_part("thinking", given["thinking"], ("budget_tokens", "block_binding", "display"))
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
        # OpenAI's form is kept, to be refused.
        if sent.get("type") in (None, "custom", "function") and is_for_model(sent):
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


def _turn(sent: Json) -> _Turn:
    turn: _Turn = convert("messages", sent, _Turn)
    own = _Turn.__struct_fields__ if turn.role == "system" else ("role", "content")
    check_part("messages", sent, (*own, *_OF_REPLIES))
    if turn.content is None and not turn.output_config:
        raise RequestError(f"a {turn.role} message needs 'content'", "messages")
    return turn


def _messages(sent: list[_Turn]) -> Iterator[Json]:
    """Turns in a row that have one role are one turn."""
    turns: list[tuple[str, list[_Block]]] = []
    asked = max((at for at, turn in enumerate(sent) if turn.role == "user"), default=0)
    for at, turn in enumerate(sent):
        is_cleared = turn.clear_at == "next_user_message" and at < asked
        if is_cleared or turn.content is None or (turn.output_config and not turn.content):
            continue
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
        check_part(param, sent, (*kind.__struct_fields__, *_OF_CALLS))
    return blocks


def _texts(blocks: list[_Block]) -> list[str]:
    return [block.text for block in blocks if isinstance(block, _Text | _Reference)]


def _result(result: _Result) -> Json:
    text = "\n".join(_texts(_blocks(result.content or [], "tool", "messages")))
    status = FAILURES[0] if result.is_error else result.status
    return {"role": "tool", "tool_call_id": result.tool_use_id, "content": text, "status": status}


def _beside_text(blocks: list[_Block]) -> Json:
    beside: Json = {}
    if thoughts := [block.thinking for block in blocks if isinstance(block, _Thinking)]:
        beside["reasoning_content"] = "\n".join(thoughts)
    if uses := [block for block in blocks if isinstance(block, _Use)]:
        beside["tool_calls"] = [
            {"id": use.id, "function": {"name": use.name, "arguments": exact_json(use.input)}} for use in uses
        ]
    return beside
