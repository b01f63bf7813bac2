"""A request's body, as checked parameters. Whatever could change the answer is honoured or refused."""

import json
import sys
from collections.abc import Container, Mapping
from typing import Any

import msgspec

from shoal.errors import BadInput

MAX_BODY_BYTES = 2**20
MAX_DEPTH = 999
# Whatever walks a body takes a few frames for each level.
sys.setrecursionlimit(max(sys.getrecursionlimit(), 5 * MAX_DEPTH))

Json = dict[str, Any]

_TOO_DEEP = f"the body is nested too deeply: it may have {MAX_DEPTH} levels"
_NOT_PLAIN_UTF8 = {
    "utf-8-": "it begins with a byte order mark",
    "utf-16": "it is UTF-16, and must be UTF-8",
    "utf-32": "it is UTF-32, and must be UTF-8",
}

# Whatever their values, these leave the answer as it is.
_IGNORED = {
    "cache_prompt",
    "chat_id",
    "client_metadata",
    "keep_alive",
    "metadata",
    "prediction",
    "prompt_cache_key",
    "prompt_cache_options",
    "prompt_cache_retention",
    "safety_identifier",
    "service_tier",
    "store",
    "usage",
    "user",
}

# Clients send these with values that ask for nothing, also to routes that don't have them.
_NEUTRAL_VALUES: dict[str, list[Any]] = {
    "background": [False],
    "best_of": [1],
    "dry_multiplier": [0],
    "dynatemp_range": [0],
    "echo": [False],
    "function_call": ["none", "auto"],
    "functions": [[]],
    "length_penalty": [1],
    "min_tokens": [0],
    "mirostat": [0],
    "modalities": [["text"]],
    "n": [1],
    "reasoning_effort": ["none"],
    "repeat_penalty": [1],
    "response_format": [{"type": "text"}],
    "stop_token_ids": [[]],
    "suffix": [""],
    "tfs_z": [1],
    "tool_choice": ["none", "auto"],
    "tools": [[]],
    "top_a": [0],
    "top_logprobs": [0],
    "truncation": ["disabled"],
    "typical_p": [1],
    "use_beam_search": [False],
    "verbosity": ["medium"],
    "xtc_probability": [0],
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
        given = msgspec.json.decode(body, type=Json)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        cause = _NOT_PLAIN_UTF8.get(json.detect_encoding(body)[:6], error)
        raise RequestError(f"the body is not a JSON object: {cause}") from None
    except RecursionError:
        raise RequestError(_TOO_DEEP) from None
    if is_too_deep(body):
        raise RequestError(_TOO_DEEP)
    return given


def is_too_deep(body: bytes) -> bool:
    """Of valid JSON. It reads the bytes, since a walk over half a million lists would hold up a front."""
    if body.count(b"[") + body.count(b"{") <= MAX_DEPTH:
        return False
    import numpy as np  # Not in a parser's process: on many cores, its buffers alone pass that one's limit.

    marks = np.frombuffer(body.replace(b"\\\\", b"").replace(b'\\"', b""), np.uint8)
    outside = marks[~np.logical_xor.accumulate(marks == ord('"'))]
    steps = np.isin(outside, list(b"[{")).astype(np.int32) - np.isin(outside, list(b"]}"))
    return bool(steps.cumsum().max() > MAX_DEPTH)


def check_nested(name: str, given: object, known: Container[str]) -> None:
    """Of an object within a parameter. A schema in the wrong place would otherwise go unheeded."""
    for key, value in given.items() if isinstance(given, dict) else ():
        if key not in known and value is not None and (key, value) != ("strict", False):
            raise RequestError(f"'{key[:64]}' is not supported in that place of '{name}'", name)


def check_fields(given: Json, types: Mapping[str, Any]) -> Json:
    """The parameters that ask for something, each as its type. A null counts as absent."""
    caching = given.get("prompt_cache_options")
    if isinstance(caching, dict) and caching.get("prewarm"):
        raise RequestError("'prewarm' is not supported: ask for one token instead", "prompt_cache_options")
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
