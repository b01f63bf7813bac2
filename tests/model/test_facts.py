"""A constraint never changes a value in silence: it keeps the model's, or ends the reply with an error."""

import functools
import json
import random
import re

import jsonschema
import pytest

from shoal.api.request import parse_request
from shoal.reference import Reference
from shoal.text.constraints import Constraint
from shoal.text.dialect import BARE, FENCED, LISTED, TAGGED
from shoal.text.facts import ValueRefused
from shoal.text.markup import Markup
from shoal.text.options import Options
from shoal.text.request import Resolved, resolve
from shoal.text.shapes import Shape
from tests.model.grammars import generate, grammar_of, script, spelled
from tests.promises.toys import reference, toy

INTEGER, NUMBER, TEXT = {"type": "integer"}, {"type": "number"}, {"type": "string"}
SHARE, DOSE = NUMBER | {"minimum": 0, "maximum": 1}, INTEGER | {"minimum": 1, "maximum": 500}
INTEGERS = {"type": "array", "items": INTEGER}


def closed(**fields):
    return {"type": "object", "properties": fields, "required": list(fields), "additionalProperties": False}


def held_to(schema):
    return Options(grammar=grammar_of(schema, is_loose=True))


def refusal(options):
    with pytest.raises(ValueRefused) as raised:
        print(generate(options, 300).text)
    return str(raised.value)


@pytest.mark.parametrize("rest", ["}", "\n}", ', "b": 1}'])
@pytest.mark.parametrize(
    ("schema", "wish", "limits"),
    [
        (DOSE, "650", "an integer from 1 to 500"),
        (DOSE, "0", "an integer from 1 to 500"),
        (INTEGER | {"minimum": 100}, "80", "of at least 100"),
        (NUMBER | {"minimum": 0}, "-62", "of at least 0"),
        (NUMBER | {"exclusiveMaximum": 0}, "62", "below 0"),
        (NUMBER | {"exclusiveMinimum": 0}, "0.00", "above 0"),
        (SHARE, "80", "from 0 to 1"),
        (SHARE, "1.5", "from 0 to 1"),
        (INTEGER | {"multipleOf": 20}, "130", "in steps of 20"),
        (NUMBER | {"multipleOf": 0.5}, "0.7", "in steps of 0.5"),
        ({"enum": [1024, 2048]}, "3072", "one of [1024, 2048]"),
        ({"enum": [1024, 2048]}, "10", "one of [1024, 2048]"),
        ({"enum": ["auto", 0.05, 0.5]}, "50", 'one of ["auto", 0.05, 0.5]'),
        ({"anyOf": [DOSE, {"type": "null"}]}, "650", "from 1 to 500"),
        *((INTEGER, wish, "an integer") for wish in ("2.5", "2.05", "00457", "null", "[1, 2]")),
        *(
            (NUMBER, wish, "a decimal number")
            for wish in ("1,250", "2,5", "1 250", "1_000", "7/2", "9 / 4", "5k", "2 million", ".5", "12:30")
        ),
        *(
            ({"enum": ["9600", "19200"]}, wish, 'one of ["9600", "19200"]')
            for wish in ('"14400"', '"96"', '"300"', '"9600.5"')
        ),
        (TEXT | {"maxLength": 8}, '"4471902856"', "of at most 8 characters"),
        (TEXT | {"maxLength": 2}, '"ab\nc"', "of at most 2 characters"),
        (TEXT | {"minLength": 6}, '"KX7Q"', "of at least 6 characters"),
        (TEXT | {"minLength": 1}, '""', "of at least 1 char"),
        (TEXT | {"pattern": "^[0-9]{5}$"}, '"8004"', "matches ^[0-9]{5}$"),
        (TEXT | {"pattern": "^[1-9]+$"}, '"0123"', "matches ^[1-9]+$"),
        (TEXT | {"pattern": "^[a-z]+$"}, '"zoë"', "matches ^[a-z]+$"),
        (TEXT | {"format": "date"}, '"2026-02-30"', "format date"),
        (TEXT | {"format": "date"}, "null", "format date"),
        (TEXT | {"format": "uri"}, '"acme.com"', "format uri"),
        *(
            (TEXT, wish, "quotes are escaped")
            for wish in ('"a 5" nail"', '"<a href="#x">"', '"print("<b>")"', '"split(";")"', '"f(" ")"')
        ),
        *(
            (INTEGER, wish, "an integer")
            for wish in ('"unknown"', '""', "unknown", "Infinity", "<5", "\u221262")
        ),
        *(({"type": "boolean"}, wish, "true or false") for wish in ("null", '"unknown"', "unknown", '""')),
        *((TEXT, wish, "a string") for wish in ("null", "None", '["x", "y"]')),
        *(({"enum": ["x", "y"]}, wish, 'one of ["x", "y"]') for wish in ("null", '["x", "y"]')),
        *((closed(x=DOSE), wish, "an object") for wish in ("null", '[{"x": 1}, {"x": 2}]')),
        ({"anyOf": [TEXT, INTEGERS]}, "null", "a string or a list"),
        (INTEGERS, "null", "a list"),
        (NUMBER, "5;6", "a decimal number"),
        *(
            ({"enum": ["Australia", "Niger", "Guinea-Bissau"]}, wish, 'one of ["Australia"')
            for wish in ('"Austria"', '"Nigeria"', '"Niger-Congo"', '"Guinea"')
        ),
        *(({"enum": ["no"], "maxLength": 9}, wish, 'one of ["no"]') for wish in ('"never"', '"hardly"')),
        *(({"enum": [[1, 2]]}, wish, "one of [[1, 2]]") for wish in ("[1, 2, 3]", "[1]", "[]")),
        (INTEGERS | {"maxItems": 3}, "[40, 15, 70, 22]", "of at most 3 items"),
        (INTEGERS | {"maxItems": 0}, "[true]", "of 0 items"),
        (INTEGERS | {"minItems": 3}, "[40, 15]", "of at least 3 items"),
        (INTEGERS | {"minItems": 1}, "[]", "of at least 1 item"),
        ({"prefixItems": [TEXT], "items": False}, '["a", "b"]', "of at most 1 item"),
        ({"maxItems": 1}, "[{}, {}]", "of at most 1 item"),
        ({"maxProperties": 1}, '{"x": 1, "y": 2}', "of at most 1 key"),
        ({"minProperties": 2}, '{"x": 1}', "of at least 2 keys"),
        ({"propertyNames": {"maxLength": 2}}, '{"xyz": 1}', '"maxLength": 2'),
    ],
)
def test_a_value_that_its_schema_refuses_ends_the_reply(monkeypatch, schema, wish, limits, rest):
    script(monkeypatch, {f'{{"a": {wish}{rest}': 60})
    message = refusal(held_to(closed(a=schema, **{"b": INTEGER} if "b" in rest else {})))
    assert "'a'" in message and limits in message


@pytest.mark.parametrize(
    ("schema", "wish"),
    [
        (DOSE, "650"),
        (SHARE, "80"),
        (NUMBER, "1,250"),
        (TEXT | {"minLength": 3}, '"a'),
        ({"minItems": 2}, "[1"),
    ],
)
def test_a_whole_answer_is_a_value_too(monkeypatch, schema, wish):
    script(monkeypatch, {wish: 60})
    assert "the answer" in refusal(held_to(schema))


@pytest.mark.parametrize(
    ("schema", "wish", "limits"),
    [
        ({"enum": [[640, 480], [800, 600], "auto"]}, "[640, 360]", "[640, 480]"),
        ({"enum": [[640, 480], [800, 600]]}, "[640, 600]", "[640, 480]"),
        ({"const": {"n": 5}}, '{"n": 7}', "5"),
        ({"const": {"n": [{"m": 50}]}}, '{"n": [{"m": 5}]}', "50"),
        ({"const": ["9600"]}, '["14400"]', '"9600"'),
    ],
)
def test_a_number_inside_a_listed_value_is_the_models_too(monkeypatch, schema, wish, limits):
    script(monkeypatch, {f'{{"a": {wish}}}': 60})
    message = refusal(held_to(closed(a=schema)))
    assert "'a'" in message and limits in message


def test_the_error_has_the_path_through_references_and_choices(monkeypatch):
    drugs = {"type": "array", "items": {"anyOf": [{"$ref": "#/$defs/drug"}, TEXT]}}
    schema = closed(drugs=drugs) | {"$defs": {"drug": closed(mg={"allOf": [DOSE]})}}
    script(monkeypatch, {r'{"drugs": ["a\", [", {"mg": 5}, {"\u006dg": 650}]}': 60})
    assert refusal(held_to(schema)) == (
        "what the model wrote for 'drugs[2].mg' breaks the schema: it must be an integer from 1 to 500"
    )


def test_a_number_in_quotes_keeps_its_sign(monkeypatch):
    script(monkeypatch, {'"-62"': 60, "-62": 40, "62": 20})
    assert "of at least 0" in refusal(held_to(NUMBER | {"minimum": 0}))


def calling(dialect, **tools):
    shapes = {name: Shape(schema, True) for name, schema in tools.items()}
    markup = Markup(openers=dialect.openers, style=dialect.style, calls_anywhere=True)
    return Options(grammar=Constraint(None, shapes, True, [], dialect, markup).pack())


@pytest.mark.parametrize("wish", ["650", "1,250"])
@pytest.mark.parametrize("dialect", [TAGGED, LISTED, FENCED, BARE])
def test_a_calls_arguments_are_values_too(monkeypatch, dialect, wish):
    calls = dialect.write([("note", '{"mg": 650}'), ("give", f'{{"mg": {wish}}}')], str)
    script(monkeypatch, {f'A 5" [pill. {calls}': 60})
    message = refusal(calling(dialect, note=closed(mg=INTEGER), give=closed(mg=DOSE)))
    assert "'mg' in its call of 'give'" in message and "from 1 to 500" in message


@pytest.mark.parametrize("others", [{}, {"note": closed()}])
@pytest.mark.parametrize(
    ("schema", "first", "second"),
    [
        (DOSE, 650, 500),
        ({"enum": ["96"]}, '"14"', '"96"'),
        (INTEGER, '"unknown"', 0),
        (DOSE, '"650"', 500),
        (DOSE, '"-62"', 62),
        ({"type": "boolean"}, "null", "false"),
        ({"type": "boolean"}, '"unknown"', "false"),
        *((NUMBER, f'"{text}"', number) for text, number in [("-3 kg", -3), ("2 million", 2), ("1,5", 15)]),
        (TEXT, "null", '"Bob"'),
        (TEXT, '["x", "y"]', '"x"'),
        ({"enum": ["x"]}, "null", '"x"'),
        ({"enum": ["Australia", "Mali"]}, '"Austria"', '"Austria"'),
        ({"enum": ["Niger"]}, '"Nigeria"', '"Nigeria"'),
        (INTEGERS, "null", []),
        (closed(x=DOSE), "null", '{"x": 1}'),
        ({"enum": [[1, 2]]}, [1, 3], [1, 2]),
        ({"enum": [[1, 2]]}, [1, 2, 3], [1, 2]),
        (TEXT | {"maxLength": 2}, '"abc"', '"ab"'),
        (INTEGERS | {"maxItems": 1}, [1, 2], [1]),
    ],
)
def test_arguments_that_come_before_their_name_are_not_mended_by_a_second_try(
    monkeypatch, schema, first, second, others
):
    start = f'<tool_call>[{{"arguments": {{"a": {first}}}, "name": "give"'
    script(monkeypatch, {start + "}]": 60, f'{start}, "arguments": {{"a": {second}}}}}]': 40})
    expected = "suits no tool" if others else "'a' in its call of 'give'"
    assert expected in refusal(calling(LISTED, give=closed(a=schema), **others))


PIECES = ['",', '"]', '"],', '"}', ' "-', " -", "007", "250", " /", " //", "neutral", "null", "Nora", "nine"]


@functools.cache
def merging():
    """The toy, with tokens such as real vocabularies have in place of its first words."""
    changed = Reference(toy())
    changed.text._spellings |= {token: piece.encode() for token, piece in enumerate(PIECES)}
    return changed


@pytest.mark.parametrize(
    ("schema", "wishes", "expected"),
    [
        ({"maxItems": 1}, ['["a", "b"]}', '["a"]}'], None),
        ({"minItems": 2}, ['["a"]}', '["a", "b"]}'], None),
        ({"maxItems": 1, "items": {"maxLength": 1}}, ['["a"], "b": 1}', '["a"]}'], None),
        ({"minLength": 2}, ['"a"}', '"ab"}'], None),
        ({"minLength": 1}, ['"a", "b": 1}', '"a"}'], None),
        (NUMBER, ['"-62"}', "62}", "-62}"], None),
        (DOSE, ['"-62"}', "62}", "-62}"], None),
        ({"enum": ["negative", "positive"]}, ['"neutral"}', '"positive"}'], None),
        (TEXT, ["null}", '"Bob"}'], None),
        (TEXT, ["Nora}", '"Nora"}'], None),
        ({"type": ["integer", "null"]}, ["nine}", "5}"], None),
        (NUMBER, ["007}", "1}"], None),
        (NUMBER, ["1,250}", "1}"], None),
        (NUMBER, ["9 / 4}", "9}"], None),
        (NUMBER, ["9 // nine", "9}"], None),
    ],
)
def test_a_token_is_judged_by_its_first_refused_character(monkeypatch, schema, wishes, expected):
    def merged(text):
        pieces = re.findall("|".join([*map(re.escape, sorted(PIECES, key=len, reverse=True)), "."]), text)
        return [PIECES.index(each) if each in PIECES else spelled(each)[0] for each in pieces]

    monkeypatch.setattr("tests.model.grammars.spelled", merged)
    script(monkeypatch, {f'{{"a": {wish}': 60 - 15 * at for at, wish in enumerate(wishes)})
    try:
        text = merging().generate(Resolved([50, 60], 0.0, 1.0, 80, [], 1, held_to(closed(a=schema)))).text
    except ValueRefused:
        text = '{"a": null}'
    assert json.loads(text) == {"a": expected}


def _drawn(rng, depth):
    """A schema, and a value of its type that may break its limits."""
    kind = rng.choice(["number", "string", *["list", "object"] * depth])
    if kind == "object":
        fields = {key: _drawn(rng, depth - 1) for key in rng.sample("abc", 2)}
        schema = closed(**{key: schema for key, (schema, _) in fields.items()})
        return schema, {key: value for key, (_, value) in fields.items()}
    if kind == "list":
        item, value = _drawn(rng, depth - 1)
        count = rng.choice([{"minItems": 1}, {"maxItems": 2}])
        return {"type": "array", "items": item} | count, [value] * rng.randrange(4)
    if kind == "string":
        limits = rng.choice([{}, {"minLength": 2}, {"maxLength": 3}, {"pattern": "^[^,]*$"}])
        return TEXT | limits, "".join(rng.choices('a1,"]\\é', k=rng.randrange(5)))
    schema = rng.choice([NUMBER, INTEGER, DOSE, SHARE, NUMBER | {"multipleOf": 0.5}, {"enum": [1, 20]}])
    return schema, rng.choice([1, 1, 1, 20, 2, 0.5, 0.25, -1, 650])


@pytest.mark.parametrize("seed", range(100))
def test_a_reply_is_what_the_model_meant_or_an_error(monkeypatch, seed):
    rng = random.Random(seed)
    schema, value = _drawn(rng, 2)
    text = json.dumps(value, indent=rng.choice([None, 1]), ensure_ascii=rng.random() < 0.5)
    script(monkeypatch, {text: 60})
    if jsonschema.Draft202012Validator(schema).is_valid(value):
        assert generate(held_to(schema), 300).text == text
    else:
        assert "it must be" in refusal(held_to(schema))


@pytest.mark.parametrize("is_tool", [False, True])
def test_the_model_is_shown_the_schema_and_its_limits(is_tool):
    schema = closed(mg={"$ref": "#/$defs/dose"}, by={"enum": ["mouth"]}) | {"$defs": {"dose": DOSE}}
    tools = {"tools": [{"type": "function", "function": {"name": "give", "parameters": schema}}]}
    form = {"response_format": {"type": "json_schema", "json_schema": {"schema": schema}}}
    body = {"messages": [{"role": "user", "content": "Hi"}]} | (tools if is_tool else form)
    text = reference(toy()).text
    shown = text.show(resolve(parse_request(json.dumps(body).encode(), "chat"), text, toy()).prompt)
    assert json.dumps(schema) in shown and '"mg" must be an integer from 1 to 500.' in shown
    assert '"by" must be one of ["mouth"].' in shown and ('{"mg": ..., "by": ...}' in shown) != is_tool
    assert "Never change a number" in shown
