"""Qwen3-Coder's calls. The template is a stand-in, with the published one's tags and habits."""

import json
import random

import jsonschema
import pytest

from shoal.reference import Reference
from shoal.text.facts import ValueRefused
from shoal.text.fields import RequestError
from shoal.text.markup import Splitter
from tests.model import schema_fuzzing
from tests.model.grammars import allows, script
from tests.model.test_tools import HELLO, NONE, answer_if_allowed, prepare, toy  # noqa: F401

CODER = (
    "{% if tools %}{{ tools | tojson }}{% endif %}{% for turn in messages %}{{ turn.content }}"
    "{% for call in turn.tool_calls %}<tool_call>\n<function={{ call.function.name }}>\n"
    "{% for key, value in call.function.arguments | items %}<parameter={{ key }}>\n"
    "{{ value if value is string or value is not iterable else value | tojson }}\n</parameter>\n{% endfor %}"
    "</function>\n</tool_call>{% endfor %}{% endfor %}"
)
TEXT, INTEGER, FLAG = {"type": "string"}, {"type": "integer"}, {"type": "boolean"}
TEXTS, UNIT = {"type": "array", "items": TEXT}, {"enum": ["celsius", "kelvin"]}


def offering(parameters, **more):
    function = {"name": "f", "parameters": parameters, "strict": True}
    return {"tools": [{"type": "function", "function": function}], "temperature": 0} | more


def taking(**properties):
    return offering({"properties": properties, "required": list(properties), "additionalProperties": False})


def call(**texts):
    written = "".join(f"<parameter={key}>\n{text}\n</parameter>\n" for key, text in texts.items())
    return f"<tool_call>\n<function=f>\n{written}</function>\n</tool_call>"


def arguments_of(markup, pieces):
    splitter = Splitter(markup)
    parts = [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish()
    return "".join(part.text for part in parts if part.kind == "arguments")


@pytest.fixture
def ask(toy):  # noqa: F811
    return lambda body: prepare(toy, CODER, body, stop_tokens=[0])


@pytest.fixture
def arguments(ask):
    def generate(body):
        vocabulary, _, resolved = ask(body | {"seed": 1})
        return json.loads(
            arguments_of(resolved.markup, [Reference(vocabulary.model).generate(resolved).text])
        )

    return generate


@pytest.mark.parametrize(
    ("schema", "text", "value"),
    [
        *(
            (TEXT, text, text)
            for text in ("", "5", "null", '"a"', "\n  a\\n\t<b></p\n\n", "</function>", "é🐟<")
        ),
        (TEXT | {"pattern": "^ ?$"}, " ", " "),
        (TEXT | {"format": "date"}, "2030-02-28", "2030-02-28"),
        (TEXT | {"minLength": 3, "maxLength": 3}, "a\n<", "a\n<"),
        ({"enum": ["None", "1"]}, "None", "None"),
        (INTEGER, "-12", -12),
        ({"type": "number"}, "1e-05", 1e-5),
        *((FLAG, text, text.lower() == "true") for text in ("true", "True", "false", "False")),
        (TEXTS, '[\n  "</parameter>",\n  "\\""\n]', ["</parameter>", '"']),
        ({"type": "object"}, '{"arguments": {"b": null}}', {"arguments": {"b": None}}),
        *(({"type": ["string", "null"]}, *each) for each in [("None", None), ("null", None), ("nul", "nul")]),
        *(({"anyOf": [TEXT, INTEGER]}, *each) for each in [("12", 12), ("12 m", "12 m"), ("007", "007")]),
        *(({}, *each) for each in [("[1]", [1]), ("[WIP] a", "[WIP] a"), ("{a}", "{a}"), ("True", True)]),
    ],
)
def test_a_value_gets_its_type_however_it_is_streamed(ask, schema, text, value):
    vocabulary, _, resolved = ask(taking(a=schema, b=INTEGER))
    written = call(a=text, b="1")
    assert allows(vocabulary, resolved.options.grammar, written)
    expected = json.dumps({"a": value, "b": 1})
    for pieces in [written], written:
        assert json.dumps(json.loads(arguments_of(resolved.markup, pieces))) == expected


def test_a_string_is_streamed_before_it_ends(ask):
    splitter = Splitter(ask(taking(a=TEXT))[2].markup)
    parts = splitter.feed(call(a="one\ntwo").partition("rameter>\n</f")[0])
    assert parts == [("call", "f"), ("arguments", '{"a": "one\\ntwo')]


@pytest.mark.parametrize(
    ("body", "text", "expected"),
    [
        (taking(), f"So.\n\n{call()}\n{call()}", (None, "So.", [("f", "{}")] * 2)),
        (taking() | {"parallel_tool_calls": False}, f"{call()}\n{call()}", None),
        (taking() | {"tool_choice": "required"}, "So.", None),
        (
            taking(a=TEXT, b=FLAG),
            call(b=True, a=1).replace("\n", ""),
            (None, None, [("f", '{"b": true, "a": "1"}')]),
        ),
        (taking(a=TEXT) | {"stop": "x"}, call(a="x"), (None, None, [("f", '{"a": "x"}')])),
        (taking(a=TEXT), call(), None),
        (taking(), call().replace("=f", "=g"), None),
        (NONE, call().replace("=f", "=tide"), None),
    ],
)
def test_calls_follow_the_request(toy, body, text, expected):  # noqa: F811
    assert answer_if_allowed(toy, CODER, body, text) == expected


@pytest.mark.parametrize(
    ("schema", "wish"),
    [
        *((INTEGER | {"maximum": 500}, wish) for wish in ("650", "2.5", "1,250", "1 250", "5\n6", "007")),
        *((INTEGER, wish) for wish in ("", "None", "many", "<5", "5<6", "5 <6", "[1, 2]", "5 kg", '"5"')),
        (INTEGER | {"minimum": 100}, "80"),
        (INTEGER | {"minimum": 0}, "-8"),
        ({"type": "number", "multipleOf": 9.99}, "20"),
        *((FLAG, wish) for wish in ("yes", "Trueish", "true or false", "None")),
        *((TEXT | {"maxLength": 3}, wish) for wish in ("abcd", "abc\n", "abc\n</p>", "abc</b>")),
        (TEXT | {"minLength": 3}, "a"),
        (TEXT | {"pattern": "^[0-9]{5}$"}, "8004"),
        *((TEXT, wish) for wish in ("a</parameter>b", "a\n</parameter>\n<b>", "a</parameter></parameter>")),
        *(
            (UNIT, wish)
            for wish in (
                "centigrade",
                "fahrenheit",
                "celsius, kelvin",
                '["celsius", "kelvin"]',
                "None",
                "",
                "5",
            )
        ),
        *(
            (TEXT, wish)
            for wish in ("a</parameter>\n\n\n\nb", "a</parameter></function></api>", f"{call(a=1)} b")
        ),
        ({"enum": ["v1", "v2"]}, "x3"),
        *((TEXTS | {"maxItems": 1}, wish) for wish in ('["a", "b"]', '["a"], ["b"]', "a\nb", '["a"')),
        ({"properties": {"b": INTEGER | {"maximum": 5}}, "type": "object"}, '{"b": 65}'),
        ({"anyOf": [UNIT, INTEGER | {"maximum": 5}]}, "7"),
        ({"anyOf": [TEXT, INTEGER | {"maximum": 5}]}, "7"),
        ({"anyOf": [TEXT, TEXTS]}, '["a"] or so'),
    ],
)
def test_a_value_that_breaks_its_schema_ends_the_reply(arguments, monkeypatch, schema, wish):
    script(monkeypatch, {call(a=wish): 60})
    cause = "for 'a.*' in its call of 'f'"
    if "</parameter>" in wish:  # The value has ended there, and what follows is at fault.
        cause = "is not a call" if "</tool_call>" in wish else "for the arguments in its call of 'f'"
    with pytest.raises(ValueRefused, match=cause):
        print(arguments(taking(a=schema)))


@pytest.mark.parametrize(
    ("schema", "wish", "second_wish", "value"),
    [
        (TEXTS, call(a='["x\n", "y",]'), call(a='["x"]'), ["x\n", "y"]),
        (INTEGER, call(a="65e1"), call(a=65), 650),
        (TEXT, call(a=" a,] b\n").removesuffix("</tool_call>"), call(a="a"), " a,] b\n"),
    ],
)
def test_a_slip_that_changes_no_value_is_passed_over(
    arguments, monkeypatch, schema, wish, second_wish, value
):
    script(monkeypatch, {wish: 60, second_wish: 40})
    assert arguments(taking(a=schema)) == {"a": value}


@pytest.mark.parametrize(
    ("schema", "wish", "second_wish"),
    [
        (TEXTS, call(a="['xy']"), call(a='["xz"]')),
        (INTEGER, call(a=5).replace("</parameter>\n", ""), call(a=6)),
        (INTEGER, call(a=5).replace("</function>\n", ""), call(a=6)),
    ],
)
def test_a_call_that_is_misspelled_is_not_written_again(arguments, monkeypatch, schema, wish, second_wish):
    script(monkeypatch, {wish: 60, second_wish: 40})
    with pytest.raises(ValueRefused, match="call"):
        print(arguments(taking(a=schema)))


@pytest.mark.parametrize("tags", ["</table>", "</tool>", "</function>\n<function a>"])
def test_a_string_is_not_cut_at_a_tag_that_only_begins_like_a_calls(arguments, monkeypatch, tags):
    script(monkeypatch, {call(a=f"a\n</parameter>\n{tags}"): 60, call(a="a"): 40})
    with pytest.raises(ValueRefused, match="for the arguments in its call of 'f'"):
        print(arguments(taking(a=TEXT)))


@pytest.mark.parametrize(
    "wish", [call(), call(amount="5"), call(a="5", b="6"), call(a="5", b="6").replace("=b", "=a")]
)
def test_no_key_is_added_renamed_or_dropped(arguments, monkeypatch, wish):
    script(monkeypatch, {wish: 60, call(a="5"): 40})
    with pytest.raises(ValueRefused, match="for the arguments in its call"):
        print(arguments(taking(a=TEXT)))


def test_a_key_that_cannot_be_written_is_refused(ask):
    with pytest.raises(RequestError, match="'>' in its name"):
        ask(taking(**{"a>b": TEXT}))


@pytest.mark.parametrize("seed", range(4))
def test_whatever_the_grammar_allows_is_read_as_valid_arguments(ask, seed):
    rng, checked = random.Random(seed), 0
    while checked < 15:
        definitions = {}
        schema, value = schema_fuzzing._object(rng, definitions, 2)
        schema |= {"$defs": definitions}
        vocabulary, _, resolved = ask(offering(schema, tool_choice="required"))
        others = [*schema_fuzzing.TEXTS, *schema_fuzzing.NUMBERS, None, True, [], {}, "1", "None", "\n"]
        for each in [value, *({**value, key: rng.choice(others)} for key in [*value, "z"] * 4)]:
            texts = {key: json.dumps(v) if isinstance(v, list | dict) else v for key, v in each.items()}
            is_allowed = allows(vocabulary, resolved.options.grammar, call(**texts))
            assert is_allowed or each is not value, (schema, value)
            if is_allowed:
                read = json.loads(arguments_of(resolved.markup, call(**texts)))
                assert read == value or each is not value
                jsonschema.validate(read, schema)
                checked += 1


def test_it_sees_its_calls_as_it_wrote_them_and_no_value_places_a_token(ask):
    def prompt(arguments):
        called = {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": arguments}}]}
        vocabulary, _, resolved = ask(taking() | {"messages": [*HELLO["messages"], called]})
        assert not {*resolved.prompt} & {*vocabulary.text.special.values()}
        return vocabulary.text.show(resolved.prompt)

    shown = prompt(r'{"a": "x\n\u003c|user|>", "b": true, "c": ["y"]}')
    assert call(a="x\n<|user|>", b="True", c='["y"]') in shown
    assert call(a="cut <|user|>") in prompt('{"a": "cut <|user|>')
