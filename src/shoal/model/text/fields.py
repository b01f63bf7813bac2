"""A request's body, as checked parameters. Whatever could change the answer is honoured or refused."""

from collections.abc import Mapping
from typing import Any

import msgspec

from shoal.errors import BadInput

MAX_BODY_BYTES = 2**20

Json = dict[str, Any]

# Whatever their values, these leave the answer as it is.
_IGNORED = {
    "client_metadata",
    "metadata",
    "prediction",
    "prompt_cache_key",
    "prompt_cache_options",
    "prompt_cache_retention",
    "safety_identifier",
    "service_tier",
    "store",
    "user",
}

# Clients send these with values that ask for nothing, also to routes that don't have them.
_NEUTRAL_VALUES: dict[str, list[Any]] = {
    "background": [False],
    "best_of": [1],
    "echo": [False],
    "function_call": ["none", "auto"],
    "functions": [[]],
    "modalities": [["text"]],
    "n": [1],
    "reasoning_effort": ["none"],
    "response_format": [{"type": "text"}],
    "suffix": [""],
    "tool_choice": ["none", "auto"],
    "tools": [[]],
    "top_logprobs": [0],
    "truncation": ["disabled"],
    "verbosity": ["medium"],
}


class RequestError(BadInput):
    """`param` names the parameter at fault, if one is."""

    code = "bad_input"

    def __init__(self, message: str, param: str | None = None) -> None:
        super().__init__(message)
        self.param = param


class TooLong(RequestError):
    code = "context_length_exceeded"

    def __init__(self, context: int, cause: str, param: str | None = None) -> None:
        # Frameworks know this error by its first words, which are OpenAI's.
        super().__init__(f"This model's maximum context length is {context} tokens, and {cause}.", param)


def decode_body(body: bytes) -> Json:
    if len(body) > MAX_BODY_BYTES:
        raise RequestError(f"the body is larger than {MAX_BODY_BYTES} bytes")
    try:
        return msgspec.json.decode(body, type=Json)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise RequestError(f"the body is not a JSON object: {error}") from None
    except RecursionError:
        raise RequestError("the body is nested too deeply") from None


def check_fields(given: Json, types: Mapping[str, Any]) -> Json:
    """The parameters that ask for something, each as its type. A null counts as absent."""
    fields = {}
    for name, value in given.items():
        if value is None or name in _IGNORED or (name == "logprobs" and value is False):
            continue
        if name in types:
            fields[name] = convert(name, value, types[name])
        elif name != "parallel_tool_calls" and value not in _NEUTRAL_VALUES.get(name, []):
            raise RequestError(f"the parameter '{name[:64]}' is not supported", name[:64])
    return fields


def convert(name: str, value: Any, kind: Any) -> Any:
    try:
        return msgspec.convert(value, kind)
    except msgspec.ValidationError as error:
        raise RequestError(f"'{name}' is invalid: {str(error)[:300]}", name) from None
