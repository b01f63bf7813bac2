"""A reply has the calls that the model made, and no others. Words around them are its content."""

import json

import pytest
from msgspec.structs import replace

from shoal.model.text.constraints import Constraint, Shape
from shoal.model.text.dialect import BARE, FENCED, LISTED, NUMBERED, TAGGED, XML
from shoal.model.text.facts import ValueRefused
from shoal.model.text.markup import Markup, Splitter
from shoal.model.text.options import Options
from shoal.model.text.parsing.parameters import parameter_kinds
from shoal.model.text.parsing.rules import Rules
from shoal.model.text.thinking import ThinkingBudget
from tests.model.grammars import generate, script, spelled
from tests.model.test_facts import DOSE, closed, held_to
from tests.promises.toys import reference, toy

DIALECTS = [TAGGED, LISTED, FENCED, BARE, NUMBERED, XML]
ONE, TWO = ("pay", '{"a": 1}'), ("pay", '{"a": 2}')


def offering(dialect, choice="auto", schema=None, thinking="no", tools=None):
    tools = tools or {"pay": closed(a=DOSE)}
    markup = Markup(
        openers=dialect.openers,
        style=dialect.style,
        calls_anywhere=choice == "auto" and not schema,
        thinking=thinking,
        may_draft_calls=thinking != "no",
        parameters={name: parameter_kinds(each, Rules()) for name, each in tools.items()},
    )
    shapes, content = (
        {name: Shape(each, True) for name, each in tools.items()},
        schema and Shape(schema, True),
    )
    return Options(
        grammar=Constraint(content, shapes, True, [], dialect, markup, may_add_words=not schema).pack()
    )


def split(answer):
    """Its content and calls, which are the same whether it is streamed or whole."""

    def parts(pieces):
        splitter, content, calls = Splitter(answer.markup), "", []
        for kind, text in [part for piece in pieces for part in splitter.feed(piece)] + splitter.finish():
            content += text * (kind == "content")
            calls += [(text, "")] * (kind == "call")
            if kind == "arguments":
                calls[-1] = calls[-1][0], calls[-1][1] + text
        return content, calls

    assert parts(answer.pieces) == parts(["".join(answer.pieces)])
    return parts(answer.pieces)


def reply(options, stop=()):
    return split(generate(options, 600, stop).answer)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_an_empty_list_is_no_call(monkeypatch, dialect):
    script(monkeypatch, {f"No.{dialect.openers[0]}[]": 60, "No." + dialect.write([ONE], str): 50})
    assert reply(offering(dialect)) == ("No.", [])


@pytest.mark.parametrize("dialect", [TAGGED, LISTED, XML])
@pytest.mark.parametrize(
    "text",
    [
        "The <tool_call> tag.",
        "<a><tool_call>ping</tool_call></a>",
        "<tool_call></tool_call>",
        "Say <tool_call>",
    ],
)
def test_words_may_name_the_tag(monkeypatch, dialect, text):
    script(monkeypatch, {text: 60})
    assert reply(offering(dialect)) == (text, [])
    script(monkeypatch, {f"{text} So:" + dialect.write([ONE], str): 60})
    assert reply(offering(dialect)) == (f"{text} So:", [ONE])


@pytest.mark.parametrize("choice", ["auto", "required"])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_words_may_stand_between_calls_and_after_them(monkeypatch, dialect, choice):
    script(monkeypatch, {f"{dialect.write([ONE], str)}\nAnd:\n{dialect.write([TWO], str)} Done. Bye": 60})
    assert reply(offering(dialect, choice)) == ("And: Done. Bye", [ONE, TWO])
    assert reply(offering(dialect, choice), [". B"]) == ("And: Done", [ONE, TWO])


def test_only_an_answer_that_earlier_releases_would_misread_is_kept_from_them(monkeypatch):
    for words, stored in ("", True), (" Done.", "among words"):
        script(monkeypatch, {f"So. {TAGGED.write([ONE], str)}{words}": 60})
        assert generate(offering(TAGGED), 200).answer.markup.calls_anywhere == stored


@pytest.mark.parametrize("thought", ["<think>Hm.\n", "<think>I will use <tool_call> tags.\n"])
@pytest.mark.parametrize("request_", [{}, {"choice": "required"}, {"schema": closed(b=DOSE)}])
def test_a_call_may_end_an_open_thought(monkeypatch, thought, request_):
    options, call = offering(TAGGED, thinking="may", **request_), TAGGED.write([ONE], str)
    script(monkeypatch, {thought + call: 60})
    assert reply(options) == ("", [ONE])
    script(monkeypatch, {f"{thought}{call} Or rather not.": 60})
    with pytest.raises(ValueRefused, match="in a thought"):
        reply(options)


@pytest.mark.parametrize("dialect", DIALECTS)
def test_a_model_that_is_done_gets_its_bracket_and_no_further_call(monkeypatch, dialect):
    call, options = dialect.write([ONE], str), offering(dialect, schema=closed(b=DOSE))
    script(monkeypatch, {"You have paid.": 60, call: 50, '{"b": 7}': 30})
    assert reply(options) == ('{"b": 7}', [])
    script(monkeypatch, {call: 50, '{"b": 7}': 30})
    assert reply(options) == ("", [ONE])


def test_a_requests_stop_token_ends_a_reply_with_tools(monkeypatch):
    stop = max(reference(toy()).text.special.values())
    monkeypatch.setattr(
        "tests.model.grammars.spelled", lambda text: spelled(text) + [stop] * text.endswith("5.")
    )
    script(monkeypatch, {"It is 5.": 60, "It is 5. Or 6.": 50})
    assert reply(replace(offering(TAGGED), stop_tokens=(stop,))) == ("It is 5.", [])


@pytest.mark.parametrize("answer", ['{"a": 65}', '```json\n{"a": 65}\n```'])
@pytest.mark.parametrize("stops", [{"stops": ["\nQ:"]}, {"blank_stops": ["\n\n"]}])
def test_a_stop_string_may_follow_the_value(monkeypatch, answer, stops):
    script(monkeypatch, {answer + '\n\nQ: {"a": 650}': 60})
    constraint = replace(Constraint.unpack(held_to(closed(a=DOSE)).grammar), **stops)
    assert json.loads(reply(Options(grammar=constraint.pack()), constraint.stops)[0]) == {"a": 65}


def test_a_thought_that_is_closed_amid_a_character_frees_no_reply_of_its_schema(monkeypatch):
    closing = (spelled("é")[1], *spelled("</think>"))
    script(monkeypatch, {"So" * 30: 60})
    options = offering(TAGGED, schema=closed(b=DOSE), thinking="begun")
    with pytest.raises(ValueRefused, match="amid a character"):
        reply(replace(options, thinking_budget=ThinkingBudget(40, True, closing)))


def test_granite_may_open_its_calls_with_its_other_tag(monkeypatch):
    script(monkeypatch, {LISTED.write([ONE], str).replace("tool_call", "function_call"): 60})
    assert reply(offering(LISTED)) == ("", [ONE])
