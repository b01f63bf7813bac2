"""The calls of GLM, MiniMax and DeepSeek V3.2. The first two templates are stand-ins, with the true tags."""

import json
import random
from importlib import resources
from typing import NamedTuple

import jsonschema
import pytest

from shoal.reference import Reference
from shoal.text.facts import ValueRefused
from shoal.text.fields import RequestError
from shoal.text.markup import Splitter
from tests.model import schema_fuzzing
from tests.model.grammars import allows, script
from tests.model.test_parameters import FLAG, INTEGER, TEXT, TEXTS, UNIT, arguments_of, offering, taking
from tests.model.test_tools import HELLO, NONE, prepare, toy  # noqa: F401


class Form(NamedTuple):
    group: str
    call: str
    member: str
    own_template: str = ""

    def one(self, name="f", /, **values):
        """A value in bytes is written as it is, but not as a string."""
        texts = {
            key: each
            if isinstance(each, str)
            else each.decode()
            if isinstance(each, bytes)
            else json.dumps(each)
            for key, each in values.items()
        }
        members = (
            self.member.format(key=key, text=text, kind=json.dumps(isinstance(values[key], str)))
            for key, text in texts.items()
        )
        return self.call.format(name=name, members="".join(members))

    def __call__(self, **values):
        return self.group.format(self.one(**values))

    @property
    def template(self):
        member = self.member.format(
            key="{{ key }}", text="{{ value if value is string else value | tojson }}", kind=""
        )
        members = "{% for key, value in call.function.arguments | items %}" + member + "{% endfor %}"
        call = self.call.format(name="{{ call.function.name }}", members=members)
        calls = self.group.format("{% for call in turn.tool_calls %}" + call + "{% endfor %}")
        return self.own_template or (
            "{% if tools %}{{ tools | tojson }}{% endif %}{% for turn in messages %}{{ turn.content }}"
            "{% if turn.tool_calls %}"
            + calls
            + "{% endif %}{% endfor %}{{ '<think>' if thinking else '</think>' }}"
        )


FORMS = {
    "glm-4.5": Form(
        "{}",
        "\n<tool_call>{name}\n{members}</tool_call>",
        "<arg_key>{key}</arg_key>\n<arg_value>{text}</arg_value>\n",
    ),
    "glm-5": Form(
        "{}",
        "<tool_call>{name}{members}</tool_call>",
        "<arg_key>{key}</arg_key><arg_value>{text}</arg_value>",
    ),
    "minimax": Form(
        "<minimax:tool_call>\n{}</minimax:tool_call>",
        '<invoke name="{name}">\n{members}</invoke>\n',
        '<parameter name="{key}">{text}</parameter>\n',
    ),
    "deepseek": Form(
        "\n\n<｜DSML｜function_calls>\n{}</｜DSML｜function_calls>",
        '<｜DSML｜invoke name="{name}">\n{members}</｜DSML｜invoke>\n',
        '<｜DSML｜parameter name="{key}" string="{kind}">{text}</｜DSML｜parameter>\n',
        resources.files("shoal.importing").joinpath("deepseek_v32.jinja").read_text(encoding="utf-8"),
    ),
}


@pytest.fixture(params=FORMS)
def form(request):
    return FORMS[request.param]


@pytest.fixture
def ask(toy, form):  # noqa: F811
    return lambda body: prepare(toy, form.template, body, stop_tokens=[0])


@pytest.fixture
def reply(ask, monkeypatch):
    """To a model that wants to write this: its thinking, its content and its calls."""

    def generate(body, wish):
        script(monkeypatch, {wish: 60})
        vocabulary, _, resolved = ask(body | {"seed": 1, "temperature": 0, "max_tokens": 900})
        text = Reference(vocabulary.model).generate(resolved).text
        whole, streamed = (split(resolved.markup, pieces) for pieces in ([text], text))
        assert streamed == whole
        return whole

    return generate


def split(markup, pieces):
    splitter, texts, calls = Splitter(markup), {"reasoning": "", "content": ""}, []
    for kind, text in [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish():
        if kind == "call":
            calls.append([text, ""])
        elif kind == "arguments":
            calls[-1][1] += text
        else:
            texts[kind] += text
    return *texts.values(), [(name, json.loads(arguments)) for name, arguments in calls]


def loosely(body):
    body["tools"][0]["function"]["strict"] = False
    return body


def test_a_value_keeps_its_type_and_its_white_space_however_it_is_streamed(ask, form):
    cases = [
        *(
            (TEXT, text)
            for text in ("", "5", "null", '"a"', "\n  a\\n\t<b></p\n\n", "</invoke></tool_call>", "é🐟<")
        ),
        (TEXT | {"pattern": "^a\\s$"}, "a\n"),
        (TEXT | {"minLength": 3, "maxLength": 3}, "\na\n"),
        (UNIT, "kelvin"),
        (INTEGER, -12),
        (FLAG, True),
        (TEXTS, ["</arg_value></parameter>", '"']),
        *(({"type": ["string", "null"]}, each) for each in (None, "None", "null\n")),
        *(({}, each) for each in ([1], {"a": {}}, "[WIP] a", "True", 1.5)),
    ]
    for schema, value in cases:
        written = form(a=value, b=1)
        for body in taking(a=schema, b=INTEGER), loosely(taking(a=schema, b=INTEGER)):
            vocabulary, _, resolved = ask(body)
            assert allows(vocabulary, resolved.options.grammar, written), value
            for pieces in [written], written:
                read = json.loads(arguments_of(resolved.markup, pieces))
                assert json.dumps(read) == json.dumps({"a": value, "b": 1})


def test_pythons_words_are_no_strings_where_the_schema_wants_none(ask, form):
    written, keys = form(a=b"False", b=b" None\n"), {"a": FLAG, "b": {"type": ["integer", "null"]}}
    for body in taking(**keys), loosely(taking(**keys)):
        vocabulary, _, resolved = ask(body)
        assert allows(vocabulary, resolved.options.grammar, written)
        assert arguments_of(resolved.markup, written) == '{"a": false, "b": null}'


@pytest.mark.parametrize("form", ["deepseek"], indirect=True)
def test_deepseeks_tag_says_whether_a_value_is_a_string(reply, form):
    body = taking(a={"type": ["string", "integer"]}, b=INTEGER)
    assert reply(body, form(a="5", b=5))[2] == [("f", {"a": "5", "b": 5})]
    with pytest.raises(ValueRefused, match="in its call of 'f'"):
        reply(body, form(a=5, b="5"))
    assert reply(loosely(body), form(a=5, b="5"))[2] == [("f", {"a": 5, "b": "5"})]


def test_thoughts_words_and_calls_are_told_apart(reply, form):
    body, thinking = taking(a=TEXT), {"chat_template_kwargs": {"thinking": True}}
    body["tools"].append({"type": "function", "function": {"name": "f_2"}})
    both, calls = form.group.format(form.one(a="x") + form.one("f_2")), [("f", {"a": "x"}), ("f_2", {})]
    assert reply(body, f"So.{both}") == ("", "So.", calls)
    assert reply(body, f"{form(a='x')}\nDone.") == ("", "Done.", calls[:1])
    assert reply(body | thinking, f"Hm.</think>{both}") == ("Hm.", "", calls)
    assert reply(body | thinking, f"Hm.{both}") == ("Hm.", "", calls)
    assert reply(body | thinking, f"{both.strip()}?</think>No.") == (f"{both.strip()}?", "No.", [])
    assert reply(body | {"tool_choice": "required"}, both) == ("", "", calls)
    assert reply(body | {"parallel_tool_calls": False}, both) == ("", "", calls[:1])
    assert reply(body, words := "The <tool_call>  tag, or `<tool_call>`.") == ("", words, [])
    answer = {"response_format": {"type": "json_object"}}
    assert reply(body | answer, both) == ("", "", calls)
    assert reply(body | answer | {"parallel_tool_calls": False}, both) == ("", "", calls[:1])


def test_a_bad_call_ends_the_reply(reply, form):
    closing = form.call.partition("{members}")[2]
    for body, wish in [
        (taking(a=INTEGER | {"maximum": 500}), form(a=650)),
        (taking(a=INTEGER), form(a=b"1 250")),
        (taking(a=TEXT | {"maxLength": 3}), form(a="abc\n")),
        (taking(a=UNIT), form(a="centigrade")),
        (taking(a=TEXT), form()),
        (taking(a=TEXT), form(a="5", b="6")),
        (loosely(taking(a=TEXT)), form(a="x").partition(closing)[0]),
        (taking(), form.group.format(form.one("g"))),
        (taking(), form.group.format(form.one("fg"))),
        (taking(), form.group.format(form.one(" f"))),
        (taking() | {"tool_choice": "required"}, "So."),
        (NONE, form.group.format(form.one("tide", a="x"))),
    ]:
        with pytest.raises(ValueRefused):
            print(wish, reply(body, wish))


def test_a_key_that_cannot_be_written_is_refused(ask):
    with pytest.raises(RequestError, match="in its name"):
        ask(taking(**{'a"<b': TEXT}))


def test_whatever_the_grammar_allows_is_read_as_valid_arguments(ask, form):
    rng, checked = random.Random(form.call), 0
    while checked < 15:
        definitions = {}
        schema, value = schema_fuzzing._object(rng, definitions, 2)
        schema |= {"$defs": definitions}
        if any(sign in key for key in value for sign in '"<'):
            continue
        vocabulary, _, resolved = ask(offering(schema, tool_choice="required"))
        others = [*schema_fuzzing.TEXTS, *schema_fuzzing.NUMBERS, None, True, [], {}, "1", "None", "\n"]
        for each in [value, *({**value, key: rng.choice(others)} for key in [*value, "z"] * 4)]:
            is_allowed = allows(vocabulary, resolved.options.grammar, form(**each))
            assert is_allowed or each is not value, (schema, value)
            if is_allowed:
                read = json.loads(arguments_of(resolved.markup, form(**each)))
                assert read == value or each is not value
                jsonschema.validate(read, schema)
                checked += 1


def test_it_sees_its_calls_as_it_wrote_them_and_no_value_places_a_token(ask, form):
    def prompt(arguments):
        called = {"role": "assistant", "tool_calls": [{"function": {"name": "f", "arguments": arguments}}]}
        vocabulary, _, resolved = ask(
            taking() | {"messages": [*HELLO["messages"], called, *HELLO["messages"]]}
        )
        assert not {*resolved.prompt} & {*vocabulary.text.special.values()}
        return vocabulary.text.show(resolved.prompt)

    shown = prompt(r'{"a": "x\n\u003c|user|>", "b": true, "c": ["y"]}')
    assert form(a="x\n<|user|>", b=True, c=["y"]).strip() in shown
    assert form(a="cut <|user|>").strip() in prompt('{"a": "cut <|user|>')
