"""Reads and checks request bodies. Those of the other APIs are read as the chats that mean the same."""

import contextlib
from collections.abc import Callable, Iterator
from typing import Annotated, Any

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from shoal.api import message_request, response_request
from shoal.text.body import REPLY_REVISION, Extras, Kind, Request, Tools, Verbosity, with_options
from shoal.text.chat_types import (
    ResponseFormat,
    SentMessage,
    Tool,
    ToolChoice,
    check_places,
    is_read_anew,
)
from shoal.text.exact_bounds import exact_float, has_long_decimal, with_exact_bounds, with_exact_nested
from shoal.text.fields import Json, RequestError, check_fields, convert, decode_body
from shoal.text.options import Options
from shoal.text.thinking import BudgetTokens, with_plain_names

MAX_MESSAGES = 2048
MAX_STOPS = 4
MAX_STOP_CHARACTERS = 256
MAX_CHOICES = 128
MAX_TOOLS = 128
MAX_BIASES = 1024
MAX_LOGPROBS = 20

_Count = Annotated[int, Meta(ge=1, le=2**31)]
_Share = Annotated[float, Meta(ge=0, le=1)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_Logprobs = Annotated[int, Meta(ge=0, le=MAX_LOGPROBS)]
_Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]
_TokenId = Annotated[str, Meta(pattern=r"\A[0-9]{1,7}\Z")]
_OUR_VARIABLES = {"messages", "tools", "add_generation_prompt"}
_decode_exactly = msgspec.json.Decoder(Json, float_hook=exact_float).decode


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


_OPTION_TYPES: dict[str, Any] = {
    "top_k": Annotated[int, Meta(ge=-1, le=2**31)],
    "min_p": _Share,
    "frequency_penalty": _Penalty,
    "presence_penalty": _Penalty,
    "repetition_penalty": Annotated[float, Meta(ge=0.01, le=100)],
    "ignore_eos": bool,
}
_COMMON_TYPES: dict[str, Any] = {
    **_OPTION_TYPES,
    "model": Annotated[str, Meta(max_length=256)],
    "stream": bool,
    "stream_options": _StreamOptions,
    "temperature": Annotated[float, Meta(ge=0, le=2)],
    "top_p": _Share,
    "stop": _Stop | Annotated[list[_Stop], Meta(max_length=MAX_STOPS)],
    "seed": Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)],
    "n": Annotated[int, Meta(ge=1, le=MAX_CHOICES)],
    "logit_bias": Annotated[
        dict[_TokenId, Annotated[float, Meta(ge=-100, le=100)]], Meta(max_length=MAX_BIASES)
    ],
    "response_format": ResponseFormat,
}
_CHAT_TYPES: dict[str, Any] = {
    **_COMMON_TYPES,
    "messages": Annotated[list[SentMessage], Meta(min_length=1, max_length=MAX_MESSAGES)],
    "max_tokens": _Count,
    "max_completion_tokens": _Count,
    "logprobs": bool,
    "top_logprobs": _Logprobs,
    "tools": Annotated[list[Tool], Meta(max_length=MAX_TOOLS)],
    "tool_choice": ToolChoice,
    "parallel_tool_calls": Any,
    "reasoning_effort": Annotated[str, Meta(max_length=16)],
    "thinking_token_budget": BudgetTokens,
    "verbosity": Verbosity,
    "chat_template_kwargs": Json,
    "continue_final_message": bool,
    "add_generation_prompt": bool,
}
_COMPLETION_TYPES: dict[str, Any] = {
    **_COMMON_TYPES,
    "prompt": str | list[str | int | list[int]],
    "max_tokens": Annotated[int, Meta(ge=0, le=2**31)],
    "logprobs": _Logprobs,
    "echo": bool,
}


def parse_request(body: bytes, kind: Kind) -> Request:
    given = decode_body(body)
    if kind == "message" and "messages" in given and has_long_decimal(body):  # In an earlier call's input.
        given["messages"] = _decode_exactly(body)["messages"]
    request = parse_as_sent(given, kind)
    check_lengths(given, request)
    return with_long_decimals(request, body, REPLY_REVISION)


def check_lengths(given: Json, request: Request) -> None:
    if request.kind == "chat" and given.get("max_tokens") not in (None, request.max_tokens):
        raise RequestError("'max_tokens' and 'max_completion_tokens' differ: give only one", "max_tokens")


def with_long_decimals(
    request: Request, body: bytes, revision: int, heeded: Callable[[Json], Json] = dict
) -> Request:
    """Revision 6 noted them in bounds, 7 in constants too, and 8 within those. It read what is `heeded`."""
    if revision < 6 or not (request.extras.schema or request.extras.may_call):
        return request
    noted = with_exact_bounds(body, with_constants=revision >= 7)
    nested = with_exact_nested(noted) if revision >= 8 else None
    if noted == body and not nested:
        return request
    exact = parse_as_sent(heeded(nested or decode_body(noted)), request.kind).extras
    extras = replace(request.extras, schema=exact.schema, tools=exact.tools)
    return replace(request, extras=extras)


def parse_as_sent(given: Json, kind: Kind) -> Request:
    if kind == "response":
        with _named_as_sent(response_request.OWN_NAMES, given):
            request = parse_fields(response_request.as_chat_body(given), kind)
        has_chat_names, echoed = response_request.has_chat_names(given), response_request.echoed(given)
        return replace(request, has_chat_names=has_chat_names, echoed=echoed)
    if kind == "message":
        with _named_as_sent(message_request.OWN_NAMES, given):
            request = parse_fields(message_request.as_chat_body(given), kind)
        extras = replace(request.extras, prefers_thinking=message_request.prefers_thinking(given))
        return replace(request, extras=extras)
    return parse_fields(given, kind)


@contextlib.contextmanager
def _named_as_sent(own_names: dict[str, str], given: Json) -> Iterator[None]:
    """A refusal names the parameter as its client did."""
    try:
        yield
    except RequestError as error:
        if (name := error.param) not in own_names or name in given:
            raise
        raise RequestError(str(error).replace(f"'{name}'", f"'{own_names[name]}'"), own_names[name]) from None


def continued_thought(fields: Json, kind: Kind) -> int | None:
    """The place of the only message without calls whose thought was read before revision 4."""
    return len(fields["messages"]) - 1 if kind == "chat" and fields.get("continue_final_message") else None


def parse_fields(given: Json, kind: Kind, is_strict: bool = True) -> Request:
    given = given if kind == "completion" else with_plain_names(given)
    fields = check_fields(
        _with_penalty_renamed(given), _COMPLETION_TYPES if kind == "completion" else _CHAT_TYPES
    )
    if is_strict:
        check_places(given)
    required = "prompt" if kind == "completion" else "messages"
    if required not in fields:
        raise RequestError(f"'{required}' is required", required)
    stop, sent = fields.get("stop", []), fields.get("messages", [])
    continued = continued_thought(fields, kind)
    request = Request(
        kind=kind,
        model=fields.get("model"),
        messages=[message.plain() for message in sent],
        prompts=_prompts(fields.get("prompt", "")),
        stream=fields.get("stream", False),
        include_usage=bool(fields.get("stream_options", _StreamOptions()).include_usage),
        temperature=fields.get("temperature", 1.0),
        top_p=fields.get("top_p", 1.0),
        max_tokens=fields.get("max_completion_tokens", fields.get("max_tokens")),
        stop=[stop] if isinstance(stop, str) else stop,
        seed=fields.get("seed"),
        extras=_extras(fields),
        effort=fields.get("reasoning_effort"),
        given=frozenset(fields),
        has_prefix=any(message.prefix and at != continued for at, message in enumerate(sent)),
        has_messages_read_anew=any(is_read_anew(message, at == continued) for at, message in enumerate(sent)),
        offers_tools=bool(fields.get("tools")),
    )
    _check_together(request)
    if fields.get("add_generation_prompt") is request.extras.continues:
        message = "'add_generation_prompt' is false with 'continue_final_message', and true otherwise"
        raise RequestError(message, "add_generation_prompt")
    return request


def _with_penalty_renamed(given: Json) -> Json:
    """From llama.cpp's and Ollama's name. Their clients send 1 by default, which leaves the model's own."""
    if (penalty := given.get("repeat_penalty")) in (None, 1):
        return given
    if given.get("repetition_penalty") not in (None, penalty):
        raise RequestError(
            "'repeat_penalty' and 'repetition_penalty' differ: give only one", "repeat_penalty"
        )
    convert("repeat_penalty", penalty, _OPTION_TYPES["repetition_penalty"])
    return given | {"repeat_penalty": None, "repetition_penalty": penalty}


def _check_together(request: Request) -> None:
    extras = request.extras
    if len(request.prompts) * extras.n > MAX_CHOICES:
        raise RequestError(f"prompts times n can be at most {MAX_CHOICES}", "prompt")
    if request.max_tokens == 0 and not extras.echo:
        raise RequestError("'max_tokens' can be 0 only with 'echo'", "max_tokens")
    if extras.options.ignore_eos and (extras.may_call or extras.schema is not None):
        raise RequestError("'ignore_eos' does not go with tools or a response format", "ignore_eos")
    if extras.continues:
        last, name = request.messages[-1], "continue_final_message"
        if last["role"] != "assistant" or "tool_calls" in last:
            raise RequestError(f"'{name}' needs the last message to be the assistant's, without calls", name)
        if extras.schema is not None:
            raise RequestError(f"'{name}' does not go with a response format", name)
    if taken := _OUR_VARIABLES.intersection(extras.variables or {}):
        raise RequestError(f"'chat_template_kwargs' may not set '{min(taken)}'", "chat_template_kwargs")


def _prompts(prompt: str | list[Any]) -> list[str | list[int]]:
    if isinstance(prompt, str) or all(isinstance(token, int) for token in prompt):
        return [prompt]
    if any(isinstance(each, int) for each in prompt):
        raise RequestError("a batch holds strings or lists of token ids", "prompt")
    return prompt


def _extras(fields: Json) -> Extras:
    biases = {int(token): bias for token, bias in fields.get("logit_bias", {}).items() if bias}
    options = Options(logit_bias=tuple(sorted(biases.items())), logprobs=_logprobs(fields))
    form = fields.get("response_format", ResponseFormat("text"))
    return Extras(
        options=with_options(options, {name: fields[name] for name in _OPTION_TYPES if name in fields}),
        n=fields.get("n", 1),
        echo=fields.get("echo", False),
        tools=_tools(fields),
        schema=form.schema(),
        schema_description=form.description(),
        variables=dict(sorted(fields.get("chat_template_kwargs", {}).items())) or None,
        continues=fields.get("continue_final_message", False),
        thinking_tokens=fields.get("thinking_token_budget"),
        verbosity=None if fields.get("verbosity") == "medium" else fields.get("verbosity"),
    )


def _logprobs(fields: Json) -> int | None:
    if fields.get("logprobs") is True:
        return int(fields.get("top_logprobs", 0))
    if fields.get("top_logprobs"):
        raise RequestError("'top_logprobs' needs 'logprobs'", "top_logprobs")
    return fields.get("logprobs")


def _tools(fields: Json) -> Tools | None:
    functions = [tool.function for tool in fields.get("tools", [])]
    choice = fields.get("tool_choice", "auto")
    if choice in ("none", "auto") and not functions:
        return None
    if choice == "none":
        return Tools(functions, [], False, True)
    names = [function.name for function in functions]
    if len(set(names)) < len(names):
        raise RequestError("two tools have the same name", "tools")
    is_parallel = fields.get("parallel_tool_calls") is not False
    if not isinstance(choice, str):
        names, is_parallel = [name for name in names if name == choice.function.name], False
    if not names:
        raise RequestError("'tool_choice' asks for a tool that is not in 'tools'", "tool_choice")
    return Tools(functions, names, choice != "auto", is_parallel)
