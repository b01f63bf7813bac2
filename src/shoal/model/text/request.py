"""OpenAI's request bodies, and what they resolve to for one model version."""

from typing import Annotated, Any, Literal, NamedTuple

import msgspec
from msgspec import Meta

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.text.tokenizer import Message, Text

MAX_BODY_BYTES = 2**20
MAX_MESSAGES = 2048
MAX_STOPS = 4
MAX_STOP_CHARACTERS = 256

Kind = Literal["chat", "completion"]

_Count = Annotated[int, Meta(ge=1, le=2**31)]
_Stop = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_CHARACTERS)]


class _StreamOptions(msgspec.Struct):
    include_usage: bool | None = None


class _Part(msgspec.Struct):
    type: Literal["text"]
    text: str


class _Message(msgspec.Struct):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[_Part] | None = None
    tool_calls: Any = None
    function_call: Any = None
    audio: Any = None


_COMMON_TYPES: dict[str, Any] = {
    "model": Annotated[str, Meta(max_length=256)],
    "stream": bool,
    "stream_options": _StreamOptions,
    "temperature": Annotated[float, Meta(ge=0, le=2)],
    "top_p": Annotated[float, Meta(ge=0, le=1)],
    "max_tokens": _Count,
    "stop": _Stop | Annotated[list[_Stop], Meta(max_length=MAX_STOPS)],
    "seed": Annotated[int, Meta(ge=-(2**63), le=2**63 - 1)],
}
_TYPES: dict[Kind, dict[str, Any]] = {
    "chat": {
        **_COMMON_TYPES,
        "messages": Annotated[list[_Message], Meta(min_length=1, max_length=MAX_MESSAGES)],
        "max_completion_tokens": _Count,
    },
    "completion": {**_COMMON_TYPES, "prompt": str | list[str | int | list[int]]},
}

# Whatever their values, these leave the answer as it is.
_IGNORED = {
    "metadata",
    "parallel_tool_calls",
    "prediction",
    "prompt_cache_key",
    "prompt_cache_options",
    "prompt_cache_retention",
    "safety_identifier",
    "service_tier",
    "store",
    "user",
}

# Not supported, but clients send them with values that ask for nothing.
_NEUTRAL_VALUES: dict[str, list[Any]] = {
    "best_of": [1],
    "echo": [False],
    "frequency_penalty": [0],
    "function_call": ["none", "auto"],
    "functions": [[]],
    "logit_bias": [{}],
    "modalities": [["text"]],
    "n": [1],
    "presence_penalty": [0],
    "reasoning_effort": ["none"],
    "response_format": [{"type": "text"}],
    "suffix": [""],
    "tool_choice": ["none", "auto"],
    "tools": [[]],
    "top_logprobs": [0],
    "verbosity": ["medium"],
}


class RequestError(BadInput):
    """`param` names the parameter at fault, if one is."""

    def __init__(self, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.param = param


class Request(msgspec.Struct, frozen=True, kw_only=True):
    kind: Kind
    model: str | None
    messages: list[Message]  # Empty for a completion.
    prompt: str | list[int]  # Empty for a chat.
    stream: bool
    include_usage: bool
    temperature: float
    top_p: float
    max_tokens: int | None
    stop: list[str]
    seed: int | None


class Resolved(NamedTuple):
    """With the version and a seed, all that the answer depends on."""

    prompt: list[int]
    temperature: float
    top_p: float
    max_tokens: int
    stop: list[str]
    seed: int | None


def parse_request(body: bytes, kind: Kind) -> Request:
    fields = _read_fields(body, _TYPES[kind])
    required = "messages" if kind == "chat" else "prompt"
    if required not in fields:
        raise RequestError(f"'{required}' is required", required)
    stop = fields.get("stop", [])
    return Request(
        kind=kind,
        model=fields.get("model"),
        messages=[_plain_message(message) for message in fields.get("messages", [])],
        prompt=_single_prompt(fields.get("prompt", "")),
        stream=fields.get("stream", False),
        include_usage=bool(fields.get("stream_options", _StreamOptions()).include_usage),
        temperature=fields.get("temperature", 1.0),
        top_p=fields.get("top_p", 1.0),
        max_tokens=fields.get("max_completion_tokens", fields.get("max_tokens")),
        stop=[stop] if isinstance(stop, str) else stop,
        seed=fields.get("seed"),
    )


def resolve(request: Request, text: Text, model: Model) -> Resolved:
    shape = model.manifest.architecture
    param = "messages" if request.kind == "chat" else "prompt"
    try:
        prompt = _prompt_tokens(request, text)
    except BadInput as error:
        raise RequestError(str(error), param) from None
    if not prompt:
        raise RequestError("the prompt is empty", param)
    if min(prompt) < 0 or max(prompt) >= shape.vocab:
        raise RequestError(f"token ids must be from 0 to {shape.vocab - 1}", param)
    room = shape.context - len(prompt)
    too_long = f"the model's context is {shape.context} tokens, and the prompt has {len(prompt)}"
    if room < 1:
        raise RequestError(too_long, param)
    max_tokens = request.max_tokens or min(model.manifest.default_max_tokens, room)
    if max_tokens > room:
        raise RequestError(f"{too_long}, so max_tokens can be at most {room}", "max_tokens")
    return Resolved(prompt, request.temperature, request.top_p, max_tokens, request.stop, request.seed)


def _read_fields(body: bytes, types: dict[str, Any]) -> dict[str, Any]:
    """The supported parameters, checked. A null counts as absent."""
    if len(body) > MAX_BODY_BYTES:
        raise RequestError(f"the body is larger than {MAX_BODY_BYTES} bytes")
    try:
        given = msgspec.json.decode(body, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RequestError(f"the body is not a JSON object: {error}") from None
    except RecursionError:
        raise RequestError("the body is nested too deeply") from None
    fields = {}
    for name, value in given.items():
        if value is None or name in _IGNORED or _is_neutral(name, value):
            continue
        if name not in types:
            raise RequestError(f"the parameter '{name[:64]}' is not supported", name[:64])
        try:
            fields[name] = msgspec.convert(value, types[name])
        except msgspec.ValidationError as error:
            raise RequestError(f"'{name}' is invalid: {str(error)[:300]}", name) from None
    return fields


def _is_neutral(name: str, value: Any) -> bool:
    if name == "logprobs":  # In a completion, 0 asks for the sampled tokens' own.
        return value is False
    return value in _NEUTRAL_VALUES.get(name, [])


def _plain_message(message: _Message) -> Message:
    for name in ("tool_calls", "function_call", "audio"):
        if getattr(message, name):
            raise RequestError(f"'{name}' in a message is not supported", "messages")
    content = message.content
    if content is None and message.role != "assistant":
        raise RequestError(f"a {message.role} message needs 'content'", "messages")
    if isinstance(content, list):
        content = "\n".join(part.text for part in content)
    return {"role": "system" if message.role == "developer" else message.role, "content": content or ""}


def _single_prompt(prompt: str | list[Any]) -> str | list[int]:
    if isinstance(prompt, str) or all(isinstance(token, int) for token in prompt):
        return prompt
    if len(prompt) > 1:
        raise RequestError("a request takes one prompt, not a batch", "prompt")
    return _single_prompt(prompt[0])


def _prompt_tokens(request: Request, text: Text) -> list[int]:
    if request.kind == "chat":
        return text.encode_chat(request.messages)
    return text.encode(request.prompt) if isinstance(request.prompt, str) else request.prompt
