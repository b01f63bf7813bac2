"""An earlier call's arguments as an object, for the templates that write each of them between tags."""

import json
import re

from shoal.text.chat_types import Message
from shoal.text.exact_bounds import exact_float, has_long_decimal
from shoal.text.fields import Json

_KEY = re.compile(r'\s*+[{,]\s*+("(?:[^"\\]|\\.)*+")\s*+:\s*+')
_WHOLE_CHARACTERS = re.compile(r'"(?:[^"\\]|\\["\\/bfnrt]|\\u[0-9a-fA-F]{4})*+')
_NO_MORE = re.compile(r'\s*+(?:\}|[{,]\s*+(?:\}|"(?:[^"\\]|\\.)*+\\?"?)?)?\s*+')  # At most a key.
_NONE = re.compile(r'\s*+(?:null|None|\[\s*+\]|"")\s*+')
_REST = "arguments"
_decode = json.JSONDecoder(parse_float=exact_float, strict=False).raw_decode


def members_of(arguments: str) -> Json:
    """A value that was cut short is given as far as it goes. Whatever else is no JSON stays text."""
    members: Json = {}
    at = 0
    while key := _KEY.match(arguments, at):
        name = _value(key[1])
        try:
            members[name], at = _decode(arguments, key.end())
        except (ValueError, RecursionError):
            rest = arguments[key.end() :]
            return _as_text(members | {name: _value(rest)} if rest else members, arguments)
    if not (_NO_MORE.fullmatch(arguments, at) or _NONE.fullmatch(arguments)):
        return {_REST: arguments}
    return _as_text(members, arguments)


def has_odd_arguments(messages: list[Message]) -> bool:
    """Whether some are no whole object, or have digits that a float may lose."""
    given = (call["function"]["arguments"] for each in messages for call in each.get("tool_calls", []))
    return any(isinstance(each.parsed(), str) or has_long_decimal(each.encode()) for each in given)


def _value(written: str) -> str:
    begun = _WHOLE_CHARACTERS.match(written)
    is_string = begun and len(written) - begun.end() < len(r"\u0000")
    return _decode(begun[0] + '"')[0] if begun and is_string else written


def _as_text(members: Json, arguments: str) -> Json:
    """Half of a surrogate pair is no text, and has a meaning of its own in a prompt."""
    try:
        json.dumps(members, ensure_ascii=False).encode()
    except UnicodeError:
        return {_REST: arguments}
    return members
