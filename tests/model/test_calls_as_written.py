"""A tool that is not strict gets its call as the model wrote it. No tool's is refused for a stray key."""

import json

import pytest
from msgspec.structs import replace

from shoal.text.constraints import Constraint
from shoal.text.dialect import LISTED, TAGGED, XML
from shoal.text.facts import ValueRefused
from shoal.text.markup import Markup
from shoal.text.options import Options
from shoal.text.shapes import Shape
from shoal.text.transcript import ChoiceAnswer
from tests.model.grammars import allows, script
from tests.model.test_facts import DOSE, TEXT, closed
from tests.model.test_parameters import CODER, arguments_of, call, offering
from tests.model.test_tools import prepare, toy  # noqa: F401
from tests.model.test_words_and_calls import DIALECTS, reply, split
from tests.model.test_words_and_calls import offering as offering_strictly

TOOLS = {
    "pay": closed(a=DOSE),
    "note": closed(label=TEXT),
    "ping": closed(),
    "set": {"additionalProperties": TEXT},
}
MISTAKES = ['{"a": 650}', '{"a": "5"}', '{"a": null, "b": [{}]}', "{}", '{"a": 1, "a": 2}', '{"a": 1e999}']


def tools(dialect, *strict, **more):
    constraint = Constraint.unpack(offering_strictly(dialect, tools=TOOLS, **more).grammar)
    shapes = {name: Shape(schema, name in strict) for name, schema in TOOLS.items()}
    return Options(grammar=replace(constraint, tools=shapes).pack())


@pytest.mark.parametrize("arguments", MISTAKES)
@pytest.mark.parametrize("dialect", [each for each in DIALECTS if each is not XML])
def test_only_a_strict_tool_refuses_a_mistake(monkeypatch, dialect, arguments):
    script(monkeypatch, {dialect.write([("pay", arguments)], str): 60})
    assert reply(tools(dialect, "note")) == ("", [("pay", arguments)])
    with pytest.raises(ValueRefused, match="its call of 'pay'"):
        reply(tools(dialect, "pay"))


@pytest.mark.parametrize("written", [("pay", '{"a": 1,250}'), ("pay", "[1]"), ("steal", "{}")])
def test_a_call_still_needs_a_known_name_and_a_json_object(monkeypatch, written):
    script(monkeypatch, {TAGGED.write([written], str): 60, TAGGED.write([("pay", '{"a": 1}')], str): 50})
    with pytest.raises(ValueRefused):
        reply(tools(TAGGED))


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        ({"a": "650", "b": "007"}, {"a": 650, "b": "007"}),
        ({"a": "2.5", "b": "5"}, {"a": 2.5, "b": "5"}),
        ({"a": "2 million", "c": "[1]"}, {"a": "2 million", "c": [1]}),
        ({"a": "None"}, {"a": None}),
        ({}, {}),
        ({"a": "False ", "b": " 5 "}, {"a": False, "b": " 5 "}),
        ({"a": " 5\n"}, {"a": 5}),
        ({"a": "  [\n    1\n  ]"}, {"a": [1]}),
        ({"a": '\n{"b": 1} '}, {"a": {"b": 1}}),
        ({"a": " 5 mg "}, {"a": " 5 mg "}),
        ({"a": " "}, {"a": " "}),
    ],
)
def test_any_text_between_tags_is_a_value(toy, texts, expected):  # noqa: F811
    body = offering(closed(a=DOSE, b=TEXT))
    body["tools"][0]["function"]["strict"] = False
    vocabulary, _, resolved = prepare(toy, CODER, body, stop_tokens=[0])
    assert allows(vocabulary, resolved.options.grammar, call(**texts))
    assert json.loads(arguments_of(resolved.markup, call(**texts))) == expected


@pytest.mark.parametrize("strict", [(), tuple(TOOLS)])
@pytest.mark.parametrize(
    "members",
    [
        '"name": "pay", "arguments": {"a": 5}, "label": "pay_args"',
        '"type": "function", "id": 1, "name": "pay", "note": "\\"}, {", "arguments": {"a": 5}',
        '"x": [ ], "arguments": {"a": 5}, "name": "pay", "arguments_board": {}, "y": {,}',
        '"arguments": {"a": 5}, "x": null, "name": "pay", "y": -1.5e3',
        '"arguments": {}, "name": "pay", "arguments": {"a": 5}, "label": "pay"',
        '"arguments": {"a": 5}, "name": "pay", "arguments": {"a":5}',
        '"name": "pay", "arguments": {"a": 5}, "arguments": { }',
        '"name": "pay", "arguments": {"a": 5},',
        '"arguments": {"a": 5}, "name": "pay", "x": 1 ,\n',
        '"arguments": {"a": 5}, "arguments": {"a": 5}, "name": "pay"',
        '"arguments": {}, "arguments": {"a": 5}, "x": 1, "arguments": {}, "name": "pay"',
    ],
)
def test_a_call_that_leaves_no_doubt_is_not_refused_for_what_stands_around_it(monkeypatch, members, strict):
    calls = f'<tool_call>[{{{members}}}, {{"arguments": {{}}, "name": "ping"}}, {{{members}}}]'
    expected = [("pay", '{"a": 5}'), ("ping", "{}"), ("pay", '{"a": 5}')]
    script(monkeypatch, {calls + " Done.": 60})
    assert reply(tools(LISTED, *strict)) == ("Done.", expected)
    script(monkeypatch, {"<think>Hm." + calls: 60})
    assert reply(tools(LISTED, *strict, thinking="may")) == ("", expected)


@pytest.mark.parametrize("thought", ["", "<think>Hm."])
@pytest.mark.parametrize("strict", [(), tuple(TOOLS)])
@pytest.mark.parametrize(
    "members",
    [
        '"arguments": {"a": 5}, "name": "pay", "arguments": {"a": 6}',
        '"name": "pay", "arguments": {"a": 5}, "arguments": {"a": 6}',
        '"name": "note", "arguments": {"label": "a b"}, "arguments": {"label": "ab"}',
        '"name": "pay", "arguments": {}, "a": 5',
        '"label": "b", "name": "note", "arguments": {"label": "a"}',
        '"name": "set", "arguments": {}, "colour": "red"',
        '"name": "ping", "arguments": {}, "parameters": {"a": 5}',
        '"name": "ping", "arguments": {}, "args": [5]',
        '"name": "pay", "arguments": {"a": 5}, "parameters": "{\\"a\\": 6}"',
        '"name": "note", "arguments": {"label": "a"}, "Label": "b"',
        '"name": "ping", "arguments": {}, "name": "pay"',
        '"name": "ping", "arguments": {}, "n\\u0061me": "pay"',
        '"arguments": {"a": 5}, "label": "pay"',
        '"arguments": {"a": 5}, "arguments": {"a": 6}, "name": "pay"',
        '"name": "pay", "arguments": {"a": 5},,',
        '"arguments": {"a": 5},',
        '"name": "pay",',
    ],
)
def test_nothing_is_left_out_that_may_be_part_of_the_call(monkeypatch, members, strict, thought):
    script(monkeypatch, {f"{thought}<tool_call>[{{{members}}}]": 60})
    with pytest.raises(ValueRefused):
        reply(tools(LISTED, *strict, thinking="may"))


@pytest.mark.parametrize("is_parallel", [True, False])
def test_a_list_of_calls_may_end_with_a_comma(monkeypatch, is_parallel):
    options = Options(
        grammar=replace(Constraint.unpack(tools(LISTED).grammar), is_parallel=is_parallel).pack()
    )
    script(monkeypatch, {'<tool_call>[{"name": "pay", "arguments": {"a": 5}} ,\n] Done.': 60})
    assert reply(options) == ("Done.", [("pay", '{"a": 5}')])


@pytest.mark.parametrize("is_strict", [False, True])
def test_only_a_strict_tool_refuses_a_key_twice_between_tags(toy, is_strict):  # noqa: F811
    body, twice = offering(closed(a=TEXT)), call(a="1", b="2").replace("=b>", "=a>")
    body["tools"][0]["function"]["strict"] = is_strict
    vocabulary, _, resolved = prepare(toy, CODER, body, stop_tokens=[0])
    assert allows(vocabulary, resolved.options.grammar, twice) != is_strict
    assert arguments_of(resolved.markup, twice) == '{"a": "1", "a": "2"}'


def with_stray_key(monkeypatch, schema):
    constraint = Constraint.unpack(tools(LISTED).grammar)
    script(monkeypatch, {'<tool_call>[{"name": "set", "arguments": {}, "colour": "red"}]': 60})
    return reply(Options(grammar=replace(constraint, tools={"set": Shape(schema, False)}).pack()))


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object"},
        {"properties": {}, "additionalProperties": {}},
        {"properties": {}, "propertyNames": {"maxLength": 9}},
        {"properties": {}, "$ref": "#/$defs/map", "$defs": {"map": TOOLS["set"]}},
        {"allOf": [{"properties": {"a": DOSE}}, TOOLS["set"]]},
        {"anyOf": [TOOLS["pay"], TOOLS["set"]]},
        {"anyOf": [TOOLS["pay"], {"type": "object"}]},
        {"properties": {"a": DOSE}, "required": ["colour"]},
    ],
)
def test_no_spelling_of_a_schema_lets_an_argument_be_left_out(monkeypatch, schema):
    with pytest.raises(ValueRefused, match="outside the call's arguments"):
        with_stray_key(monkeypatch, schema)


@pytest.mark.parametrize(
    "schema",
    [
        {"type": "object", "properties": {}},
        {"properties": {"tags": TOOLS["set"]}},
        {"$ref": "#/$defs/pay", "$defs": {"pay": TOOLS["pay"]}},
    ],
)
def test_a_tool_that_lists_its_keys_takes_no_map(monkeypatch, schema):
    assert with_stray_key(monkeypatch, schema) == ("", [("set", "{}")])


@pytest.mark.parametrize(
    ("revision", "text", "calls"),
    [
        (8, '{"arguments": {"a": 5}, "name": "pay"}]', [("pay", '{"a": 5}')]),
        (8, '{"arguments": {"a": 5}, "name": "pay"', []),
        (8, '{"name": "pay", "arguments":', []),
        (8, '{"name": "pay", "arguments": {}', [("pay", "{}")]),
        (0, '{"arguments": {"a": 5}, "name": "pay", "arguments": {"a": 6}}]', [("pay", '{"a": 6}')]),
        (0, '{so} {"name": "pay", "arguments": {}}]', [("pay", "{}")]),
    ],
)
def test_a_stored_answer_is_split_as_its_release_did(revision, text, calls):
    markup = Markup(openers=LISTED.openers, calls_anywhere=True)
    answer = ChoiceAnswer(["<tool_call>[", *text], "length", b"", 1, 0, markup, revision=revision)
    assert split(answer) == ("", calls)
