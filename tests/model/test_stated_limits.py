"""What a prompt says of a schema is true, and takes bounded work."""

import contextlib
import json

import pytest
from msgspec.structs import replace

from shoal.api.legacy import parse_as_before
from shoal.api.request import parse_request
from shoal.text import limits
from shoal.text.body import Defaults
from shoal.text.fields import RequestError
from shoal.text.limits import Fields, outline
from shoal.text.parsing import kinds
from shoal.text.parsing.kinds import parameter_types
from shoal.text.request import lowest_revision
from shoal.text.schema import schemas
from shoal.text.schema.rules import Rules, TooIntricate
from tests.model.grammars import allows, grammar_of
from tests.model.test_facts import DOSE, INTEGER, TEXT, closed
from tests.model.test_tools import HELLO, TURNS, prepare
from tests.promises.toys import reference, toy

X = {"enum": ["x"]}


def form(schema, **more):
    return {"response_format": {"type": "json_schema", "json_schema": {"schema": schema, **more}}}


@pytest.mark.parametrize(
    ("field", "sentences"),
    [
        ({"anyOf": [TEXT, X]}, []),
        ({"anyOf": [closed(b=X), closed(b=TEXT)]}, []),
        ({"type": ["string", "integer"], "maxLength": 3}, []),
        ({"prefixItems": [TEXT], "items": X}, []),
        ({"enum": list(range(200))}, []),
        ({"anyOf": [DOSE, X]}, ['"a" must be an integer from 1 to 500 or one of ["x"].']),
        (X | {"type": ["string", "null"]}, ['"a" must be one of ["x"].']),
        (DOSE | {"nullable": True}, ['"a" must be an integer from 1 to 500, or null.']),
        (
            INTEGER | {"allOf": [{"minimum": 1}, {"maximum": 5}]},
            ['"a" must be an integer of at least 1 and of at most 5.'],
        ),
        (closed(a=X), ['"a.a" must be one of ["x"].']),
        ({"items": closed(b={"items": X})}, ['Each item of "a[].b" must be one of ["x"].']),
        (
            TEXT | {"pattern": r"^\d\d:\d\d$"},
            ['"a" must be two digits, a colon and two digits, zero-padded.'],
        ),
    ],
)
def test_a_sentence_holds_for_every_valid_value(field, sentences):
    assert list(Fields(closed(a=field)).sentences()) == sentences


def test_a_field_is_told_from_an_inner_one_of_its_name():
    assert list(Fields(closed(a=X, b=closed(a=TEXT))).sentences()) == [
        'The top-level "a" must be one of ["x"].'
    ]


@pytest.mark.parametrize(
    "schema", [{"type": ["integer", "string"]}, closed(a=X) | {"type": ["object", "null"]}]
)
def test_no_form_is_given_where_several_would_do(schema):
    assert outline(schema) == "Write only JSON, and no other text."


def test_an_enum_is_read_once_however_many_fields_share_it(monkeypatch):
    read, identity, to_json = [], schemas._identity, limits._to_json
    monkeypatch.setattr(schemas, "_identity", lambda value: read.append(1) or identity(value))
    monkeypatch.setattr(limits, "_to_json", lambda value: read.append(len(value)) or to_json(value))
    schema = closed(**{f"k{at}": {"$ref": "#/$defs/e"} for at in range(200)})
    schema["$defs"] = {"e": {"enum": list(range(1000))}}
    assert not list(Fields(schema).sentences()) and parameter_types(schema, Rules()).kinds["k0"] == (
        "integer",
    )
    assert sum(read) == 2000


@pytest.mark.parametrize("choice", [lambda _: {}, lambda at: {"const": at}], ids=["free", "own constants"])
def test_an_enum_is_not_read_again_for_each_of_its_choices(monkeypatch, choice):
    read, kind_of = [], schemas.kind_of
    for module in schemas, limits, kinds:
        monkeypatch.setattr(module, "kind_of", lambda value: read.append(1) or kind_of(value))
    value = {"enum": list(range(5000)), "anyOf": list(map(choice, range(1000)))}
    assert Fields(value).kinds() == {"integer"} and not list(Fields(closed(a=value)).sentences())
    with contextlib.suppress(TooIntricate):
        parameter_types(closed(a=value), Rules())
    assert len(read) < 30_000


def test_an_error_looks_at_only_so_much_of_a_schema():
    fields = Fields(closed(a=TEXT) | {"allOf": [{} for _ in range(40_000)]})
    assert "'a'" in str(fields.refusal(["a"])) and len(fields._read) <= 5000


def test_a_formats_description_is_shown_and_changes_no_earlier_id():
    def hashed(revision, **more):
        request = parse_request(json.dumps(HELLO | form(TEXT, **more)).encode(), "chat")
        return request.with_defaults(Defaults(revision=revision)).content()

    vocabulary, _, resolved = prepare(toy(), TURNS, form(TEXT, description="The capital."))
    assert "The capital." in vocabulary.text.show(resolved.prompt)
    assert hashed(5, description="a") == hashed(5) and hashed(6, description="a") != hashed(6)


def test_a_bound_is_not_rounded_to_a_float():
    body = json.dumps(HELLO | form({"maximum": 1.5})).replace("1.5", "9999999999999999.99").encode()
    grammar, vocabulary = grammar_of(parse_request(body, "chat").extras.schema), reference(toy()).vocabulary
    assert allows(vocabulary, grammar, "9999999999999999") and not allows(vocabulary, grammar, str(10**16))
    assert parse_as_before(body, "chat", 5).extras.schema == {"maximum": 1e16}


def test_choices_of_keys_may_not_overlap():
    with pytest.raises(RequestError, match="overlap"):
        prepare(toy(), TURNS, form({"propertyNames": {"oneOf": [{"pattern": "^a"}, {"pattern": "z$"}]}}))


@pytest.mark.parametrize(("way", "printed"), [("string", str), ("tojson(ensure_ascii=True)", json.dumps)])
def test_a_template_may_print_a_list_that_names_a_special_token(way, printed):
    notes = [{"<|user|>": "\\ud800 <|user|> \U00010000"}]
    body = {"chat_template_kwargs": {"notes": notes}}
    vocabulary, request, resolved = prepare(toy(), f"{{{{ notes | {way} }}}}{TURNS}", body)
    text = vocabulary.text
    assert text.show(resolved.prompt).lstrip().startswith(printed(notes))
    assert resolved.prompt.count(text.special["<|user|>"]) == 1 and lowest_revision(request, text) == 6


def test_two_lengths_that_differ_are_refused():
    body = json.dumps(HELLO | {"max_tokens": 2, "max_completion_tokens": 9}).encode()
    with pytest.raises(RequestError, match="differ"):
        parse_request(body, "chat")
    then = replace(parse_as_before(body, "chat", 5), is_of_earlier_release=False)
    assert then == parse_request(body.replace(b"2", b"9"), "chat")


@pytest.mark.parametrize(("revision", "noted"), [(5, []), (6, ["maximum"]), (7, ["maximum", "enum"])])
def test_a_retry_is_read_with_the_long_decimals_that_its_revision_noted(revision, noted):
    schema = b'{"maximum": 3.14159265358979323846, "enum": [1.00000000000000000001]}'
    form = b'{"type": "json_schema", "json_schema": {"name": "n", "schema": %s}}' % schema
    read = parse_as_before(b'{"prompt": "a", "response_format": %s}' % form, "completion", revision)
    assert [key[8:] for key in read.extras.schema if key.startswith("x-exact-")] == noted
