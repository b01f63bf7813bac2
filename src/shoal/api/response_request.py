"""A body for /v1/responses, as the chat request that means the same. Nothing is kept between requests."""

from collections.abc import Iterator
from typing import Any, Literal

import msgspec

from shoal.text.chat_types import check_part, is_for_model
from shoal.text.fields import Json, RequestError, check_nested, convert

_STATELESS = "this server keeps no responses: send the whole conversation as 'input', with 'store' false"
_REFUSED = ("messages", "n", "logprobs", "top_logprobs")
CHAT_NAMES = ("max_completion_tokens", "reasoning_effort")  # Heeded since revision 2.
# A result may repeat its call's name. Whether a call ran beside the reply shows in the order of the items.
_OF_CALLS = ("async", "created_by", "name", "namespace", "parsed_arguments")
OWN_NAMES = {
    "messages": "input",
    "max_completion_tokens": "max_output_tokens",
    "reasoning_effort": "reasoning.effort",
    "response_format": "text.format",
    "verbosity": "text.verbosity",
}


class _Part(msgspec.Struct):
    type: Literal["input_text", "output_text", "reasoning_text", "summary_text"]
    text: str


class _Message(msgspec.Struct, tag="message"):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[_Part]


class _Call(msgspec.Struct, tag="function_call"):
    call_id: str
    name: str
    arguments: str
    namespace: str | None = None


class _Output(msgspec.Struct, tag="function_call_output"):
    call_id: str
    output: str | list[_Part]
    status: Any = None


class _Reasoning(msgspec.Struct, tag="reasoning"):
    content: list[_Part] | None = None
    summary: list[_Part] | None = None
    encrypted_content: str | None = None


_Item = _Message | _Call | _Output | _Reasoning


class _Namespace(msgspec.Struct):
    name: str
    tools: list[Json]
    description: str | None = None


def as_chat_body(given: Json) -> Json:
    body = {name: value for name, value in given.items() if value is not None}
    for name in ("previous_response_id", "conversation"):
        if name in body:
            raise RequestError(_STATELESS, name)
    if body.get("n") == 1:
        del body["n"]
    for name in _REFUSED:
        if body.pop(name, None):
            raise RequestError(f"the parameter '{name}' is not supported on this route", name)
    if "message.output_text.logprobs" in _take(body, "include", list[str], []):
        raise RequestError("log-probabilities are not supported on this route", "include")
    if "input" not in body:
        raise RequestError("'input' is required", "input")
    instructions = _take(body, "instructions", str, "")
    body["messages"] = [{"role": "system", "content": instructions}] if instructions else []
    body["messages"] += _messages(_take(body, "input", str | list[Json], ""))
    reasoning, text = _take(body, "reasoning", Json, {}), _take(body, "text", Json, {})
    check_nested("reasoning", reasoning, ("effort", "max_tokens", "summary", "generate_summary", "context"))
    check_nested("text", text, ("format", "verbosity"))
    _rename(body, "max_completion_tokens", _take(body, "max_output_tokens", int, None))
    _rename(body, "reasoning_effort", reasoning.get("effort"))
    body["reasoning"] = {"max_tokens": reasoning.get("max_tokens")}
    _rename(body, "verbosity", text.get("verbosity"))
    offered = filter(is_for_model, _functions(_take(body, "tools", list[Json], [])))
    body["tools"] = [_nested(tool | {"allowed_callers": None}, "function") for tool in offered]
    if isinstance(choice := body.get("tool_choice"), dict):
        chosen = _qualified(choice.get("namespace"), choice.get("name"))
        body["tool_choice"] = _nested(choice | {"name": chosen}, "function")
    if wanted := convert("text", text.get("format"), Json | None):
        _rename(
            body,
            "response_format",
            _nested(wanted, "json_schema") if wanted.get("type") == "json_schema" else wanted,
        )
    return body


def echoed(given: Json) -> Json:
    """Of a body that is known to be valid."""
    names = ("instructions", "metadata", "tool_choice")
    return {name: given[name] for name in names if given.get(name) is not None}


def has_chat_names(given: Json) -> bool:
    return any(given.get(name) is not None for name in CHAT_NAMES)


def _rename(body: Json, name: str, value: object) -> None:
    """A chat's name for it may be used too."""
    if value is not None and body.setdefault(name, value) != value:
        raise RequestError(f"'{name}' and '{OWN_NAMES[name]}' differ: give only one", name)


def _take(body: Json, name: str, kind: Any, default: Any) -> Any:
    return convert(name, body.pop(name), kind) if name in body else default


def _nested(flat: Json, name: str) -> Json:
    return {"type": flat.get("type"), name: {key: value for key, value in flat.items() if key != "type"}}


def _qualified(namespace: object, name: object) -> object:
    return f"{namespace}.{name}" if namespace and isinstance(name, str) else name


def _functions(tools: list[Json]) -> Iterator[Json]:
    """Other tools, such as web search, are only offers. The model is not told of them."""
    for tool in tools:
        if tool.get("type") == "namespace":
            namespace: _Namespace = convert("tools", tool, _Namespace)
            check_part("tools", tool, (*_Namespace.__struct_fields__, "defer_loading"))
            about = [namespace.description]  # Said once, with its first function.
            for function in filter(_is_function, namespace.tools):
                description = convert("tools", function.get("description"), str | None)
                yield function | {
                    "name": _qualified(namespace.name, function.get("name")),
                    "namespace": namespace.name,
                    "description": "\n".join(filter(None, [*about, description])) or None,
                }
                about = []
        elif _is_function(tool):
            yield tool


def _is_function(tool: Json) -> bool:
    """One without a type is kept, to be refused."""
    return tool.get("type") == "function" or not isinstance(tool.get("type"), str)


def _messages(items: str | list[Json]) -> list[Json]:
    if isinstance(items, str):
        return [{"role": "user", "content": items}]
    messages: list[Json] = []
    thought = None
    for sent in items:
        if sent.get("type") == "item_reference":
            raise RequestError(_STATELESS, "input")
        match _item(sent):
            case _Message(role, content):
                thought = thought if role == "assistant" else None
                messages.append({"reasoning_content": thought} | sent | {"content": _joined(content)})
            case _Output(call_id, output, status):
                result = {"tool_call_id": call_id, "content": _joined(output), "status": status}
                messages.append({"role": "tool", **result})
                thought = None
            case _Reasoning(parts, summary, encrypted):
                thought = _joined(parts or summary or [])
                if encrypted and not thought:
                    raise RequestError("another server's 'encrypted_content' can't be read", "input")
            case _Call(call_id, name, arguments, namespace):
                if not messages or messages[-1]["role"] != "assistant":
                    messages.append({"role": "assistant"})
                call = {
                    "id": call_id,
                    "function": {"name": _qualified(namespace, name), "arguments": arguments},
                }
                messages[-1].setdefault("tool_calls", []).append(call)
                messages[-1]["reasoning_content"] = thought
    return messages


def _item(sent: Json) -> _Item:
    item: _Item = convert("input", {"type": "message"} | sent, _Item)
    if not isinstance(item, _Message):  # Its keys are checked as a chat's.
        check_part("input", sent, (*item.__struct_fields__, *_OF_CALLS))
    for parts in map(sent.get, {"content", "output", "summary"}.intersection(item.__struct_fields__)):
        for part in parts if isinstance(parts, list) else []:
            check_part("input", part, ["text"])
    return item


def _joined(content: str | list[_Part]) -> str:
    return content if isinstance(content, str) else "\n".join(part.text for part in content)
