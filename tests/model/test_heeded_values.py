"""A request's value is honoured or refused by name. The templates are stand-ins."""

import json

import pytest

from shoal.api.request import parse_request
from shoal.text.fields import RequestError
from shoal.text.request import lowest_revision
from shoal.text.transcript import Transcript
from tests.model.grammars import spelled
from tests.model.test_tools import ALWAYS_THINKS, HELLO, LISTS, TAGS, THINKS, TOOLS, TURNS, prepare, toy  # noqa: F401

(USER,), SYSTEM = HELLO["messages"], {"role": "system", "content": "brief"}
CALL = {"id": "1", "function": {"name": "tide", "arguments": "{}"}}
CALLED = {"role": "assistant", "tool_calls": [CALL]}
RESULT = {"role": "tool", "content": "low"}


@pytest.fixture
def ask(toy):  # noqa: F811
    return lambda template, **body: prepare(toy, template, body, stop_tokens=[0])


def without(role):
    return TURNS.replace("in messages", f"in messages if turn.role != '{role}'")


def writing(call):
    calls = "{% for turn in messages %}{% for c in turn.tool_calls %}{% set f = c.function %}"
    return calls + call + "{% endfor %}{% endfor %}" + TURNS


@pytest.mark.parametrize(
    "template",
    [
        writing("<tool_call><function={{ f.name }}>{% for k, v in f.arguments | items %}{{ v }}{% endfor %}"),
        writing("<tool_call>{{ f.name }}\n```json\n{{ f.arguments }}```</tool_call>"),
        writing('<tool_call>{"name": "{{ f.name }}", "parameters": {{ f.arguments | tojson }}}'),
        writing("[TOOL_CALLS][{{ f | tojson }}]"),
        writing("<|tool_call_begin|>{{ c.id }}{{ f.arguments }}"),
        writing("<|tool_call|>{{ f.name }}({{ f.arguments }})"),
        writing("<｜tool▁calls▁begin｜><invoke name={{ f.name }}>"),
        "{% if tools %}{{ tools | tojson }} Write [name(key=value)].{% endif %}" + TURNS,
        "{% if tools %}{{ tools | tojson }} Write <tool_call>name(key=value).{% endif %}" + TURNS,
    ],
)
def test_a_template_with_another_form_of_calls_serves_only_chats_without_tools(ask, template):
    assert ask(template)[2].prompt
    for body in {"tools": TOOLS}, {"tools": TOOLS, "tool_choice": "none"}, {"messages": [USER, CALLED]}:
        with pytest.raises(RequestError, match="unknown form of calls"):
            ask(template, **body)


@pytest.mark.parametrize(
    "template",
    [
        TURNS,
        TAGS,
        "{{ tools }}" + writing("<tool_call>{{ f | tojson }}"),
        '{{ tools }} <tool_call>\n{"name": …' + TURNS,
    ],
)
def test_a_template_with_the_common_form_or_none_takes_tools(ask, template):
    assert ask(template, tools=TOOLS)[2].markup.openers == ("<tool_call>",)


def test_a_system_message_that_the_template_drops_is_refused(ask):
    only_first = TURNS.replace(
        "{{ turn.content }}", "{{ turn.content if loop.first or turn.role != 'system' }}"
    )
    assert ask(only_first, messages=[SYSTEM, USER])[2].prompt
    with pytest.raises(RequestError, match="only as the first"):
        ask(only_first, messages=[USER, SYSTEM])
    with pytest.raises(RequestError, match="no system message"):
        ask(only_first.replace("loop.first", "false"), messages=[SYSTEM, USER])


@pytest.mark.parametrize(
    ("template", "messages"),
    [
        (without("system"), [USER]),
        ("{{ raise_exception('no') if messages[0].role == 'system' }}" + TURNS, [USER]),
        (
            "{{ messages | selectattr('role', 'eq', 'system') | list | last }}" + without("system"),
            [USER, SYSTEM],
        ),
    ],
)
def test_a_schema_is_shown_where_a_system_message_would_not_be(ask, template, messages):
    form = {"type": "json_schema", "json_schema": {"schema": {"type": "integer", "maximum": 9}}}
    vocabulary, _, resolved = ask(template, messages=messages, response_format=form)
    shown = vocabulary.text.show(resolved.prompt)
    assert all(said in shown for said in ["at most 9", *(message["content"] for message in messages)])


def test_tools_are_shown_where_a_system_message_would_not_be(ask):
    vocabulary, _, resolved = ask(without("system"), tools=TOOLS)
    assert all(tool["function"]["name"] in vocabulary.text.show(resolved.prompt) for tool in TOOLS)


def test_a_system_message_that_a_later_one_would_replace_is_refused(ask):
    only_last = "{{ messages | selectattr('role', 'eq', 'system') | list | last }}" + without("system")
    assert ask(only_last, messages=[USER, SYSTEM])[2].prompt
    with pytest.raises(RequestError, match="only one system message"):
        ask(only_last, messages=[SYSTEM, USER, SYSTEM])
    with pytest.raises(RequestError, match="only as the first"):
        ask(only_last, messages=[USER, SYSTEM], tools=TOOLS)


@pytest.mark.parametrize(
    ("template", "body", "cause"),
    [
        (TAGS.replace("{{ tools | tojson }}", ""), {"tools": TOOLS}, "shows no tools"),
        (LISTS.replace(TURNS, without("tool")), {"messages": [USER, CALLED, RESULT]}, "no results"),
    ],
)
def test_tools_or_results_that_the_template_drops_are_refused(ask, template, body, cause):
    assert ask(template)[2].prompt
    with pytest.raises(RequestError, match=cause) as refusal:
        ask(template, **body)
    assert refusal.value.param == min(body)


def test_a_special_token_stops_the_reply(ask):
    vocabulary, request, resolved = ask(TURNS, stop=["<|user|>", "<|user|>:"])
    transcript = Transcript(vocabulary, resolved)
    for token in [*spelled("low <"), vocabulary.text.special["<|user|>"]]:
        transcript.push(token, b"")
    assert ("".join(transcript.pieces), transcript.finish_reason) == ("low <", "stop")
    assert lowest_revision(request, vocabulary.text) == 4


def switched(**variables):
    return {"chat_template_kwargs": variables}


def said(**fields):
    return {"messages": [USER, {"role": "assistant"} | fields, USER]}


@pytest.mark.parametrize(
    ("template", "body", "cause"),
    [
        (TURNS, {"stop": "\n<|user|>"}, "must stand alone"),
        (THINKS, {"stop": "</think>"}, "only in the content"),
        (TURNS, {"stop": "</tool_call>", "tools": TOOLS}, "only in the content"),
        (TURNS, switched(enable_thinking=True), "'enable_thinking' can't turn this model's thinking on"),
        (TURNS, {"reasoning_effort": "high"}, "thinking on"),
        (ALWAYS_THINKS, switched(enable_thinking=False), "thinking off"),
        (ALWAYS_THINKS, {"reasoning_effort": "none"}, "thinking off"),
        (THINKS, {"reasoning_effort": "off"}, "must be one of"),
        (THINKS, switched(enable_thinking="false"), "true or false"),
        (THINKS, switched(enable_thinking=True, thinking=False), "differ"),
        (THINKS, switched(thinking_budget=0), "has no 'thinking_budget'"),
        (THINKS, switched(turn=1), "has no 'turn'"),
        (TURNS, {"parallel_tool_calls": "false", "tools": TOOLS}, "'parallel_tool_calls' is invalid"),
        (TURNS, said(images=["abcd"]), "'images'"),
        (TURNS, said(partial=True), "'partial'"),
        (TURNS, said(reasoning_details=[{"text": "hm"}]), "'reasoning_details'"),
        (TURNS, said(reasoning="hm", thinking="oh"), "'reasoning' and 'thinking' differ"),
        (TURNS, said(reasoning_content=["hm"]), "reasoning_content"),
        (TURNS, said(role="user", content="", refusal="no"), "'refusal'"),
        (TURNS, said(tool_calls=[{"function": {"name": "f", "parameters": {"a": 1}}}]), "'parameters'"),
    ],
)
def test_a_value_that_would_do_nothing_is_refused_by_name(ask, template, body, cause):
    with pytest.raises(RequestError, match=cause) as refusal:
        ask(template, **body)
    assert refusal.value.param == min(body)


@pytest.mark.parametrize(
    ("template", "body", "thinking", "revision"),
    [
        (TURNS, switched(enable_thinking=False, unknown=None), "no", 0),
        (ALWAYS_THINKS, {"reasoning_effort": "high"}, "begun", 1),
        (THINKS, switched(enable_thinking=False), "no", 1),
        (THINKS, switched(thinking=False), "no", 4),
        (TURNS + "{{ '<think>' if enable_thinking }}", {"reasoning_effort": "high"}, "begun", 4),
        (TURNS + "{{ '<think>' if reasoning_effort == 'low' }}", {"reasoning_effort": "low"}, "begun", 4),
    ],
)
def test_any_name_of_the_switch_sets_the_templates_own(ask, template, body, thinking, revision):
    vocabulary, request, resolved = ask(template, **body)
    assert (resolved.markup.thinking, lowest_revision(request, vocabulary.text)) == (thinking, revision)


@pytest.mark.parametrize("name", ["refusal", "name", "reasoning_content", "reasoning", "thinking"])
@pytest.mark.parametrize("calls", [None, [CALL]])
def test_a_field_of_an_earlier_message_reaches_the_template(ask, name, calls):
    template = TURNS.replace(":", "{{ turn.name }}{{ turn.reasoning_content }}")
    vocabulary, request, resolved = ask(template, **said(tool_calls=calls, **{name: "ebbing"}))
    assert "ebbing" in vocabulary.text.show(resolved.prompt)
    assert lowest_revision(request, vocabulary.text) == (8 if calls else 4)


def test_what_the_sdks_send_back_changes_nothing(ask):
    call = CALL | {
        "type": "function",
        "index": 0,
        "function": CALL["function"] | {"parsed_arguments": {"a": 1}},
    }
    empty = dict.fromkeys(["content", "refusal", "audio", "function_call", "reasoning", "future"])
    echoed = said(tool_calls=[call], annotations=[], parsed={"a": 1}, **empty)
    assert ask(TURNS, **echoed)[1] == ask(TURNS, **said(**CALLED))[1]


def test_a_response_reads_its_items_as_a_chat_does():
    def messages(*items):
        return parse_request(json.dumps({"input": items}).encode(), "response").messages

    answer = {"role": "assistant", "content": "low"}
    thought = {"type": "reasoning", "summary": [{"type": "summary_text", "text": "hm"}]}
    item = answer | {"id": "msg_1", "type": "message", "status": "completed", "phase": "final_answer"}
    assert messages(thought, item) == [answer | {"reasoning_content": "hm"}]
    assert messages(item | CALLED)[0]["tool_calls"][0]["id"] == "1"
    for name, refused in ("images", item), ("encrypted_content", {"type": "reasoning"}):
        with pytest.raises(RequestError, match=name):
            messages(refused | {name: "abcd"}, USER)
