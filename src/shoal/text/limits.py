"""A schema's limits on each field, in words: for the prompt, and for the error if the model breaks one."""

import contextlib
import itertools
import json
import re
from collections import deque
from collections.abc import Iterable, Iterator
from typing import get_args

from msgspec import UNSET

from shoal.text.cursor import Path
from shoal.text.exact_bounds import exact_json
from shoal.text.fields import Json
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.schema.schemas import Case, Document, Keywords, Kind, Schema, constants, kind_of, kinds
from shoal.text.schema.strings import FORMATS

_CHARACTERS_A_WORD = 14  # English has about 6, and a model overshoots.
_SHORTEST_PROSE = 30  # Characters.
_FORMAT_HINTS = {
    "date": "YYYY-MM-DD",
    "time": "hh:mm:ssZ, or with an offset for the Z",
    "date-time": "YYYY-MM-DDThh:mm:ssZ, or with an offset for the Z",
    "uri": "a full address, such as https://...",
    "duration": "in ISO 8601, such as PT1H30M",
}
# Patterns that a model heeds far better in words (journal/values-are-the-models.md).
_LETTER_CODE = re.compile(r"\^\[(A-Z|a-z)\]\{([23])\}\$")
_DIGIT_CODE = re.compile(r"\^(?:\\d|\[0-9\])\{([0-9]+)\}\$")
_CLOCK = r"^([01]\d|2[0-3]):[0-5]\d$"
_PAIRS_OF_DIGITS = r"^\d{2}:\d{2}$", r"^\d\d:\d\d$"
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
_MOST_KEYS = 400  # Of one object, that are looked at for sentences.
MOST_STEPS = 5000  # Of one look at a schema. It runs in an engine's or a front's own thread.


class ValueRefused(Exception):
    """Its message names the field and its limits, and quotes no value."""


class Fields(Document):
    def __init__(self, root: Json, tool: str = "") -> None:
        super().__init__(root, False, Rules(MOST_STEPS))
        self.tool = tool  # Empty for a response's schema.

    def at(self, path: Path) -> list[Keywords]:
        """Every part of the schema that may apply to this value, whichever of its choices are taken."""
        return self.along(path)[-1]

    def along(self, path: Path) -> list[list[Keywords]]:
        """The same for each value on the way there, from the whole answer on."""
        self._rules = Rules(MOST_STEPS)  # So that no look depends on those before.
        with contextlib.suppress(TooIntricate):
            levels = [self._parts([self.root])]
            for step in path:
                levels.append(self._parts(inner for part in levels[-1] for inner in _within(part, step)))
            return levels
        return [[]]

    def kinds(self) -> set[Kind]:
        """The types that the whole answer may have, whichever choices are taken."""
        found: set[Kind] = set()
        with contextlib.suppress(TooIntricate):
            # Choices that share an enum share its constants too, which are read once.
            cases = [(case, constants(case)) for case in self.cases([self.root])]
            found.update(kind for case, listed in cases if listed is None for kind in kinds(case))
            enums = {id(listed): listed for _, listed in cases if listed}
            found.update(kind_of(value) for listed in enums.values() for value in listed.values())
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
        """One for each limited field. A small model heeds them better than the schema's keywords.

        Each is true of every valid answer. So nothing is said of a field in one of several kinds of object.
        """
        fields = list(self._fields())
        inner_keys = {key for path, _ in fields for key in path[1:]}
        for path, cases in fields:
            if sum(len(str(step)) for step in path) <= _LONGEST_NAME and (
                limits := _limits_of_choices(cases)
            ):
                place = "The top-level " if len(path) == 1 and path[0] != 0 and path[0] in inner_keys else ""
                yield f"{place}{_name(path)} must be {limits}."

    def _fields(self) -> Iterator[tuple[Path, list[Case]]]:
        """From the outermost on, while the budget lasts. In a path, 0 stands for every item."""
        unseen: deque[tuple[Path, list[Schema], set[int]]] = deque([([], [self.root], set())])
        with contextlib.suppress(TooIntricate):
            while unseen:
                path, schemas, outer = unseen.popleft()
                self._rules.spend(len(path))
                cases, own = self.cases(schemas), set(map(id, schemas))
                yield path, cases
                for step, inner in () if own <= outer else self._inner_fields(cases):
                    self._rules.spend()
                    unseen.append(([*path, step], inner, outer | own))

    def _inner_fields(self, cases: list[Case]) -> Iterator[tuple[str | int, list[Schema]]]:
        objects, lists = ([case for case in cases if kind in kinds(case)] for kind in ("object", "array"))
        if len(objects) == 1:
            keys = itertools.chain.from_iterable(part.properties for part in objects[0])
            for key in dict.fromkeys(itertools.islice(keys, _MOST_KEYS)):
                self._rules.spend(len(objects[0]))
                yield key, [part.properties[key] for part in objects[0] if key in part.properties]
        if len(lists) == 1 and not any(part.prefixItems for part in lists[0]):
            items = [part.items for part in lists[0] if part.items is not UNSET]
            yield from [(0, items)] if items else []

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
    kinds = sorted(Fields(schema).kinds())
    is_map = schema.get("additionalProperties") or schema.get("patternProperties")
    has_all_keys = not is_map and schema.keys().isdisjoint(
        {"$ref", "allOf", "anyOf", "oneOf", "minProperties"}
    )
    if fields and isinstance(fields, dict) and isinstance(required, list) and kinds == ["object"]:
        form = ", ".join(f"{_to_json(key)}: ..." for key in fields)
        if has_all_keys and len(form) <= _LONGEST_LIMIT and sorted(fields) == sorted(map(str, required)):
            return f"Answer in this form: {{{form}}}"
    return (
        _FORMS.get(kinds[0], _ONLY_JSON) if len(kinds) == 1 or kinds == ["integer", "number"] else _ONLY_JSON
    )


def _name(path: Path) -> str:
    if path[-1:] == [0]:
        outer = _name(path[:-1])
        return f"Each item of {outer[0].lower()}{outer[1:]}"
    steps = "".join("[]" if step == 0 else f".{step}" for step in path)
    return _to_json(steps.removeprefix(".")) if path else "The answer"


def _limits_of_choices(cases: list[Case]) -> str:
    """Empty if a choice has none, or if they take too many words. A part of them would mislead."""
    choices = dict.fromkeys(words for case in cases for words in _limits_by_kind(case))
    limits = " or ".join(words for words in choices if words != "null")
    if "" in choices or not 0 < len(limits) <= _LONGEST_LIMIT:
        return ""
    return f"{limits}, or null" if "null" in choices else limits


def _limits_by_kind(case: Case) -> Iterator[str]:
    if (listed := constants(case)) is not None:
        is_short = len(listed) <= _LONGEST_LIMIT and sum(map(len, listed)) <= _LONGEST_LIMIT
        yield f"one of {_constants_to_json(listed.values())}" if listed and is_short else ""
        return
    allowed = kinds(case)
    for kind in allowed:
        if kind == "string":
            limits = _all_of(_code(part) or _string(part) for part in case)
            yield limits and limits + next(filter(None, map(_hint, case)), "")
        elif kind in ("integer", "number"):
            bounds = _all_of(map(_bounds, case))
            yield bounds and f"{'a decimal number' if 'number' in allowed else 'an integer'} {bounds}"
        else:
            yield _all_of(map(_list, case)) if kind == "array" else "null" if kind == "null" else ""


def _all_of(limits: Iterable[str]) -> str:
    return " and ".join(dict.fromkeys(filter(None, limits)))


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
    return _joined(f"one of {_constants_to_json(enum)}" for enum in enums if enum)


def string_limits(parts: list[Keywords]) -> str:
    return _joined(_string(part) for part in parts if part.enum is None)


def list_limits(parts: list[Keywords]) -> str:
    return _joined(_list(part) for part in parts if part.enum is None)


def key_limits(parts: list[Keywords]) -> str:
    return _joined(map(_keys, parts))


def _number(part: Keywords) -> str:
    if part.enum is not None:
        has_numbers = any(kind_of(value) in ("integer", "number") for value in part.enum)
        return f"one of {_constants_to_json(part.enum)}" if has_numbers else ""
    if "integer" in _types(part) and "number" not in _types(part):
        return f"an integer {_bounds(part)}".strip()
    return f"a decimal number {_bounds(part)}".strip() if "number" in _types(part) or _bounds(part) else ""


def _bounds(part: Keywords) -> str:
    low, high = part.minimum, part.maximum
    words = []
    if part.exclusiveMinimum is not False and (low is not None or part.exclusiveMinimum is not True):
        words.append(f"above {low if part.exclusiveMinimum is True else part.exclusiveMinimum}")
    if part.exclusiveMaximum is not False and (high is not None or part.exclusiveMaximum is not True):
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
        case = "capital" if letters[1] == "A-Z" else "lowercase"
        return f"a code of exactly {letters[2]} {case} letters, and never a longer name"
    if (pattern := (part.pattern or "").replace("[0-9]", r"\d")) == _CLOCK:
        return "a zero-padded 24-hour time"
    if pattern in _PAIRS_OF_DIGITS:
        return "two digits, a colon and two digits, zero-padded"
    if _COLOUR.fullmatch(part.pattern or ""):
        return "a hex code: # and six hex digits"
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


def _types(part: Keywords) -> list[str]:
    return [part.type] if isinstance(part.type, str) else list(part.type or [])


def _joined(limits: Iterable[str]) -> str:
    text = " or ".join(dict.fromkeys(filter(None, limits)))
    return text if len(text) <= _LONGEST_LIMIT else f"{text[:_LONGEST_LIMIT]}..."


def _to_json(value: object) -> str:
    return json.dumps(value, ensure_ascii=False)


def _constants_to_json(values: Iterable[object]) -> str:
    return exact_json(list(values))
