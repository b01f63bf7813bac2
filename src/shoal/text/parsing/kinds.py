"""The types of a tool's keys, for arguments between tags. Both the grammar and the reader go by these."""

import json
import re
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from shoal.text.fields import Json
from shoal.text.parameters import OTHER_KEYS, PADDED, UNSETTLED, Kinds
from shoal.text.parsing.values import MAX_KEYS
from shoal.text.schema.ranges import Range, range_of
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.schema.schemas import Case, Document, Keywords, Schema, constants, kind_of, kinds
from shoal.text.schema.type_names import respelled
from shoal.text.suiting import MOST_CHARACTERS
from shoal.text.unions import Choice

OWN_STEPS = 2000  # For each tool. Those that need more share one budget.
ANY = tuple(kinds([]))

_KEYS_A_STEP = _CHARACTERS_A_STEP = 8
_CHOICES = "anyOf", "oneOf"
_NUMBERS = "integer", "number"
_DIGITS = re.compile("-?[0-9]")


class Types(NamedTuple):
    kinds: Kinds
    choices: list[Choice]  # Empty unless some key is `UNSETTLED`.
    schema: str = ""  # Likewise, as JSON. Empty too if it is too long to go by.


def parameter_types(schema: Json, shared: Rules, is_strict: bool = True, may_wait: bool = True) -> Types:
    """Raises `TooIntricate`. If it `may_wait`, a key whose type depends on a choice is left unsettled.

    If the tool is not strict, a key that takes no string takes any type, so that any text is a value.
    """
    keys = _Keys(schema, False, Rules(OWN_STEPS))
    try:
        types = keys.types(is_strict, may_wait)
    except TooIntricate:
        keys.go_on_with(shared)
        types = keys.types(is_strict, may_wait)
    for choice in types.choices:  # Each reply keeps them.
        shared.spend(len(msgspec.json.encode(choice)) // _CHARACTERS_A_STEP)
    text = msgspec.json.encode(schema).decode() if types.choices else ""
    return types._replace(schema=text) if len(text) <= MOST_CHARACTERS else types


class _Keys(Document):
    _is_brief = False

    def go_on_with(self, budget: Rules) -> None:
        """Without the choices that only say which keys are required, since their number multiplies."""
        self._rules, self._is_brief = budget, True

    def types(self, is_strict: bool, may_wait: bool) -> Types:
        cases = self.cases([self.root])
        self._rules.spend(sum(len(each.properties) for case in cases for each in case) // _KEYS_A_STEP)
        listed = [{key: None for each in case for key in each.properties} for case in cases]
        keys = dict.fromkeys([OTHER_KEYS, *(key for own in listed for key in own)])
        if len(keys) > MAX_KEYS:
            raise TooIntricate
        found: Kinds = {}
        open_keys = []
        unlisted = [self._kinds(case, OTHER_KEYS) for case in cases]
        maps = [any(map(_gives_other_keys_types, case)) for case in cases]
        for key in keys:
            self._rules.spend(len(cases) // _KEYS_A_STEP)
            typing = [at for at, own in enumerate(listed) if key in own or maps[at] or key == OTHER_KEYS]
            listing = [cases[at] for at in typing]
            allowed = [self._kinds(cases[at], key) if key in listed[at] else unlisted[at] for at in typing]
            met = {kind for each in allowed for kind in each}
            differs = any("string" in each and met != set(each) for each in allowed)
            if may_wait and (
                differs or _names_decide(listing, met) or self._bounds_decide(listing, key, met)
            ):
                found[key] = "string", UNSETTLED
                open_keys.append(key)
            elif met and not is_strict and "string" not in met:
                found[key] = *ANY, PADDED
            else:
                found[key] = tuple(kind for kind in ANY if kind in met) or ANY
        pairs = zip(cases, listed, strict=True) if open_keys else []
        named = list(keys) if OTHER_KEYS in open_keys else []
        return Types(found, [self._choice(case, [*own, OTHER_KEYS], open_keys, named) for case, own in pairs])

    def _bounds_decide(self, cases: list[Case], key: str, met: set[str]) -> bool:
        """Whether some digits may be no number that the key takes, and yet a string."""
        if "string" not in met or met.isdisjoint(_NUMBERS):
            return False
        values = [each for case in cases for each in self._values(case, key)]
        return any(map(_may_ask_for_digits, values)) and not any(map(_takes_any_number, values))

    def _choice(self, case: Case, keys: list[str], open_keys: list[str], listed: list[str]) -> Choice:
        values = {key: self._values(case, key) for key in keys}
        named = {key: list(map(constants, values[key])) for key in keys}
        ranges = {key: [range_of(each) for each in values[key] if "integer" in kinds(each)] for key in keys}
        self._rules.spend(sum(len(each.required) for each in case) // _KEYS_A_STEP)
        return Choice(
            open_keys,
            {key: self._kinds(case, key) for key in keys},
            [key for each in case for key in each.required],
            {
                key: [self._spelled(value) for each in lists for value in (each or {}).values()]
                for key, lists in named.items()
                if lists and None not in lists
            },
            {key: each for key, each in ranges.items() if each and Range(None, None) not in each},
            listed,
        )

    def _spelled(self, constant: object) -> str:
        self._rules.spend(len(text := json.dumps(constant)) // _CHARACTERS_A_STEP)
        return text

    def _kinds(self, case: Case, key: str) -> tuple[str, ...]:
        met = {kind for inner in self._values(case, key) for kind in _kinds_met(inner)}
        return tuple(kind for kind in ANY if kind in met)

    def _values(self, case: Case, key: str) -> list[Case]:
        others = ((each.additionalProperties, *each.patternProperties.values()) for each in case)
        found = self.cases([each.properties.get(key, rest) for each, rest in zip(case, others, strict=True)])
        for each in found[1:]:  # Each is read in full, though `cases` counts a shared enum once.
            self._rules.spend(len(constants(each) or ()) // _KEYS_A_STEP)
        return found

    def _parse(self, schema: Schema) -> Keywords:
        return super()._parse(respelled(schema))

    def _keywords(self, schema: Schema) -> Keywords:
        keywords = super()._keywords(schema)
        for name in _CHOICES if self._is_brief else ():
            choices = getattr(keywords, name)
            if choices and all(map(self._says_no_type, choices)):
                setattr(keywords, name, None)
        return keywords

    def _says_no_type(self, choice: Schema) -> bool:
        keywords = super()._keywords(choice)
        return keywords == Keywords(required=keywords.required)


def _gives_other_keys_types(keywords: Keywords) -> bool:
    """A choice that takes any value under any key says nothing of a key that another one lists."""
    others = keywords.additionalProperties
    return bool(keywords.patternProperties or (isinstance(others, dict) and others))


def _names_decide(cases: list[Case], met: set[str]) -> bool:
    """Whether only the pattern that a key matches can say if its value is a string."""
    return met > {"string"} and any(each.patternProperties for case in cases for each in case)


def _may_ask_for_digits(case: Case) -> bool:
    """Beside free text, a number out of bounds is likelier the model's mistake than a string."""
    if (listed := constants(case)) is None:
        is_narrow = any(each.pattern or each.minLength > 1 or each.maxLength is not None for each in case)
        return "string" in kinds(case) and is_narrow
    return any(isinstance(each, str) and _DIGITS.match(each) for each in listed.values())


def _takes_any_number(case: Case) -> bool:
    is_limited = any(each.multipleOf or each.enum is not None for each in case)
    return "integer" in kinds(case) and not is_limited and range_of(case) == Range(None, None)


def _kinds_met(case: Case) -> Sequence[str]:
    listed = constants(case)
    return kinds(case) if listed is None else list(map(kind_of, listed.values()))
