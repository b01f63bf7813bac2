"""OpenAI's request bodies, in a form that does not depend on the model's version."""

import re
from typing import Annotated, Any, Literal, Self

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from shoal.model.format import Manifest
from shoal.model.text.chat_types import (
    Arguments,
    Function,
    Message,
    ResponseFormat,
    SentMessage,
    Tool,
    ToolChoice,
    as_read_before_4,
    check_places,
    is_read_anew,
)
from shoal.model.text.fields import Json, RequestError, check_fields, decode_body
from shoal.model.text.options import PLAIN, Options
from shoal.model.text.response_request import as_chat_body, as_sent, echoed, has_chat_names, heeded_before
from shoal.model.text.template import variables_taken
from shoal.model.text.thinking import BudgetTokens, with_plain_names

# Rises with any change to what a request comes to. `request.lowest_revision` says which requests it touches.
REVISION = 5

MAX_MESSAGES = 2048
MAX_STOPS = 4
MAX_STOP_CHARACTERS = 256
MAX_CHOICES = 128
MAX_TOOLS = 128
MAX_BIASES = 1024
MAX_LOGPROBS = 20

Kind = Literal["chat", "completion", "response"]
Verbosity = Literal["low", "medium", "high"]

_Count = Annotated[int, Meta(ge=1, le=2**31)]
_Share = Annotated[float, Meta(ge=0, le=1)]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_Logprobs = Annotated[int, Meta(ge=0, le=MAX_LOGPROBS)]
_Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]
_TokenId = Annotated[str, Meta(pattern=r"\A[0-9]{1,7}\Z")]
_VERSION = re.compile(r"[0-9a-f]{12,64}")
_IDLE_VALUES = {"n": 1, "frequency_penalty": 0, "presence_penalty": 0, "top_logprobs": 0, "echo": False}
_OUR_VARIABLES = {"messages", "tools", "add_generation_prompt"}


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


class Tools(msgspec.Struct, frozen=True):
    functions: list[Function]
    callable: list[str]  # The names of those that the reply may call.
    is_required: bool
    is_parallel: bool


class Extras(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A request id is bound to this, so a new field needs a default that changes nothing."""

    options: Options = PLAIN
    n: int = 1
    echo: bool = False
    tools: Tools | None = None
    schema: Json | None = None
    variables: Json | None = None  # For the chat template.
    continues: bool = False  # The reply goes on from the last message.
    thinking_tokens: int | None = None
    verbosity: Verbosity | None = None  # Never "medium", which asks for nothing.

    @property
    def may_call(self) -> bool:
        return bool(self.tools and self.tools.callable)


class Defaults(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a model's version makes of the parameters that a request leaves out. An id is bound to it."""

    sampling: dict[str, float] = {}
    can_skip_thinking: bool = False
    has_thinking_switch: bool = False  # Its template has DeepSeek's `thinking`, which is off by default.
    revision: int = 0
    max_tokens: int = 0  # The cluster's `default_max_tokens`. 0 stands for the model's.

    @classmethod
    def of(cls, manifest: Manifest, revision: int = REVISION, max_tokens: int = 0) -> Self:
        template = manifest.chat.template
        has_switch = "thinking" in variables_taken(template)
        return cls(
            manifest.sampling_defaults, "enable_thinking" in template, has_switch, revision, max_tokens
        )


class Request(msgspec.Struct, frozen=True, kw_only=True):
    kind: Kind
    model: str | None
    messages: list[Message]  # Empty for a completion.
    prompts: list[str | list[int]]  # For a chat, one empty string.
    stream: bool
    include_usage: bool
    temperature: float
    top_p: float
    max_tokens: int | None
    stop: list[str]
    seed: int | None
    extras: Extras
    effort: str | None
    given: frozenset[str]  # The parameters that the body has.
    offers_tools: bool  # Even if it may call none.
    has_prefix: bool  # DeepSeek's way to ask for what `extras.continues` does.
    has_chat_names: bool = False  # A response that names a parameter as a chat does.
    has_messages_read_anew: bool = False  # Releases before revision 4 passed over a part of them.
    default_max_tokens: int = 0  # As in `Defaults`.
    echoed: Json = {}  # What a response repeats of its request. The answer does not depend on it.
    revision: int = 0

    @property
    def has_used_tools(self) -> bool:
        return any("tool_calls" in each or each["role"] == "tool" for each in self.messages)

    @property
    def has_clusters_length(self) -> bool:
        return self.max_tokens is None and self.default_max_tokens > 0

    @property
    def pinned_version(self) -> str | None:
        """The version's hash, or its beginning, if that stands in place of the model's name."""
        name = (self.model or "").lower()
        return name if _VERSION.fullmatch(name) else None

    @property
    def prompt_param(self) -> str:
        return {"chat": "messages", "completion": "prompt", "response": "input"}[self.kind]

    def with_defaults(self, defaults: Defaults) -> Self:
        missing: Json = {name: value for name, value in defaults.sampling.items() if name not in self.given}
        temperature = float(missing.pop("temperature", self.temperature))
        top_p = float(missing.pop("top_p", self.top_p))
        extras = replace(self.extras, options=_with_options(self.extras.options, missing))
        extras = replace(extras, variables=self._switched(defaults) | (extras.variables or {}) or None)
        filled = replace(self, temperature=temperature, top_p=top_p, extras=extras)
        return replace(filled, revision=defaults.revision, default_max_tokens=defaults.max_tokens)

    def _switched(self, defaults: Defaults) -> Json:
        """Either way of asking for thinking, as ids hash it. `switches` says what the template gets."""
        by_effort = None if self.effort is None else self.effort != "none"
        wanted = (self.extras.variables or {}).get("enable_thinking", by_effort)
        if defaults.has_thinking_switch and wanted is not None:
            return {"thinking": wanted}
        return {"enable_thinking": False} if defaults.can_skip_thinking and by_effort is False else {}

    def content(self) -> list[object]:
        """All that the answer depends on, however it was spelled. Stored ids hold a hash of this."""
        messages = [self._hashed(message) for message in self.messages]
        prompt = self.prompts[0] if len(self.prompts) == 1 else self.prompts
        # Before revision 2, a model was not shown tools that it may not call.
        shown = (
            self.extras if self.revision >= 2 or self.extras.may_call else replace(self.extras, tools=None)
        )
        if shown.tools and not self.revision:  # Nor was a function's namespace read before revision 1.
            functions = [replace(function, namespace=None) for function in shown.tools.functions]
            shown = replace(shown, tools=replace(shown.tools, functions=functions))
        extras = [] if shown == Extras() else [shown]
        return [
            messages,
            prompt,
            self.temperature,
            self.top_p,
            self.max_tokens,
            self.stop,
            self.seed,
            *extras,
            *[{"effort": self.effort}] * bool(self.effort and self.revision >= 4),
            *[{"default_max_tokens": self.default_max_tokens}] * self.has_clusters_length,
            *[self.revision] * bool(self.revision),
        ]

    def _hashed(self, message: Message) -> list[object]:
        """Before revision 1, a model was shown a call's arguments parsed and written again."""
        if self.revision < 2 and "tool_calls" not in message:  # Nor was it shown a continued thought.
            message = {name: value for name, value in message.items() if name != "reasoning_content"}
        if "name" in message:  # Only values are hashed, and this one must not pass for a thought.
            message = message | {"name": {"name": message["name"]}}
        read = str if self.revision else Arguments.parsed
        calls = [
            call | {"function": call["function"] | {"arguments": read(call["function"]["arguments"])}}
            for call in message.get("tool_calls", [])
        ]
        return list((message | {"tool_calls": calls} if calls else message).values())


def parse_request(body: bytes, kind: Kind) -> Request:
    given = decode_body(body)
    if kind != "response":
        return _parse(given, kind)
    try:
        return replace(
            _parse(as_chat_body(given), kind), has_chat_names=has_chat_names(given), echoed=echoed(given)
        )
    except RequestError as error:
        raise as_sent(error, given) from None


def parse_as_before(body: bytes, kind: Kind, revision: int = 0) -> Request:
    """As this revision read it. Those before 4 passed over some keys that are now heeded or refused."""
    if revision >= 4:
        return parse_request(body, kind)
    given = sent = decode_body(body)
    if kind == "response":
        given = as_chat_body(sent := heeded_before(given, revision))
    else:  # The first release took a value that asks for nothing in any type, such as `"n": 1.0`.
        given |= {name: idle for name, idle in _IDLE_VALUES.items() if given.get(name) == idle}
    if isinstance(messages := given.get("messages"), list):
        continued = _continued_thought(given, kind)
        given["messages"] = [
            as_read_before_4(each, at == continued) if isinstance(each, dict) else each
            for at, each in enumerate(messages)
        ]
    request = _parse(given, kind, is_strict=False)
    return replace(request, has_prefix=False, has_chat_names=kind == "response" and has_chat_names(sent))


def _continued_thought(fields: Json, kind: Kind) -> int | None:
    """The place of the only message without calls whose thought was read before revision 4."""
    return len(fields["messages"]) - 1 if kind == "chat" and fields.get("continue_final_message") else None


def _parse(given: Json, kind: Kind, is_strict: bool = True) -> Request:
    given = given if kind == "completion" else with_plain_names(given)
    fields = check_fields(given, _COMPLETION_TYPES if kind == "completion" else _CHAT_TYPES)
    if is_strict:
        check_places(given)
    required = "prompt" if kind == "completion" else "messages"
    if required not in fields:
        raise RequestError(f"'{required}' is required", required)
    stop, sent = fields.get("stop", []), fields.get("messages", [])
    continued = _continued_thought(fields, kind)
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
    return Extras(
        options=_with_options(options, {name: fields[name] for name in _OPTION_TYPES if name in fields}),
        n=fields.get("n", 1),
        echo=fields.get("echo", False),
        tools=_tools(fields),
        schema=fields.get("response_format", ResponseFormat("text")).schema(),
        variables=dict(sorted(fields.get("chat_template_kwargs", {}).items())) or None,
        continues=fields.get("continue_final_message", False),
        thinking_tokens=fields.get("thinking_token_budget"),
        verbosity=None if fields.get("verbosity") == "medium" else fields.get("verbosity"),
    )


def _with_options(options: Options, changes: Json) -> Options:
    """A value that equals its default becomes that very object, which an encoding leaves out."""
    changes = changes | {"top_k": max(int(changes.get("top_k", options.top_k)), 0)}
    differing = {name: value for name, value in changes.items() if value != getattr(options, name)}
    changed = replace(options, **differing)
    return PLAIN if changed == PLAIN else changed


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
