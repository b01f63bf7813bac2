"""Reads a JSON Schema: what a value must meet, with references, conjunctions and choices spelled out."""

import itertools
from collections.abc import Sequence
from decimal import Decimal
from functools import cached_property
from typing import Annotated, Any, Literal, get_args
from urllib.parse import unquote

import msgspec
from msgspec import UNSET, Meta

from shoal.text.exact_bounds import Exact, exact_bounds, without_notes
from shoal.text.fields import Json
from shoal.text.schema.rules import Rules, Unsupported

Schema = Any  # As the client sent it.
Kind = Literal["null", "boolean", "integer", "number", "string", "array", "object"]
Count = Annotated[int, Meta(ge=0)]

# These limit no value, nor does a name that begins with "x-". Any other that `Keywords` lacks is refused.
_ANNOTATIONS = {
    *("$schema", "$id", "id", "$anchor", "$dynamicAnchor", "$recursiveAnchor", "$vocabulary", "$comment"),
    *("$defs", "definitions", "components", "title", "description", "default", "examples", "deprecated"),
    *("readOnly", "writeOnly", "contentEncoding", "contentMediaType", "contentSchema"),
    *("example", "discriminator", "externalDocs", "xml", "propertyOrdering", "name", "errorMessage"),
    *("markdownDescription", "enumDescriptions", "enumNames"),
}
_A_STEP = 32  # So many constants, or characters of a reference, count as one.
_OTHER_NAMES = {"x-nullable": "nullable", "divisibleBy": "multipleOf"}  # Swagger 2's and draft 3's.
_KINDS: dict[type, Kind] = {
    type(None): "null",
    bool: "boolean",
    int: "integer",
    float: "number",
    str: "string",
    list: "array",
    dict: "object",
}


class Keywords(msgspec.Struct, dict=True, rename=lambda name: "$ref" if name == "ref" else None):
    ref: str | None = None
    allOf: list[Schema] = []
    anyOf: list[Schema] | None = None
    oneOf: list[Schema] | None = None
    type: Kind | list[Kind] | None = None
    nullable: bool = False  # OpenAPI's. A `Document` spells it out as a choice.
    enum: list[Any] | None = None
    const: Any = UNSET
    minimum: int | float | None = None
    maximum: int | float | None = None
    exclusiveMinimum: bool | int | float = False  # Draft 4 has a flag here.
    exclusiveMaximum: bool | int | float = False
    multipleOf: Annotated[int, Meta(gt=0)] | Annotated[float, Meta(gt=0)] | None = None
    minLength: Count = 0
    maxLength: Count | None = None
    pattern: str | None = None
    format: str | None = None
    prefixItems: list[Schema] = []
    items: Schema = UNSET
    additionalItems: Schema = UNSET
    minItems: Count = 0
    maxItems: Count | None = None
    properties: dict[str, Schema] = {}
    patternProperties: dict[str, Schema] = {}
    additionalProperties: Schema = UNSET
    propertyNames: Schema = UNSET
    required: list[str] = []
    minProperties: Count = 0
    maxProperties: Count | None = None

    def __post_init__(self) -> None:
        if isinstance(self.items, list):  # A tuple, before draft 2020.
            self.prefixItems, self.items = self.items, self.additionalItems
        if self.const is not UNSET:
            is_listed = self.enum is None or _identity(self.const) in map(_identity, self.enum)
            self.enum = [self.const] * is_listed
        if isinstance(self.type, list):
            self.type = list(dict.fromkeys(self.type))

    @cached_property
    def by_identity(self) -> dict[str, Any]:
        return {_identity(value): value for value in self.enum or []}

    @cached_property
    def places(self) -> dict[str, int]:
        return {identity: at for at, identity in enumerate(self.by_identity)}

    @cached_property
    def narrowed(self) -> dict[object, tuple[object, dict[str, Any]]]:
        """What `constants` has left of its enum. Thousands of choices may share that."""
        return {}


Case = list[Keywords]  # One way to meet a schema: a value meets all of these, their applicators aside.


def kind_of(value: object) -> Kind:
    if isinstance(value, float):
        return "integer" if value.is_integer() else "number"
    return _KINDS[type(value)]


def kinds(case: Case) -> list[Kind]:
    left: list[Kind] = list(get_args(Kind))
    for keywords in case:
        if keywords.type is not None:
            named = [keywords.type] if isinstance(keywords.type, str) else keywords.type
            left = [kind for kind in left if kind in named or (kind == "integer" and "number" in named)]
    return left


def constants(case: Case) -> dict[str, Any] | None:
    """The only values that it allows, each under a text that equal values share. None if it names none."""
    parts = [each for each in case if each.enum is not None]
    if not parts:
        return None
    first, allowed, named = parts[0], kinds(case), [each.by_identity for each in parts]
    if (by := (*map(id, named), *allowed)) not in first.narrowed:
        shared = (key for key in min(named, key=len) if all(key in other for other in named))
        values = ((key, named[0][key]) for key in sorted(shared, key=first.places.__getitem__))
        kept = {key: value for key, value in values if kind_of(value) in allowed}
        first.narrowed[by] = named, kept  # It keeps the others, so that no id is reused.
    return first.narrowed[by][1]


def _identity(value: object) -> str:
    return msgspec.json.encode(_with_integers(value), order="sorted").decode()


def _with_integers(value: object) -> object:
    if isinstance(value, dict):
        return {key: _with_integers(each) for key, each in value.items()}
    if isinstance(value, list):
        return list(map(_with_integers, value))
    if isinstance(value, float) and value.is_integer():
        return int(value)
    return msgspec.Raw(f"{Decimal(repr(value)):f}".rstrip("0")) if isinstance(value, Exact) else value


class Document:
    """For a grammar it `is_strict`, and refuses what can't be enforced. For hints it passes over that."""

    def __init__(self, root: Json, is_strict: bool, rules: Rules) -> None:
        self.root, self._is_strict, self._rules = root, is_strict, rules
        self._read: dict[int, tuple[Schema, Keywords]] = {}  # It keeps each schema, so that no id is reused.
        self._checked: set[int] = set()

    def _forgo(self, cause: object) -> None:
        if self._is_strict:
            raise Unsupported(str(cause))

    def cases(self, schemas: Sequence[Schema]) -> list[Case]:
        """The ways to meet all of these."""
        found: list[Case] = []
        unfinished: list[tuple[dict[int, Keywords], list[Schema]]] = [({}, list(reversed(schemas)))]
        while unfinished:
            met, to_meet = unfinished.pop()
            while to_meet and to_meet[-1] is not False and not isinstance(to_meet[-1], tuple):
                self._rules.spend()
                schema = to_meet.pop()
                if schema is not True and schema is not UNSET and id(schema) not in met:
                    met[id(schema)] = keywords = self._keywords(schema)
                    self._rules.spend(
                        len(keywords.enum or []) // _A_STEP + len(keywords.ref or "") // _A_STEP
                    )
                    to_meet += [tuple(each) for each in (keywords.anyOf, keywords.oneOf) if each is not None]
                    to_meet += [*reversed(keywords.allOf), self._target(keywords.ref)]
            if not to_meet:
                found.append(list(met.values()))
            elif choices := to_meet.pop():
                self._rules.spend(len(choices) * (1 + len(met) + len(to_meet)))
                unfinished += [(met.copy(), [*to_meet, choice]) for choice in reversed(choices)]
        return found

    def check_choices(self, case: Case) -> None:
        """`oneOf` is enforced as `anyOf`, which is right only where no value can meet two of its choices."""
        for keywords in case:
            if not keywords.oneOf or id(keywords) in self._checked:
                continue
            self._checked.add(id(keywords))
            spelled = [[[*each, keywords] for each in self.cases([choice])] for choice in keywords.oneOf]
            if not all(self._exclude(*pair, depth=2) for pair in itertools.combinations(spelled, 2)):
                raise Unsupported("the choices of a 'oneOf' may overlap, so use 'anyOf'")

    def _exclude(self, these: list[Case], those: list[Case], depth: int) -> bool:
        return all(self._differ(one, other, depth) for one in these for other in those)

    def _differ(self, one: Case, other: Case, depth: int) -> bool:
        self._rules.spend()
        both = one + other
        if not kinds(both) or constants(both) == {}:
            return True
        if kinds(both) != ["object"] or not depth:
            return False

        def values(case: Case, key: str) -> list[Case]:
            listed = (each for each in case if key in each.properties or not each.patternProperties)
            return self.cases([each.properties.get(key, each.additionalProperties) for each in listed])

        required = (key for keywords in both for key in keywords.required)
        return any(self._exclude(values(one, key), values(other, key), depth - 1) for key in required)

    def _keywords(self, schema: Schema) -> Keywords:
        if id(schema) not in self._read:
            self._read[id(schema)] = schema, self._parse(schema)
        return self._read[id(schema)][1]

    def _parse(self, schema: Schema) -> Keywords:
        if not isinstance(schema, dict):
            self._forgo("a schema must be an object or a boolean")
            return Keywords()
        valid = {}
        for written, value in schema.items():
            name: str = _OTHER_NAMES.get(written) or written
            if name in Keywords.__struct_encode_fields__:
                try:
                    msgspec.convert({name: value}, Keywords)
                    valid[name] = value
                except msgspec.ValidationError as error:
                    self._forgo(error)
            elif not (
                name in _ANNOTATIONS or name.startswith("x-") or (name, value) == ("uniqueItems", False)
            ):
                self._forgo(f"'{name[:100]}' can't be enforced")
        # Null passes the other keywords too. A model that may not write it would make up a value.
        if valid.pop("nullable", False):
            if schema is not self.root:  # A tool's arguments stay an object.
                notes = {name: value for name, value in schema.items() if name.startswith("x-exact-")}
                return Keywords(anyOf=[valid | notes, {"type": "null"}])
            self._forgo("'nullable' can't be enforced at the root")
        valid |= {name: without_notes(valid[name]) for name in ("const", "enum") if name in valid}
        keywords = msgspec.convert(valid, Keywords)
        if exact := {name: value for name, value in exact_bounds(schema).items() if name in valid}:
            given: Json = msgspec.structs.asdict(keywords) | {"enum": valid.get("enum")}
            return Keywords(**given | exact)
        return keywords

    def _target(self, reference: str | None) -> Schema:
        if reference is None:
            return True
        document, _, pointer = unquote(reference).partition("#")
        target: Schema = self.root
        try:
            if document not in ("", self.root.get("$id")) or pointer[:1] not in ("", "/"):
                return self._named(reference)
            for step in pointer.split("/")[1:]:
                key = step.replace("~1", "/").replace("~0", "~")
                target = target[int(key)] if isinstance(target, list) else target[key]
        except (LookupError, TypeError, ValueError):
            self._forgo(f"the reference '{reference[:100]}' leads nowhere in the schema")
            return True
        return target

    def _named(self, reference: str) -> Schema:
        """By its `$id` or `$anchor`."""
        unseen: list[Any] = [self.root]
        while unseen:
            self._rules.spend()
            value = unseen.pop()
            if isinstance(value, dict) and reference in (value.get("$id"), f"#{value.get('$anchor')}"):
                return value
            unseen += value.values() if isinstance(value, dict) else value if isinstance(value, list) else []
        raise LookupError
