"""Holds a whole value to its schema once more, apart from the grammar.

Only this sees a repeated key, a `multipleOf` with too many remainders for a grammar, and the size of a number
with an exponent.
"""

import contextlib
import functools
import json
import re
from collections.abc import Sequence
from decimal import Decimal
from fractions import Fraction
from typing import Any, NamedTuple

from llguidance import LLMatcher

from shoal.text.cursor import Path
from shoal.text.limits import MOST_STEPS, Fields
from shoal.text.schema.multiples import common_step, is_enforced, is_long
from shoal.text.schema.ranges import Range, range_of
from shoal.text.schema.rules import MAX_STEPS, Rules, TooIntricate, Unsupported
from shoal.text.schema.schemas import Case, Keywords, Kind, Schema, kind_of, kinds
from shoal.text.schema.strings import FORMATS, Strings
from shoal.text.shapes import Shape

_STEP = re.compile(r'"(?:multipleOf|divisibleBy)":([0-9][-+.0-9eE]*)')
_STEPS_A_CHARACTER = 20  # So the work keeps in step with the tokens that were paid for.
_STEPS_A_PATTERN, _STEPS_A_MATCH = 100, 20
_CONSTANTS_A_STEP, _DIGITS_A_STEP = 100, 300


class Miss(NamedTuple):
    path: Path
    limits: str = ""  # If those of the schema don't say what is wrong.


def has_long_steps(packed_constraint: str) -> bool:
    return any(step and is_long(step) for step in map(json.loads, set(_STEP.findall(packed_constraint))))


class Validity(Fields):
    """For one text. An object is read as a tuple of its members, since it may repeat a key."""

    def __init__(self, shape: Shape, tool: str, refuses_repeats: bool) -> None:
        super().__init__(shape.enforced.schema, tool)
        self._is_strict, self._refuses_repeats = shape.is_strict, refuses_repeats and shape.is_strict
        self._known: dict[tuple[int, ...], list[Case]] = {}
        self._numbers: dict[int, tuple[Range, Fraction | None]] = {}
        self._is_needed = False  # Otherwise the grammar has seen to all but repeats.
        self._has_repeat = False
        self._matchers: dict[str, LLMatcher | None] = {}

    def check(self, text: str, has_long_steps: bool, is_unsettled: bool = False) -> None:
        """If it `is_unsettled`, the grammar has taken some of its values for any string."""
        self._rules = Rules(min(MOST_STEPS + _STEPS_A_CHARACTER * len(text), MAX_STEPS))
        self._is_needed = has_long_steps or is_unsettled
        try:
            value = self._decode(text)
            miss = self._miss(value, [self.root], [], is_unsettled) if self._is_strict else None
        except json.JSONDecodeError:
            miss = Miss([], "valid JSON")
        except (TooIntricate, RecursionError):
            is_in_doubt = self._is_strict and (self._is_needed or self._has_repeat)
            miss = Miss([], "simple enough to check") if is_in_doubt else None
        if miss:
            raise self.refusal(*miss)

    def _decode(self, text: str) -> Any:
        reader = json.JSONDecoder(
            parse_int=self._number, parse_float=self._number, object_pairs_hook=self._members
        )
        return reader.raw_decode(text.lstrip())[0]

    def _number(self, text: str) -> Decimal:
        number = Decimal(text)
        self._is_needed |= "e" in text.lower() or (number.is_signed() and not number)
        return number

    def _members(self, members: list[tuple[str, Any]]) -> tuple[tuple[str, Any], ...]:
        self._has_repeat |= self._refuses_repeats and len(dict(members)) < len(members)
        return tuple(members)

    def _miss(self, value: Any, schemas: Sequence[Schema], path: Path, is_choice: bool) -> Miss | None:
        """Of several choices that all fail, it gives the miss that lies deepest."""
        key = tuple(map(id, schemas))
        if key not in self._known:
            self._known[key] = self.cases(schemas)
        cases, misses = self._known[key], []
        for case in cases:
            self._rules.spend(1 + len(case))
            if not (miss := self._miss_of_case(value, case, path, is_choice or len(cases) > 1)):
                return None
            misses.append(miss)
        return max(misses, key=lambda miss: len(miss.path), default=Miss(path))

    def _miss_of_case(self, value: Any, case: Case, path: Path, is_choice: bool) -> Miss | None:
        if _kind(value) not in kinds(case) or not all(self._meets(value, part, is_choice) for part in case):
            return Miss(path)
        seen: set[str | int] = set()
        members = value if isinstance(value, tuple) else enumerate(value) if isinstance(value, list) else ()
        for step, member in members:
            self._rules.spend(len(case))
            if step in seen and self._refuses_repeats:
                return Miss([*path, step], "given only once")
            seen.add(step)
            if isinstance(step, str) and self._miss(
                step, [part.propertyNames for part in case], path, is_choice
            ):
                return Miss(path)
            inner = [schema for part in case for schema in self._within(part, step)]
            if miss := self._miss(member, inner, [*path, step], is_choice):
                return miss
        return None

    def _meets(self, value: Any, part: Keywords, is_choice: bool) -> bool:
        """Its members aside."""
        if part.enum is not None and not self._is_among(value, part.enum):
            return False
        if isinstance(value, Decimal):
            within, step = self._numbers_of(part)
            if step:  # To divide takes quadratic time.
                self._rules.spend((len(str(value)) // _DIGITS_A_STEP) ** 2)
            return within.holds(value) and not (step and Fraction(value) % step)
        if isinstance(value, list):
            return _is_within(len(value), part.minItems, part.maxItems)
        if isinstance(value, tuple):
            self._rules.spend((len(value) + len(part.required)) // _CONSTANTS_A_STEP)
            has_required = dict(value).keys() >= set(part.required)
            return has_required and _is_within(len(value), part.minProperties, part.maxProperties)
        if not isinstance(value, str):
            return True
        # A match is costly. It can tell something new only where it rules out one of several choices.
        return _is_within(len(value), part.minLength, part.maxLength) and not (
            is_choice
            and (
                (part.pattern and self._matches(part.pattern, value) is False)
                or (part.format in FORMATS and self._has_format(FORMATS[part.format], value) is False)
            )
        )

    def _has_format(self, pattern: str, text: str) -> bool | None:
        return self._matches(f"^({pattern})$", text)

    def _numbers_of(self, part: Keywords) -> tuple[Range, Fraction | None]:
        if id(part) not in self._numbers:  # `_known` keeps each part alive.
            step = (
                common_step([part.multipleOf]) if part.multipleOf and is_enforced(part.multipleOf) else None
            )
            self._numbers[id(part)] = range_of([part]), step
        return self._numbers[id(part)]

    def _is_among(self, value: Any, constants: list[Any]) -> bool:
        self._rules.spend(len(constants) // _CONSTANTS_A_STEP)
        if isinstance(value, str):
            return value in constants
        return any(self._equals(value, each) for each in constants)

    def _equals(self, value: Any, constant: Any) -> bool:
        self._rules.spend()
        if isinstance(value, Decimal):
            return kind_of(constant) in ("integer", "number") and value == Decimal(repr(constant))
        if isinstance(value, list):
            is_alike = isinstance(constant, list) and len(constant) == len(value)
            return is_alike and all(map(self._equals, value, constant))
        if isinstance(value, tuple):
            is_alike = isinstance(constant, dict) and len(constant) == len(value)
            return is_alike and all(
                key in constant and self._equals(each, constant[key]) for key, each in value
            )
        return type(value) is type(constant) and bool(value == constant)

    def _within(self, part: Keywords, step: str | int) -> list[Schema]:
        if isinstance(step, int):
            return [part.prefixItems[step] if step < len(part.prefixItems) else part.items]
        self._rules.spend(len(part.patternProperties))
        matches = {pattern: self._matches(pattern, step) for pattern in part.patternProperties}
        own = [part.patternProperties[pattern] for pattern in matches if matches[pattern]]
        own += [part.properties[step]] if step in part.properties else []
        return own if own or None in matches.values() else [part.additionalProperties]

    def _matches(self, pattern: str, text: str) -> bool | None:
        """As the grammar reads the pattern, which never backtracks. None if that is left to the grammar."""
        if not self._is_needed:
            return None
        if pattern not in self._matchers:
            self._rules.spend(_STEPS_A_PATTERN)
            self._matchers[pattern] = None
            with contextlib.suppress(Unsupported):
                self._matchers[pattern] = self._rules.matcher(self._strings.matching(pattern))
        if not (start := self._matchers[pattern]):
            return None
        matcher, written = start.deep_copy(), list(json.dumps(text).encode())
        self._rules.spend(_STEPS_A_MATCH + len(written))
        is_taken = matcher.try_consume_tokens(written) == len(written)
        if matcher.is_error():
            raise TooIntricate
        return is_taken and matcher.is_accepting()

    @functools.cached_property
    def _strings(self) -> Strings:
        return Strings(self._rules)


def _kind(value: object) -> Kind:
    if isinstance(value, Decimal):
        return "integer" if value == value.to_integral_value() else "number"
    return "object" if isinstance(value, tuple) else kind_of(value)


def _is_within(count: int, least: int, most: int | None) -> bool:
    return least <= count and (most is None or count <= most)
