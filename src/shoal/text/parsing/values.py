"""The rules for the JSON that meets a schema, whatever its order of keys, its escapes and its spacing."""

import itertools
import json
from collections.abc import Iterator, Sequence
from fractions import Fraction
from typing import Any

import regex
from msgspec import UNSET

from shoal.text.parsing.objects import Members, ObjectRule, Punctuation
from shoal.text.schema.multiples import common_step, multiples, step_in_grammar
from shoal.text.schema.numbers import UNSIZED, number
from shoal.text.schema.ranges import range_of
from shoal.text.schema.rules import NO_TEXT, Rules, Unsupported, repeated
from shoal.text.schema.schemas import Case, Document, Keywords, Kind, Schema, constants, kind_of, kinds
from shoal.text.schema.strings import Strings

MAX_DEPTH = 100  # Of values in values. A recursive schema counts each of its parts once.
MAX_KEYS = 2500  # That one object lists. A mask takes quadratic time.
MAX_KEY_PATTERNS = 3  # With more, a key may match only one.
_LONGEST = 2**20  # No context holds more tokens.

PUNCTUATION = {
    "OPEN_OBJECT": '"{" SPACE',
    "CLOSE_OBJECT": 'SPACE "}"',
    "OPEN_ARRAY": '"[" SPACE',
    "CLOSE_ARRAY": 'SPACE "]"',
    "COMMA": 'SPACE "," SPACE',
    "COLON": 'SPACE ":" SPACE',
}
LOOSE_PUNCTUATION = PUNCTUATION | {
    "CLOSE_OBJECT": 'SPACE ("," SPACE)? "}"',
    "CLOSE_ARRAY": 'SPACE ("," SPACE)? "]"',
}


class Values:
    """Each method gives the name of a rule or a terminal, or None if no value would do."""

    punctuation = Punctuation()
    may_repeat_keys = False  # Those that are not required.

    def __init__(
        self, document: Document, rules: Rules, strings: Strings, order: Sequence[str], is_loose: bool = False
    ) -> None:
        """The prompt has told the model to write the keys of `order` in that order."""
        self.is_loose = is_loose
        self._document, self._rules, self._strings, self._order = document, rules, strings, order
        self._known: dict[frozenset[int], tuple[Sequence[Schema], str | None]] = {}
        self._depth = 0

    def meeting(self, schemas: Sequence[Schema]) -> str | None:
        schemas = [schema for schema in schemas if schema is not True and schema is not UNSET]
        if self._depth >= MAX_DEPTH and schemas:
            raise Unsupported(f"it is nested more than {MAX_DEPTH} deep")
        key = frozenset(map(id, schemas))
        if key not in self._known:
            name = self._rules.new_name()
            self._known[key] = schemas, name
            self._depth += 1
            found = [each for case in self._document.cases(schemas) for each in self.of_case(case) if each]
            self._depth -= 1
            # It may be named already, by a part of itself. No text is both of these.
            self._rules.define(name, " | ".join(dict.fromkeys(found)) or self._rules.terminal(NO_TEXT))
            self._known[key] = schemas, name if found else None
        return self._known[key][1]

    def of_case(self, case: Case) -> Iterator[str | None]:
        self._document.check_choices(case)
        values = constants(case)
        if self.is_loose and {"integer", "number"} & set(
            kinds(case) if values is None else map(kind_of, values.values())
        ):
            yield self._rules.terminal(UNSIZED)
        if values is not None:
            texts = [value for value in values.values() if isinstance(value, str)]
            yield self._string(case, texts) if texts else None
            yield from (
                self._constant(case, value) for value in values.values() if not isinstance(value, str)
            )
            return
        allowed = kinds(case)
        yield from (
            self._of_kind(case, kind) for kind in allowed if kind != "integer" or "number" not in allowed
        )

    def _of_kind(self, case: Case, kind: Kind) -> str | None:
        match kind:
            case "null":
                return '"null"'
            case "boolean":
                return self._rules.terminal('"true" | "false"')
            case "string":
                return self._string(case)
            case "array":
                return self._array(case)
            case "object":
                return self._object(case)
        return self._number(case, kind == "integer")

    def _constant(self, case: Case, value: Any) -> str | None:
        if isinstance(value, list):
            parts = [{"const": part} for part in value]
            just = Keywords(prefixItems=parts, items=False, minItems=len(value))
        elif isinstance(value, dict):
            members = {key: {"const": part} for key, part in value.items()}
            just = Keywords(properties=members, required=list(value), additionalProperties=False)
        elif value is None or isinstance(value, bool):
            return f'"{json.dumps(value)}"'
        else:
            return self._number([*case, Keywords(minimum=value, maximum=value)], isinstance(value, int))
        return self._of_kind([*case, just], kind_of(value))

    def _string(self, case: Case, texts: list[str] | None = None) -> str | None:
        least, most = counts([(each.minLength, each.maxLength) for each in case])
        if least > (_LONGEST if most is None else most):
            return None
        demands = []
        for each in case:
            demands += [self._strings.matching(each.pattern)] if each.pattern else []
            demands += [self._strings.of_format(each.format)] if each.format else []
        has_pattern = bool(demands)
        if texts is not None:
            fitting = [text for text in texts if least <= len(text) <= (_LONGEST if most is None else most)]
            if not fitting:
                return None
            demands.append(self._rules.either(map(self._strings.literal, fitting)))
        elif least or most is not None or not demands:
            demands.append(self._strings.of_length(least, most))
        terminal = self._rules.both(demands)
        return None if has_pattern and not self._strings.matches_any(terminal) else terminal

    def _number(self, case: Case, is_integer: bool) -> str | None:
        steps = [step_in_grammar(each.multipleOf) for each in case if each.multipleOf]
        step = common_step(steps + [1] * is_integer) if steps else None
        is_integer = is_integer or step == 1
        within = range_of(case, is_integer)
        if within.is_empty:
            return None
        if step and within.low and within.low == within.high:
            if Fraction(within.low.value) % step:
                return None
        elif step and step != 1:
            return multiples(self._rules, step, within)
        return number(self._rules, within, is_integer)

    def _array(self, case: Case) -> str | None:
        least, most = counts([(each.minItems, each.maxItems) for each in case])
        listed = max((len(each.prefixItems) for each in case), default=0)
        items: list[str] = []  # The last stands for all further ones.
        for at in range(listed + 1 if most is None else min(listed + 1, most)):
            item = self.meeting(
                [each.prefixItems[at] if at < len(each.prefixItems) else each.items for each in case]
            )
            if item is None:
                most = at
                break
            items.append(item)
        if least > (_LONGEST if most is None else most):
            return None
        rest, count = "", len(items)
        if count and most != count:
            rest = repeated(f"(COMMA {items[-1]})", max(least - count, 0), most and most - count)
        for at, item in reversed(list(enumerate(items))):
            rest = self._rules.rule(f"{'COMMA' if at else ''} {item} {rest}") + "?" * (at >= least)
        return self._rules.rule(f"OPEN_ARRAY {rest} CLOSE_ARRAY")

    def _object(self, case: Case) -> str | None:
        required = dict.fromkeys(key for each in case for key in each.required)
        names = dict.fromkeys([*self._named_keys(case), *required])
        if len(names) > MAX_KEYS:
            raise Unsupported(f"an object lists more than {MAX_KEYS} keys")
        patterns = {
            pattern: self._strings.matching(pattern) for each in case for pattern in each.patternProperties
        }
        spelling, keys = self._key_spelling(case), {name: self._strings.literal(name) for name in names}
        listed, limits_names = {}, any(each.propertyNames is not UNSET for each in case)
        for name, key in keys.items():
            matched = [pattern for pattern in patterns if regex.search(pattern, name)]
            allowed = self._key_spelling(case, name) if limits_names else key
            if allowed and (value := self._value(name, _for_key(case, name, matched))):
                listed[name] = self._member(allowed, name, value)
            elif name in required:
                return None
        others, is_open = [], not patterns and spelling == self._strings.of_length()
        for count in range(1 + (len(patterns) if len(patterns) <= MAX_KEY_PATTERNS else 1)):
            for chosen in itertools.combinations(patterns, count):
                if spelling and (value := self._value(None, _for_key(case, None, chosen))):
                    taken = [*keys.values(), *(patterns[each] for each in patterns if each not in chosen)]
                    demands = [spelling, *(patterns[each] for each in chosen)]
                    demands += [f"~{self._rules.either(taken)}"] if taken else []
                    key = self._rules.both(demands)
                    if is_open or self._strings.matches_any(key):
                        others.append(self._member(key, None, value))
        invites_others = patterns or any(each.additionalProperties is not UNSET for each in case)
        optional = [member for name, member in listed.items() if name not in required]
        members = Members(
            required={name: member for name, member in listed.items() if name in required},
            optional=[] if self.may_repeat_keys else optional,
            others=others + optional * self.may_repeat_keys,
            others_come_last=not (self.is_loose or invites_others),  # A toy would make up keys for ever.
            counts=counts([(each.minProperties, each.maxProperties) for each in case]),
        )
        return ObjectRule(self._rules, members, self.punctuation).define(self._order)

    def _named_keys(self, case: Case) -> list[str]:
        return [key for each in case for key in each.properties]

    def _value(self, name: str | None, schemas: Sequence[Schema]) -> str | None:
        """Of this key, or else of any that is not listed."""
        return self.meeting(schemas)

    def _member(self, key: str, name: str | None, value: str) -> str:
        return f"{key} COLON {value}"

    def _key_spelling(self, case: Case, name: str | None = None) -> str | None:
        """For this key, or else for any."""
        found = []
        for each in self._document.cases([keywords.propertyNames for keywords in case]):
            self._document.check_choices(each)
            values = constants(each if name is None else [*each, Keywords(const=name)])
            texts = [value for value in (values or {}).values() if isinstance(value, str)]
            if "string" in kinds(each) and (values is None or texts):
                found.append(self._string(each, texts or None))
        usable = list(filter(None, found))
        return self._rules.either(usable) if len(usable) > 1 else next(iter(usable), None)


def _for_key(case: Case, name: str | None, matched: Sequence[str]) -> list[Schema]:
    schemas = []
    for each in case:
        own = [schema for pattern, schema in each.patternProperties.items() if pattern in matched]
        own += [each.properties[name]] if name in each.properties else []
        schemas += own or [each.additionalProperties]
    return schemas


def counts(limits: list[tuple[int, int | None]]) -> tuple[int, int | None]:
    most = min((most for _, most in limits if most is not None and most < _LONGEST), default=None)
    return max((least for least, _ in limits), default=0), most
