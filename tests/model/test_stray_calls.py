"""Where no tool may be called, a reply is the model's own text, or ends with an error."""

import re

import pytest
import regex

from shoal.text.constraints import Constraint
from shoal.text.dialect import LISTED, TAGGED
from shoal.text.facts import ValueRefused
from shoal.text.markup import NO_MARKUP, Markup
from shoal.text.options import Options
from tests.model.grammars import generate, script

NO_CALLS = Options(grammar=Constraint(None, {}, False, [], LISTED, NO_MARKUP).pack(), uncalled=("get_tide",))
CALL = '[{"name": "get_tide", "arguments": {}}]'


@pytest.mark.parametrize(
    "call",
    [
        *(f"{tag}{CALL}" for tag in ("<tool_call>", "", " ", "tool_call>", "[tool_call]", "<function>")),
        *(f"{words}{CALL}" for words in ("<a><tool_calls>\n", "So. <tool_call>", "So. <|tool_call|>")),
        *("<tool_call >get_tide ", "<function=get_tide>", "<get_tide/>"),
        '<tool_call>[{"arguments": {"a": "' + "b" * 50,
        '<tool_call>{"type": "function", "arguments": {}}',
        *('<tool_call>{"note": "%s", "name": "get_tide"}' % ("so " * count) for count in (20, 200)),
    ],
    ids=lambda call: call[:30],
)
def test_a_call_that_may_not_be_made_is_an_error_and_is_not_replaced(monkeypatch, call):
    script(monkeypatch, {call: 60, "Low.": 59})
    with pytest.raises(ValueRefused, match="may call no tool"):
        generate(NO_CALLS, 700)


@pytest.mark.parametrize(
    "text",
    [
        "<stats><tool_calls>3</tool_calls></stats>",
        "<stats><tool_call_count>3</tool_call_count></stats>",
        "<log><tool_call>ping</tool_call></log>",
        "<tool_call>ping</tool_call>",
        "<log><tool_call_name>get_tide</tool_call_name></log>",
        "<log><toolCallNote>get_tide took 3 s</toolCallNote></log>",
        '<tool name="saw"/>',
        "<function_list>sum</function_list>",
        'Write <tool_call>{"name": "f"}',
        "<tool_call>get_tides</tool_call>",
    ],
)
def test_markup_that_names_no_known_tool_stays(monkeypatch, text):
    script(monkeypatch, {text: 60, "Low.": 59})
    assert generate(NO_CALLS).text == text


@pytest.mark.parametrize("text", [f"So. {CALL}", f"I will look.\n```json\n{CALL}\n```"])
def test_the_json_of_a_call_is_content_after_other_text(monkeypatch, text):
    script(monkeypatch, {text: 60})
    assert generate(NO_CALLS).text == text


def test_a_thought_may_draft_a_call_that_the_answer_may_not_make(monkeypatch):
    grammar = Constraint(None, {}, False, [], TAGGED, Markup(thinking="begun")).pack()
    text = f"<tool_call>{CALL}</think>So. Low."
    script(monkeypatch, {text: 60})
    assert generate(Options(grammar=grammar, uncalled=("get_tide",)), 200).text == text


def test_nothing_is_compiled_for_the_names_of_a_requests_tools(monkeypatch):
    script(monkeypatch, {"<a>Low.": 60})
    generate(NO_CALLS)
    with monkeypatch.context() as patch:
        for module in re, regex:
            patch.delattr(module, "compile")
        names = tuple(f"tool_{number}" for number in range(600))
        assert generate(Options(grammar=NO_CALLS.grammar, uncalled=names)).text == "<a>Low."
