"""A schema's limits on each field, in words: for the prompt, and for the error if the model breaks one."""

import contextlib
import json
import re
from collections import deque
from collections.abc import Iterable, Iterator
from typing import NamedTuple, get_args

from msgspec import UNSET

from shoal.model.text.cursor import Path
from shoal.model.text.fields import Json
from shoal.model.text.parsing.rules import Rules, TooIntricate
from shoal.model.text.parsing.schemas import Document, Keywords, Kind, Schema, constants, kind_of, kinds
from shoal.model.text.parsing.strings import FORMATS

_CHARACTERS_A_WORD = 14  # English has about 6, and a model overshoots.
_SHORTEST_PROSE = 30  # Characters.
_FORMAT_HINTS = {
    "date": "YYYY-MM-DD",
    "time": "hh:mm:ssZ",
    "date-time": "YYYY-MM-DDThh:mm:ssZ",
    "uri": "a full address, such as https://...",
    "duration": "in ISO 8601, such as PT1H30M",
}
# Patterns that a model heeds far better in words (journal/values-are-the-models.md).
_LETTER_CODE = re.compile(r"\^\[(A-Z|a-z)\]\{([23])\}\$")
_DIGIT_CODE = re.compile(r"\^(?:\\d|\[0-9\])\{([0-9]+)\}\$")
_CLOCKS = r"^\d{2}:\d{2}$", r"^\d\d:\d\d$", r"^([01]\d|2[0-3]):[0-5]\d$"
_COLOUR = re.compile(r"\^#\[(?:0-9|a-f|A-F){3}\]\{6\}\$")
_KIND_NAMES = {"string": "a string", "array": "a list", "object": "an object"}
_ONLY_JSON = "Write only JSON, and no other text."
_FORMS = {
    "object": "Answer only with a JSON object, and no other text.",
    "array": "Answer only with a JSON list, in this form: [...]",
    "string": "Answer only with the string itself, with no object around it.",
    "boolean": "Answer with one word: true or false.",
    **dict.fromkeys(("integer", "number"), "Answer only with the number itself, with no object around it."),
}
_LONGEST_LIMIT = 300  # Characters. An enum or a pattern may have far more.
_LONGEST_NAME = 200


class ValueRefused(Exception):
    """Its message names the field and its limits, and quotes no value."""


class Keys(NamedTuple):
    """Of an object, whichever of its choices is taken."""

    listed: set[str]
    required: dict[str, int]  # Each with its place among them.
    invites_others: bool  # As a map does.


class Fields(Document):
    def __init__(self, root: Json, tool: str = "") -> None:
        super().__init__(root, False, Rules())
        self.tool = tool  # Empty for a response's schema.

    def at(self, path: Path) -> list[Keywords]:
        """Every part of the schema that may apply to this value, whichever of its choices are taken."""
        return self.along(path)[-1]

    def along(self, path: Path) -> list[list[Keywords]]:
        """The same for each value on the way there, from the whole answer on."""
        self._rules = Rules()  # Each look has the same budget, so that none depends on those before.
        with contextlib.suppress(TooIntricate):
            levels = [self._parts([self.root])]
            for step in path:
                levels.append(self._parts(inner for part in levels[-1] for inner in _within(part, step)))
            return levels
        return [[]]

    def keys(self, path: Path) -> Keys:
        parts = self.at(path)
        required = {key: at for part in parts for at, key in enumerate(part.required)}
        listed = {key for part in parts for key, schema in part.properties.items() if schema is not False}
        is_map = any(
            part.patternProperties or part.additionalProperties not in (UNSET, False) for part in parts
        )
        return Keys(listed | required.keys(), required, is_map)

    def kinds(self, path: Path) -> set[Kind]:
        """The types that this value may have, whichever choices are taken."""
        outer = self.at(path[:-1])
        schemas = [each for part in outer for each in _within(part, path[-1])] if path else [self.root]
        found: set[Kind] = set()
        with contextlib.suppress(TooIntricate):
            for case in (case for each in schemas if each is not UNSET for case in self.cases([each])):
                listed = constants(case)
                found.update(kinds(case) if listed is None else map(kind_of, listed.values()))
        return found or set(get_args(Kind))

    def refusal(self, path: Path, limits: str = "") -> ValueRefused:
        """Without `limits`, it gives the schema's: those of this value, or of the nearest one around it."""
        levels = self.along(path)
        for depth, parts in enumerate(levels):
            if listed := enum_limits(parts, (list, dict)):
                return self._refusal(path[:depth], listed)
        if limits:
            return self._refusal(path, limits)
        for depth, parts in reversed(list(enumerate(levels))):
            if limits := list_limits(parts) or key_limits(parts) or kind_limits(parts):
                return self._refusal(path[:depth], limits)
        return self._refusal(path, "valid JSON")

    def _refusal(self, path: Path, limits: str) -> ValueRefused:
        name = "".join(f"[{step}]" if isinstance(step, int) else f".{step}" for step in path)
        name = name.removeprefix(".")[-_LONGEST_NAME:].encode(errors="replace").decode()
        field = f"'{name}'" if path else "the arguments" if self.tool else "the answer"
        call = f" in its call of '{self.tool}'" if self.tool else ""
        return ValueRefused(f"what the model wrote for {field}{call} breaks the schema: it must be {limits}")

    def sentences(self) -> Iterator[str]:
        """One for each limited field. A small model heeds them better than the schema's keywords."""
        seen: set[int] = set()
        unseen = deque([("The answer", self.root)])
        with contextlib.suppress(TooIntricate):
            while unseen:
                name, schema = unseen.popleft()
                parts = self._parts([schema])
                numbers = number_limits([part for part in parts if _bounds(part) and not part.enum])
                strings = _joined(_code(part) or _string(part) for part in parts if part.enum is None)
                listed = enum_limits(parts)
                limits = " or ".join(filter(None, [listed, numbers, strings, list_limits(parts)]))
                if limits and len(listed) <= _LONGEST_LIMIT:  # A part of an enum would mislead.
                    may_be_null = any("null" in _types(part) for part in parts)
                    hint = next(filter(None, map(_hint, parts)), "")
                    yield f"{name} must be {limits}{hint}{', or null' if may_be_null else ''}."
                for part in parts:
                    if id(part) not in seen:
                        seen.add(id(part))
                        unseen += ((_to_json(key), inner) for key, inner in part.properties.items())
                        unseen.append((f"Each item of {name}", part.items))

    def _parts(self, schemas: Iterable[Schema]) -> list[Keywords]:
        found: dict[int, Keywords] = {}
        unseen = deque(schemas)
        while unseen:
            self._rules.spend()
            schema = unseen.popleft()
            if isinstance(schema, dict) and id(schema) not in found:
                found[id(schema)] = part = self._keywords(schema)
                unseen += [self._target(part.ref), *part.allOf, *(part.anyOf or []), *(part.oneOf or [])]
        return list(found.values())


def outline(schema: Json) -> str:
    """Without it, a small model begins with prose or a bare value, or puts an object around a list."""
    fields, required = schema.get("properties"), schema.get("required")
    kinds = sorted(Fields(schema).kinds([]))
    if fields and isinstance(fields, dict) and isinstance(required, list) and kinds == ["object"]:
        form = ", ".join(f"{_to_json(key)}: ..." for key in fields)
        if len(form) <= _LONGEST_LIMIT and all(key in required for key in fields):
            return f"Answer in this form: {{{form}}}"
    if "object" in kinds and (fields or len(kinds) == 1):
        return _FORMS["object"]
    return _FORMS[kinds[-1]] if len(set(kinds) - {"integer"}) <= 1 and kinds != ["null"] else _ONLY_JSON


def _within(part: Keywords, step: str | int) -> list[Schema]:
    if isinstance(step, int):
        return [part.prefixItems[step] if step < len(part.prefixItems) else part.items]
    return [part.properties.get(step, part.additionalProperties), *part.patternProperties.values()]


def number_limits(parts: list[Keywords]) -> str:
    """Empty if no part speaks of numbers."""
    return _joined(map(_number, parts))


def boolean_limits(parts: list[Keywords]) -> str:
    return "true or false" if any("boolean" in _types(part) for part in parts) else ""


def kind_limits(parts: list[Keywords]) -> str:
    """Empty only if no part says what kind of value this is."""
    kinds = (_KIND_NAMES.get(kind, "") for part in parts if not part.enum for kind in _types(part))
    limits = number_limits(parts) or string_limits(parts) or boolean_limits(parts)
    return limits or _joined([enum_limits(parts), *kinds])


def enum_limits(parts: list[Keywords], kind: type | tuple[type, ...] = object) -> str:
    """Of the enums that list a value of this kind."""
    enums = (part.enum for part in parts if any(isinstance(value, kind) for value in part.enum or []))
    return _joined(f"one of {_to_json(enum)}" for enum in enums)


def string_limits(parts: list[Keywords]) -> str:
    return _joined(_string(part) for part in parts if part.enum is None)


def list_limits(parts: list[Keywords]) -> str:
    return _joined(_list(part) for part in parts if part.enum is None)


def key_limits(parts: list[Keywords]) -> str:
    return _joined(map(_keys, parts))


def _number(part: Keywords) -> str:
    if part.enum is not None:
        has_numbers = any(kind_of(value) in ("integer", "number") for value in part.enum)
        return f"one of {_to_json(part.enum)}" if has_numbers else ""
    if "integer" in _types(part) and "number" not in _types(part):
        return f"an integer {_bounds(part)}".strip()
    return f"a decimal number {_bounds(part)}".strip() if "number" in _types(part) or _bounds(part) else ""


def _bounds(part: Keywords) -> str:
    low, high = part.minimum, part.maximum
    words = []
    if part.exclusiveMinimum is not False:
        words.append(f"above {low if part.exclusiveMinimum is True else part.exclusiveMinimum}")
    if part.exclusiveMaximum is not False:
        words.append(f"below {high if part.exclusiveMaximum is True else part.exclusiveMaximum}")
    if low is not None and high is not None:
        words.append(f"from {low} to {high}")
    elif low is not None or high is not None:
        words.append(f"of at most {high}" if low is None else f"of at least {low}")
    return (" and ".join(words) + (f" in steps of {part.multipleOf}" if part.multipleOf else "")).strip()


def _string(part: Keywords) -> str:
    words = [_count(part.minLength, part.maxLength, "characters")]
    words += [f"in the format {part.format}"] if part.format in FORMATS else []
    words += [f"that matches {part.pattern}"] if part.pattern else []
    return " ".join(["a string", *filter(None, words)]) if any(words) else ""


def _code(part: Keywords) -> str:
    if letters := _LETTER_CODE.fullmatch(part.pattern or ""):
        case = "capitals" if letters[1] == "A-Z" else "lowercase"
        return f"the standard {letters[2]}-letter abbreviation in {case}, and never a full name"
    if (part.pattern or "").replace("[0-9]", r"\d") in _CLOCKS:
        return "a zero-padded 24-hour time"
    if _COLOUR.fullmatch(part.pattern or ""):
        return "a hex colour code"
    digits = _DIGIT_CODE.fullmatch(part.pattern or "")
    return f"exactly {digits[1]} digits, and nothing else" if digits else ""


def _hint(part: Keywords) -> str:
    """A model can't count characters, and forgets the parts of a format that people leave out."""
    if part.format in _FORMAT_HINTS:
        return f", written as {_FORMAT_HINTS[part.format]}"
    most = part.maxLength or 0
    words = max(most // _CHARACTERS_A_WORD, 3)
    if most < _SHORTEST_PROSE or part.pattern or part.format or part.minLength > words:
        return ""
    return f", so keep it very short: {'one sentence, ' if 10 < words <= 30 else ''}under {words} words"


def _list(part: Keywords) -> str:
    most = len(part.prefixItems) if part.items is False and part.maxItems is None else part.maxItems
    count = _count(part.minItems, most, "items")
    return count and f"a list {count}"


def _keys(part: Keywords) -> str:
    words = [_count(part.minProperties, part.maxProperties, "keys")]
    if part.propertyNames is not UNSET:
        words.append(f"whose keys meet {_to_json(part.propertyNames)}")
    if part.patternProperties:
        words.append(f"whose keys match {' or '.join(part.patternProperties)}")
    elif part.properties:
        words.append(f"with the keys {_to_json(list(part.properties))}")
    return " ".join(["an object", *filter(None, words)]) if any(words) else ""


def _count(least: int, most: int | None, unit: str) -> str:
    if most is None:
        return f"of at least {least} {unit}" if least else ""
    if least == most:
        return f"of {most} {unit}"
    return f"of {least} to {most} {unit}" if least else f"of at most {most} {unit}"


def _has_parts(part: Keywords) -> bool:
    return bool(part.ref or part.allOf or part.anyOf or part.oneOf)


def _types(part: Keywords) -> list[str]:
    return [part.type] if isinstance(part.type, str) else list(part.type or [])


def _joined(limits: Iterable[str]) -> str:
    text = " or ".join(dict.fromkeys(filter(None, limits)))
    return text if len(text) <= _LONGEST_LIMIT else f"{text[:_LONGEST_LIMIT]}..."


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)
