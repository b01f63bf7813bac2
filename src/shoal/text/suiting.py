"""Whether one reading of a call suits its tool, strict or not. A front asks this on its event loop."""

import re
from collections.abc import Collection, Sequence
from typing import Any

import msgspec

from shoal.text.cursor import Path
from shoal.text.schema.rules import Rules, TooIntricate
from shoal.text.schema.schemas import Case, Keywords, Schema
from shoal.text.schema.searching import is_found
from shoal.text.schema.type_names import respelled
from shoal.text.shapes import Shape
from shoal.text.validity import Miss, Validity

REPLY_STEPS = 25_000  # For all of a reply's calls. They are counted, so every process ends alike.
MOST_CHARACTERS = 250_000  # Of a schema.
_CHARACTERS_A_STEP, _MATCHED_A_STEP, _KEYS_A_STEP = 100, 5, 2
_DEEPEST = 30  # Far from Python's limit, which the caller's own depth would move.


class Suiting(Validity):
    """For one call. It raises `TooIntricate` once its reply's `rules` are spent."""

    def __init__(self, schema: str, rules: Rules, open_keys: Collection[str]) -> None:
        rules.spend(len(schema) // _CHARACTERS_A_STEP)
        super().__init__(Shape(msgspec.json.decode(schema), True), "", False)
        self._rules, self._is_strict = rules, False  # It passes over keywords that no grammar takes.
        self._cases: list[Case] = []
        self._open_keys = open_keys  # Those that the readings differ in.

    def missed_keys(self, arguments: str) -> list[list[str]] | None:
        """For each choice that first fails at an open key, all that it fails at. None if one takes them."""
        self._rules.spend(len(arguments) // _CHARACTERS_A_STEP)
        value, near = self._decode(arguments), list[Case]()
        self._cases = self._cases or self.cases([self.root])
        self._rules.spend(len(value) // _KEYS_A_STEP)
        for case in self._cases:
            self._rules.spend(1 + len(case))
            if not (miss := self._miss_of_case(value, case, [], True)):
                return None
            if miss.path and miss.path[0] in self._open_keys:
                near.append(case)
        return [[key for key, member in value if self._misses(case, key, member)] for case in near]

    def _misses(self, case: Case, key: str, member: Any) -> bool:
        schemas = [schema for part in case for schema in self._within(part, key)]
        return key in self._open_keys and self._miss(member, schemas, [key], True) is not None

    def _miss(self, value: Any, schemas: Sequence[Schema], path: Path, is_choice: bool) -> Miss | None:
        if len(path) > _DEEPEST:
            raise TooIntricate
        if path and len(self._cases) == 1 and path[0] not in self._open_keys:
            return None  # Where there is no choice, another key shows nothing.
        return super()._miss(value, schemas, path, is_choice)

    def _matches(self, pattern: str, text: str) -> bool | None:
        return is_found(pattern, text, self._rules)

    def _has_format(self, pattern: str, text: str) -> bool:
        """These patterns are no client's, and `re` takes linear time over them."""
        self._rules.spend(1 + len(text) // _MATCHED_A_STEP)
        return bool(re.fullmatch(pattern, text, re.ASCII))

    def _parse(self, schema: Schema) -> Keywords:
        if isinstance(schema, dict):
            listed = schema.get("enum") if "const" in schema else None
            self._rules.spend(len(schema) + (len(listed) if isinstance(listed, list) else 0))
        return super()._parse(respelled(schema))
