"""Arguments between tags, if their tool has several choices, which give one key different types.

Any later key may show which choice is meant. So such a value is read as a string until its call is whole.
So is one whose key takes only some numbers, and strings of a pattern, a length or listed digits,
and one whose type comes from a pattern that its key matches.
"""

import itertools
import json
import re
from collections import deque
from collections.abc import Collection
from decimal import Decimal

import msgspec

from shoal.text.parameters import OTHER_KEYS, PYTHONS_WORDS, Kinds, Tags
from shoal.text.schema.ranges import Range
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.suiting import Suiting

_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_decode = json.JSONDecoder(parse_int=Decimal).decode  # `int` limits the digits.
# Outside a string. No grammar takes such a number, and a hash may look like one.
_HUGE_EXPONENT = re.compile(r'(?:[^"eE]|"(?:[^"\\]|\\.)*+"|[eE](?![-+]?[0-9]{4}))*+[eE]')
# A string, a comma that follows no value, or one before a closing bracket.
_SLIPS = re.compile(r'"(?:[^"\\]|\\.)*+"?|[\[{]\s*+,|,(?=\s*+[\]}])')
_ESCAPES = {ord(each): json.dumps(each)[1:-1] for each in "\n\r\t"}
_KINDS = {"{": "object", "[": "array", '"': "string", "t": "boolean", "f": "boolean", "n": "null"}


class Choice(msgspec.Struct, frozen=True, omit_defaults=True):
    open_keys: list[str]  # Those whose types differ between the choices.
    kinds: Kinds  # A key that it forbids has none.
    required: list[str] = []
    constants: dict[str, list[str]] = {}  # As JSON, for the keys that allow only those.
    ranges: dict[str, list[Range]] = {}  # For the keys whose numbers must lie in one of them.
    listed: list[str] = []  # All choices' keys, if `OTHER_KEYS` is open.


def settled(arguments: str, choices: list[Choice], tags: Tags, schema: str, rules: Rules) -> str:
    """By a reading that the tool's `schema` takes, or else by the choice that they miss by least.

    Of equals, by one that lists more of the keys, and then by one that reads fewer values as strings.
    """
    try:
        members = {key: bytes(value).decode() for key, value in _decode_members(arguments).items()}
    except (msgspec.DecodeError, RecursionError):
        return arguments  # Its last check refuses it.
    readings = [(_read(members, choice, tags), choice) for choice in choices]
    readings.sort(key=lambda each: (_misses(*each), _doubts(*each)))
    best, choice = readings[0]
    open_keys = {key for each, _ in readings for key in members if each[key] != members[key]}
    if open_keys and not _HUGE_EXPONENT.match(arguments):
        try:
            if not schema:
                raise TooIntricate
            suiting = Suiting(schema, rules, open_keys)
            equals = itertools.groupby(readings, lambda each: _misses(*each))
            valid = (_first_valid([each for each, _ in group], members, suiting) for _, group in equals)
            best = next(filter(None, valid), best)
        except (TooIntricate, RecursionError):
            outside = (key for key in open_keys if _is_outside(best[key], choice, key))
            best = best | {key: members[key] for key in outside if "string" in _kinds(choice, key)}
    return arguments if best == members else _joined(best)


def _first_valid(
    readings: list[dict[str, str]], strings: dict[str, str], suiting: Suiting
) -> dict[str, str] | None:
    """A value that its key does not take gets a second try as a string, after all these readings."""
    untried, tried = deque(readings), set()
    while untried:
        if (values := tuple((reading := untried.popleft()).values())) in tried:
            continue
        tried.add(values)
        if (missed := suiting.missed_keys(_joined(reading))) is None:
            return reading
        untried += [reading | {key: strings[key] for key in keys} for keys in sorted(missed, key=len)]
    return None


def _joined(members: dict[str, str]) -> str:
    return "{" + ", ".join(f"{json.dumps(key, ensure_ascii=False)}: {members[key]}" for key in members) + "}"


def _read(members: dict[str, str], choice: Choice, tags: Tags) -> dict[str, str]:
    others = members.keys() - choice.listed if OTHER_KEYS in choice.open_keys else ()
    return members | {
        key: _other(json.loads(members[key]), _kinds(choice, key), tags) or members[key]
        for key in (*choice.open_keys, *others)
        if key in members
    }


def _other(text: str, kinds: Collection[str], tags: Tags) -> str | None:
    """Its JSON, unless it is a string."""
    pattern = tags.no_string(kinds)
    if not kinds or ("string" in kinds and not (pattern and re.match(pattern, text + tags.end))):
        return None
    value = _SLIPS.sub(_mended, PYTHONS_WORDS.get(text.strip(), text.strip()))
    try:
        msgspec.json.decode(value, type=msgspec.Raw)
    except (msgspec.DecodeError, RecursionError):
        return None
    return None if value.startswith('"') or _HUGE_EXPONENT.match(value) else value


def _mended(slip: re.Match[str]) -> str:
    """As `Reading` does for a value whose type is known while it comes."""
    return slip[0].removeprefix(",").translate(_ESCAPES) if slip[0][0] in '",' else slip[0]


def _misses(members: dict[str, str], choice: Choice) -> tuple[int, int, int]:
    """A constant names a choice, so a wrong one counts for most."""
    values = {key: _decode(members[key]) for key in choice.constants if key in members}
    wrong = sum(value not in map(json.loads, choice.constants[key]) for key, value in values.items())
    mistyped = sum(_kind(value) not in _kinds(choice, key) for key, value in members.items())
    outside = sum(_is_outside(value, choice, key) for key, value in members.items())
    return wrong, mistyped + sum(key not in members for key in choice.required), outside


def _doubts(members: dict[str, str], choice: Choice) -> tuple[int, int]:
    return len(members.keys() - choice.kinds), [*map(_kind, members.values())].count("string")


def _is_outside(value: str, choice: Choice, key: str) -> bool:
    ranges = choice.ranges.get(key if key in choice.kinds else OTHER_KEYS, [])
    return bool(ranges) and value[0] not in _KINDS and not any(each.holds(Decimal(value)) for each in ranges)


def _kinds(choice: Choice, key: str) -> tuple[str, ...]:
    return choice.kinds.get(key, choice.kinds[OTHER_KEYS])


def _kind(value: str) -> str:
    return _KINDS.get(value[0]) or ("integer" if float(value).is_integer() else "number")
