"""Every piece of a reply is returned, or the reply is refused. Valid calls are never refused."""

import json
import re

import pytest
from msgspec.structs import replace

from shoal.text.dialect import BARE, FENCED, INVOKED, KEYED, LISTED, NUMBERED, TAGGED, TYPED, XML
from shoal.text.facts import ValueRefused
from shoal.text.fields import RequestError
from shoal.text.options import Options
from shoal.text.sampler import Sampler
from shoal.text.schema.rules import Rules
from shoal.text.transcript import Transcript
from shoal.text.unions import settled
from tests.model.grammars import spelled
from tests.model.test_tagged_calls import split
from tests.model.test_tools import TURNS, prepare, toy  # noqa: F401

DIALECTS = {
    "tagged": (TAGGED, TAGGED.write([("f", "{}")], str)),
    "listed": (LISTED, "<|tool_call|>"),
    "fenced": (FENCED, FENCED.write([("f", "{}")], str)),
    "bare": (BARE, BARE.openers[0]),
    "numbered": (NUMBERED, NUMBERED.openers[0]),
    "xml": (XML, XML.write([("f", '{"a": 1}')], str)),
    "keyed": (KEYED, "<tool_call><arg_key>"),
    "invoked": (INVOKED, INVOKED.openers[0]),
    "typed": (TYPED, TYPED.openers[0]),
}
WITH_TAGS = ["xml", "keyed", "invoked"]  # That don't say a value's type.
TEXT, INTEGER = {"type": "string"}, {"type": "integer"}
SAVE = {"type": "object", "properties": {"text": TEXT, "n": INTEGER}}
CALLS = [("save", {"text": "a b", "n": 7}), ("clock", {}), ("save", {"n": 8, "text": "c"})]
TAG = re.compile(r"<[^<>]+>")


def tool(name, parameters=None, strict=False):
    return {"type": "function", "function": {"name": name, "parameters": parameters, "strict": strict}}


class Model:
    """It wants to write a text, a byte at a time."""

    def __init__(self, toy, name, tools=None, ending="", **more):  # noqa: F811
        self.dialect, signs = DIALECTS[name]
        body = {"tools": tools or [tool("save", SAVE), tool("clock")], "max_tokens": 9000} | more
        template = f"{{% raw %}}{signs}{{% endraw %}}{{{{ tools | tojson }}}}{TURNS}{ending}"
        wide = replace(toy.manifest.architecture, context=100_000)
        self.vocabulary, _, self.resolved = prepare(toy, template, body, stop_tokens=[0], architecture=wide)

    def calls(self, calls):
        return self.dialect.write([(name, json.dumps(arguments)) for name, arguments in calls], str)

    def reply(self, text):
        """Its thinking, its content and its calls. None if it is refused."""
        options: Options = self.resolved.options
        sampler = Sampler(self.vocabulary, 0, 0, 0.0, 1.0, options.pack())
        tokens, transcript = [*spelled(text), 0], Transcript(self.vocabulary, self.resolved)
        if options.grammar and sampler._follower.allowed_after(tokens[:-1]) is None:
            return None
        try:
            for at, token in enumerate(tokens):
                if options.grammar:
                    sampler._facts.check(tokens[:at], token, token == 0)
                transcript.push(token, b"")
        except ValueRefused:
            return None
        if options.grammar and not sampler._follower.allowed_after(tokens[:-1])[0]:
            return None
        pieces = transcript.pieces
        whole, streamed = (split(self.resolved.markup, each) for each in (["".join(pieces)], pieces))
        assert whole == streamed
        return whole


def slips(text):
    for tag in TAG.finditer(text):
        yield text[: tag.start()] + text[tag.end() :]
        yield text[: tag.end()] + text[tag.start() :]


@pytest.mark.parametrize("name", DIALECTS)
@pytest.mark.parametrize("is_thinking", [False, True])
def test_a_dropped_or_repeated_tag_gives_the_right_calls_or_an_error(toy, name, is_thinking):  # noqa: F811
    model, wrong = Model(toy, name, ending="<think>" * is_thinking), []
    for words, calls in [("So.", CALLS[:1]), ("", CALLS[1:2]), ("So.\n", CALLS)]:
        valid = model.calls(calls)
        assert model.reply(words + valid)[2] == calls
        replies = {text: model.reply(words + text) for text in slips(valid)}
        wrong += [(text, got) for text, got in replies.items() if got and got[2] != calls]
    assert not wrong


@pytest.mark.parametrize("name", DIALECTS)
@pytest.mark.parametrize("is_parallel", [True, False])
def test_a_valid_call_with_words_after_it_is_never_refused(toy, name, is_parallel):  # noqa: F811
    model = Model(toy, name, parallel_tool_calls=is_parallel)
    for words in ["<b>Done.</b>", 'I gave the "arguments".', "So a <", "1 <t", '{"name": "Bob"}', "[1]"]:
        for gap in ("", "\n"):
            assert model.reply(model.calls(CALLS[:1]) + gap + words) == ("", words, CALLS[:1]), words


@pytest.mark.parametrize("name", DIALECTS)
def test_words_may_name_marks_and_show_other_markup(toy, name):  # noqa: F811
    model = Model(toy, name)
    for words in [
        '<invoke name="deploy"><target/></invoke>',
        "Use <arg_key> or <parameter>.",
        "<function=f>",
    ]:
        assert model.reply(words) == ("", words, [])


def test_a_word_that_ends_like_a_tools_name_is_no_call(toy):  # noqa: F811
    tools = [tool("ls"), tool("get_time")]
    keyed = Model(toy, "keyed", tools)
    for model, words in [
        (keyed, "It needs the closing tools </tool_call> tag."),
        (Model(toy, "invoked", tools), '<invoke name="my_ls"><target/></invoke>'),
        (Model(toy, "xml", tools), "<function=my.ls></function>"),
    ]:
        assert model.reply(words) == ("", words, [])
    for head in "ls", "So.ls", "我来查一下ls", "Let me checkget_time":
        assert keyed.reply(f"{head}</tool_call>") is None


def choice(kind, **types):
    properties = {"op": {"const": kind}, **types}
    return {"properties": properties, "required": [*properties], "additionalProperties": False}


@pytest.mark.parametrize("name", WITH_TAGS)
@pytest.mark.parametrize("strict", [False, True])
def test_a_value_has_the_type_of_its_own_choice(toy, name, strict):  # noqa: F811
    choices = [
        choice("rename", to=TEXT),
        choice("resize", to=INTEGER | {"maximum": 5000}),
        choice("tag", to={"type": "array"}, note={"type": "array"}),
        choice("hide", to={"type": ["boolean", "null"]}),
    ]
    model = Model(toy, name, [tool("change", {"anyOf": choices}, strict)])
    for arguments in [
        *({"op": "rename", "to": to} for to in ("2024", "true", "[1]", "None", "a")),
        {"op": "resize", "to": 2024},
        {"op": "tag", "to": [1, "a"], "note": ["a, ]\n"]},
        *({"op": "hide", "to": to} for to in (True, None)),
    ]:
        for ordered in arguments, dict(reversed(arguments.items())):
            calls = [("change", ordered)]
            assert json.dumps(model.reply(model.calls(calls))) == json.dumps(["", "", calls])
    for wrong in {"op": "resize", "to": 5001}, {"op": "resize", "to": "big"}:
        calls = [("change", wrong)]
        assert model.reply(model.calls(calls)) == (None if strict else ("", "", calls))


def test_the_keys_that_are_given_may_show_the_choice(toy):  # noqa: F811
    choices = [{"properties": {"id": kind}, "required": [key]} for kind, key in [(TEXT, "a"), (INTEGER, "b")]]
    model = Model(toy, "keyed", [tool("find", {"oneOf": choices})])
    for arguments in {"id": "12", "a": 1}, {"id": 12, "b": 1}:
        assert model.reply(model.calls([("find", arguments)]))[2] == [("find", arguments)]


@pytest.mark.parametrize("name", WITH_TAGS)
@pytest.mark.parametrize("strict", [False, True])
def test_the_bounds_of_numbers_may_show_the_choice(toy, name, strict):  # noqa: F811
    small, large = INTEGER | {"maximum": 100}, INTEGER | {"exclusiveMinimum": 100}
    choices = [
        choice("a", v=TEXT | {"pattern": "^[0-9]{5}$"}),
        choice("a", v=small),
        choice("b", v=TEXT, size=small),
        choice("b", v=INTEGER, size=large),
    ]
    model = Model(toy, name, [tool("f", {"anyOf": choices}, strict)])
    for arguments in [
        {"op": "a", "v": "90210"},
        {"op": "a", "v": 100},
        {"op": "b", "v": "7", "size": 100},
        {"op": "b", "v": 7, "size": 101},
    ]:
        assert model.reply(model.calls([("f", arguments)]))[2] == [("f", arguments)]


def test_no_number_is_too_long_to_choose_by(toy):  # noqa: F811
    choices = [{"properties": {"op": {"const": n}, "v": kind}} for n, kind in enumerate([TEXT, INTEGER])]
    markup = Model(toy, "keyed", [tool("f", {"anyOf": choices})]).resolved.markup
    written = f'{{"op": {"7" * 5000}, "v": "1"}}'
    arguments = settled(written, markup.choices["f"], KEYED.tags, markup.schemas["f"], Rules())
    assert arguments == f'{{"op": {"7" * 5000}, "v": 1}}'


@pytest.mark.parametrize("strict", [False, True])
@pytest.mark.parametrize("text", ["12e45678", "1e" + "9" * 30, "[1e" + "9" * 30 + "]"])
def test_a_hash_is_no_number_with_a_huge_exponent(toy, strict, text):  # noqa: F811
    choices = [choice("a", v={"type": kind}) for kind in ("string", "number", "array")]
    model = Model(toy, "keyed", [tool("f", {"anyOf": choices}, strict)])
    calls = [("f", {"op": "a", "v": text})]
    assert model.reply(model.calls(calls))[2] == calls


@pytest.mark.parametrize("name", WITH_TAGS)
@pytest.mark.parametrize("strict", [False, True])
def test_a_hash_is_a_string_where_its_one_key_takes_numbers_too(toy, name, strict):  # noqa: F811
    model = Model(toy, name, [tool("f", choice("a", v={"type": ["string", "number"]}), strict)])
    for value in "12e4567", "12e4567890123456789012345", 1e300:
        calls = [("f", {"op": "a", "v": value})]
        assert model.reply(model.calls(calls))[2] == calls


LISTED = ["STRING", "null"], ["str", "None"], "str, optional", "str | None"
PYTHONS = "Optional[str]", "typing.Optional[str]", "Union[str, None]", "typing.Union[str, NoneType]"


@pytest.mark.parametrize("spelled", [*LISTED, *PYTHONS, "str, optional, default='a, int'"])
def test_a_string_stays_one_however_its_types_are_spelled(toy, spelled):  # noqa: F811
    model = Model(toy, "keyed", [tool("find", {"properties": {"zip": {"type": spelled}}})])
    calls = [("find", {"zip": "90210"}), ("find", {"zip": None})]
    assert model.reply(model.calls(calls))[2] == calls


def either_or(rule):
    properties = {f"{form}{n}": TEXT for n in range(12) for form in "ab"}
    return {"properties": properties, "allOf": [{"anyOf": [rule(f"a{n}"), rule(f"b{n}")]} for n in range(12)]}


@pytest.mark.parametrize("name", WITH_TAGS)
def test_a_value_has_its_type_whatever_other_tools_came_with_it(toy, name):  # noqa: F811
    order = tool("order", either_or(lambda key: {"required": [key]}))
    tools = [order, tool("save", SAVE), tool("find", {"properties": {"zip": {"type": "STRING"}}})]
    calls = [("order", {"a0": "1"}), ("save", {"text": "12345"}), ("find", {"zip": "12345"})]
    model = Model(toy, name, tools)
    assert model.reply(model.calls(calls))[2] == calls
    with pytest.raises(RequestError, match="'order' are too intricate"):
        Model(toy, name, [tool("order", either_or(lambda key: {"properties": {key: {"minLength": 1}}}))])


def test_choices_that_multiply_are_refused_before_they_fill_memory(toy):  # noqa: F811
    long = {"properties": {"kind": {"enum": ["a" * 20_000]}}}
    rules = [{"anyOf": [{"properties": {f"k{n}": kind}} for kind in (TEXT, INTEGER)]} for n in range(7)]
    with pytest.raises(RequestError, match="too intricate to give"):
        Model(toy, "keyed", [tool("order", {"allOf": [long, *rules]})])


@pytest.mark.parametrize("more", [{}, {"tools": [], "tool_choice": "none"}])
@pytest.mark.parametrize("gap", ["", "\n\n", " \r\n"])
def test_an_answer_keeps_its_first_indentation_after_thinking(toy, more, gap):  # noqa: F811
    model, code = Model(toy, "tagged", ending="<think>", **more), "    a = 1\n    return a"
    assert model.reply(f"Hm.</think>{gap}{code}") == ("Hm.", code, [])
    assert model.reply(f"Hm.</think>{gap}  ") == ("Hm.", "", [])


def test_a_default_hides_no_type_that_has_its_usual_name(toy):  # noqa: F811
    model = Model(toy, "keyed", [tool("find", {"properties": {"zip": {"type": "string, default='a'"}}})])
    assert model.reply(model.calls(calls := [("find", {"zip": "90210"})]))[2] == calls
