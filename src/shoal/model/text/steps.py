"""Holds finished JSON to each `multipleOf` that has too many remainders for a grammar."""

import functools
import json
import re
from decimal import Decimal
from fractions import Fraction
from typing import Any

from shoal.model.text.cursor import Path
from shoal.model.text.fields import Json
from shoal.model.text.parsing.multiples import common_step, is_long
from shoal.model.text.parsing.rules import Rules, TooIntricate, Unsupported
from shoal.model.text.parsing.schemas import Case, Document, Keywords, Schema, constants, kinds
from shoal.model.text.parsing.strings import Strings
from shoal.model.text.parsing.values import range_of

_STEP = re.compile(r'"(?:multipleOf|divisibleBy)":([0-9][-+.0-9eE]*)')
_STEPS_A_MATCH = 30  # It takes about a millisecond.
_Members = tuple[tuple[str, Any], ...]  # Of an object, which may repeat a key.


def has_long_steps(packed_constraint: str) -> bool:
    return any(step and is_long(step) for step in map(json.loads, _STEP.findall(packed_constraint)))


class Steps(Document):
    """For one text, which the grammar has held to all else.

    Where an object or a list may belong to several choices, its numbers must keep the steps of them all.
    """

    def __init__(self, root: Json) -> None:
        super().__init__(root, False, Rules())
        self._known: dict[int, list[Case]] = {}

    def first_miss(self, text: str) -> Path | None:
        """The place of the first number that misses its step, or that is too costly to judge."""
        path: Path = []
        try:
            whole = json.loads(text, parse_int=Decimal, parse_float=Decimal, object_pairs_hook=tuple)
            unseen = [(whole, [self.root], path)]
            while unseen:
                value, schemas, path = unseen.pop()
                if isinstance(value, Decimal) and any(_misses(value, self._cases(each)) for each in schemas):
                    return path
                if isinstance(value, list | tuple):
                    cases = [case for each in schemas for case in self._cases(each)]
                    parts = [part for case in cases if self._may_hold(case, value) for part in case]
                    for key, member in reversed(value if isinstance(value, tuple) else [*enumerate(value)]):
                        self._rules.spend(len(parts))
                        inner = {id(each): each for part in parts for each in self._within(part, key)}
                        unseen.append((member, list(inner.values()), [*path, key]))
        except (TooIntricate, RecursionError):
            return path
        return None

    def _within(self, part: Keywords, step: str | int) -> list[Schema]:
        if isinstance(step, int):
            return [part.prefixItems[step] if step < len(part.prefixItems) else part.items]
        self._rules.spend(_STEPS_A_MATCH * len(part.patternProperties))
        matches = {pattern: _matches(pattern, step) for pattern in part.patternProperties}
        own = [part.patternProperties[pattern] for pattern in matches if matches[pattern]]
        own += [part.properties[step]] if step in part.properties else []
        return own if own or None in matches.values() else [part.additionalProperties]

    def _cases(self, schema: Schema) -> list[Case]:
        if id(schema) not in self._known:
            self._known[id(schema)] = self.cases([schema])
        self._rules.spend(len(self._known[id(schema)]))
        return self._known[id(schema)]

    def _may_hold(self, case: Case, value: list[Any] | _Members) -> bool:
        """An object's choice shows in its required keys, and in strings that name its kind."""
        if isinstance(value, list):
            return "array" in kinds(case)
        if (
            "object" not in kinds(case)
            or {key for part in case for key in part.required} - dict(value).keys()
        ):
            return False
        return all(
            any(_may_be(text, each) for each in self._cases(part.properties[key]))
            for key, text in value
            for part in case
            if isinstance(text, str) and key in part.properties
        )


@functools.lru_cache(maxsize=256)
def _matches(pattern: str, key: str) -> bool | None:
    """As the grammar reads the pattern, which never backtracks. None for one that it passes over."""
    rules = Rules()
    strings = Strings(rules)
    try:
        return rules.matches_any(rules.both([strings.matching(pattern), strings.literal(key)]))
    except Unsupported:
        return None


def _may_be(text: str, case: Case) -> bool:
    return all(part.enum is None or text in part.enum for part in case)


def _misses(number: Decimal, cases: list[Case]) -> bool:
    """Whether only a long step keeps the number from meeting one of these."""
    fitting = [case for case in cases if _grammar_allows(number, case)]
    return bool(fitting) and not any(_keeps_steps(number, case) for case in fitting)


def _grammar_allows(number: Decimal, case: Case) -> bool:
    listed = constants(case)
    numbers = (Decimal(repr(each)) for each in (listed or {}).values() if type(each) in (int, float))
    return (
        ("integer" if Fraction(number).denominator == 1 else "number") in kinds(case)
        and (listed is None or number in numbers)
        and range_of(case).holds(number)
        and _keeps_steps(number, [part for part in case if part.multipleOf and not is_long(part.multipleOf)])
    )


def _keeps_steps(number: Decimal, parts: list[Keywords]) -> bool:
    return not any(Fraction(number) % common_step([part.multipleOf]) for part in parts if part.multipleOf)
