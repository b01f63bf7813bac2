"""Anthropic's bodies mean what chats do, and its stream events add up to its whole messages."""

import json

import anthropic
import msgspec
import pytest
from anthropic.lib.streaming._messages import accumulate_event
from pydantic import TypeAdapter

from shoal.api.adapters import format_of
from shoal.api.completion import Heading
from shoal.api.request import parse_request
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.model.toy_text import CHAT
from shoal.text.fields import RequestError
from shoal.text.grammar import Vocabulary
from shoal.text.request import resolve_batch
from shoal.text.transcript import Transcript
from tests.model.grammars import spelled
from tests.model.test_tools import ALWAYS_THINKS, DEPTH, HELLO, TAGS, THINKS, TURNS

TOOL = {"name": "depth", "description": "Of a sea", "input_schema": DEPTH}
FUNCTION = {"type": "function", "function": {"name": "depth", "description": "Of a sea", "parameters": DEPTH}}
CACHED = {"cache_control": {"type": "ephemeral"}}
EVENT = TypeAdapter(anthropic.types.RawMessageStreamEvent)


def text(words, **more):
    return {"type": "text", "text": words, **more}


def turn(role, content, **more):
    return {"role": role, "content": content, **more}


def use(id):
    return {"type": "tool_use", "id": id, "name": "depth", "input": {"sea": "Rød", "n": 1}}


def call(id):
    return {"id": id, "function": {"name": "depth", "arguments": '{"sea": "Rød", "n": 1}'}}


def result(id, content, **more):
    return {"type": "tool_result", "tool_use_id": id, "content": content, **more}


def parse(body, kind="message"):
    return parse_request(json.dumps(HELLO | {"max_tokens": 500} | body).encode(), kind)


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), layers=1)


def resolved_by(toy, template, request):
    chat = msgspec.structs.replace(CHAT, template=template, variables={"tools": None})
    manifest = msgspec.structs.replace(toy.manifest, chat=chat, stop_tokens=[0])
    vocabulary = Vocabulary(Model(msgspec.json.encode(manifest), toy.files))
    return vocabulary, resolve_batch(request, vocabulary)[0]


@pytest.mark.parametrize(
    ("sent", "meant"),
    [
        (
            {"system": [text("x-anthropic-billing-header: cch=1;"), text("a", **CACHED), text("b")]},
            {"messages": [turn("system", "a\nb"), *HELLO["messages"]]},
        ),
        ({"messages": [turn("user", "a"), turn("user", [text("b")])]}, {"messages": [turn("user", "a\nb")]}),
        (
            {"messages": [turn("user", "a"), turn("assistant", "So")]},
            {"messages": [turn("user", "a"), turn("assistant", "So")], "continue_final_message": True},
        ),
        (
            {
                "messages": [
                    turn("user", "a"),
                    turn("assistant", [{"type": "thinking", "thinking": "hm"}, use("1"), use("2")]),
                    turn("user", [result("1", [text("9")]), result("2", "no", is_error=True), text("Well?")]),
                ]
            },
            {
                "messages": [
                    turn("user", "a"),
                    turn("assistant", "", reasoning_content="hm", tool_calls=[call("1"), call("2")]),
                    turn("tool", "9", tool_call_id="1"),
                    turn("tool", "Error: no", tool_call_id="2"),
                    turn("user", "Well?"),
                ]
            },
        ),
        (
            {"messages": [turn("user", [result("1", [{"type": "tool_reference", "tool_name": "depth"}])])]},
            {"messages": [turn("tool", "You can call the tool depth.", tool_call_id="1")]},
        ),
        (
            {"tools": [TOOL | CACHED, {"type": "web_search_20250305", "name": "web_search"}]},
            {"tools": [FUNCTION]},
        ),
        (
            {"tools": [TOOL], "tool_choice": {"type": "any", "disable_parallel_tool_use": True}},
            {"tools": [FUNCTION], "tool_choice": "required", "parallel_tool_calls": False},
        ),
        (
            {"tools": [TOOL], "tool_choice": {"type": "tool", "name": "depth"}},
            {"tools": [FUNCTION], "tool_choice": {"type": "function", "function": {"name": "depth"}}},
        ),
        (
            {"output_config": {"format": {"type": "json_schema", "schema": DEPTH}}},
            {"response_format": {"type": "json_schema", "json_schema": {"schema": DEPTH}}},
        ),
        (
            {"stop_sequences": ["a"], "top_k": 3, "temperature": 0.5, "metadata": {"user_id": "1"}, **CACHED},
            {"stop": "a", "top_k": 3, "temperature": 0.5},
        ),
        ({"context_management": {"edits": [{"type": "clear_thinking_20251015", "keep": "all"}]}}, {}),
    ],
)
def test_a_body_asks_for_what_its_chat_does(sent, meant):
    request = parse(sent)
    extras = msgspec.structs.replace(request.extras, prefers_thinking=None)
    assert msgspec.structs.replace(request, extras=extras).content() == parse(meant, "chat").content()


@pytest.mark.parametrize(
    ("sent", "param", "words"),
    [
        ({"messages": []}, "messages", "empty"),
        ({"messages": None}, "messages", "required"),
        ({"messages": [turn("user", [{"type": "image", "source": {}}])]}, "messages", "'image'"),
        ({"messages": [turn("user", [result("1", [{"type": "image"}])])]}, "messages", "'image'"),
        ({"messages": [turn("user", [use("1")])]}, "messages", "'tool_use'"),
        ({"messages": [turn("tool", "a")]}, "messages", "role"),
        ({"system": 1}, "system", "invalid"),
        ({"stop_sequences": list("abcde")}, "stop_sequences", "stop_sequences"),
        ({"tools": [FUNCTION["function"]]}, "tools", "input_schema"),
        ({"tools": [FUNCTION]}, "tools", "`name`"),
        ({"tools": [TOOL], "tool_choice": {"type": "tool", "name": "tide"}}, "tool_choice", "not in"),
        ({"n": 2}, "n", "not supported"),
        ({"mcp_servers": [{}]}, "mcp_servers", "not supported"),
        ({"thinking": {"type": "enabled", "budget_tokens": -1}}, "thinking", "invalid"),
        ({"context_management": {"edits": [{"type": "clear_tool_uses"}]}}, "context_management", "edit"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_its_own_name(sent, param, words):
    with pytest.raises(RequestError, match=words) as refusal:
        parse(sent)
    assert refusal.value.param == param


@pytest.mark.parametrize(
    ("template", "wish", "thinking"),
    [
        (THINKS, None, "no"),
        (THINKS, "adaptive", "may"),
        (THINKS, "enabled", "may"),
        (THINKS, "disabled", "no"),
        (TURNS, "enabled", "no"),
        (TURNS, "disabled", "no"),
        (ALWAYS_THINKS, None, "begun"),
    ],
)
def test_a_model_thinks_if_it_can_and_may(toy, template, wish, thinking):
    request = parse({"thinking": wish and {"type": wish}, "output_config": {"effort": "high"}})
    assert resolved_by(toy, template, request)[1].markup.thinking == thinking


def test_a_model_that_always_thinks_refuses_not_to(toy):
    with pytest.raises(RequestError, match="can't turn"):
        resolved_by(toy, ALWAYS_THINKS, parse({"thinking": {"type": "disabled"}}))


def called(arguments):
    return f'<tool_call>\n{{"name": "depth", "arguments": {arguments}}}\n</tool_call>'


def reply_to(toy, template, body, written):
    request = parse(body)
    transcript = Transcript(*resolved_by(toy, template, request))
    for token in [*spelled(written), 0]:
        if not transcript.finish_reason:
            transcript.push(token, b"")
    heading = Heading(request=request, request_id="r", created=0, model_name="m", version="v", seed=0)
    return heading, transcript.answer(b"", 2)


@pytest.mark.parametrize(
    ("template", "body", "written", "kinds", "stop"),
    [
        (TURNS, {}, "So it is", ["text"], ("end_turn", None)),
        (TURNS, {}, "", ["text"], ("end_turn", None)),
        (TURNS, {"max_tokens": 3}, "So it is", ["text"], ("max_tokens", None)),
        (TURNS, {"stop_sequences": ["is", "it"]}, "So it is", ["text"], ("stop_sequence", "it")),
        (ALWAYS_THINKS, {}, "Hm</think>So", ["thinking", "text"], ("end_turn", None)),
        (
            TAGS,
            {"tools": [TOOL]},
            "Wait" + called('{"sea": "a"}') + called('{"sea": "b"}'),
            ["text", "tool_use", "tool_use"],
            ("tool_use", None),
        ),
    ],
)
def test_a_streams_events_add_up_to_the_whole_message(toy, template, body, written, kinds, stop):
    heading, answer = reply_to(toy, template, body, written)
    whole = anthropic.types.Message.model_validate_json(
        msgspec.json.encode(format_of(heading).whole([answer]))
    )
    assert ([block.type for block in whole.content], (whole.stop_reason, whole.stop_sequence)) == (
        kinds,
        stop,
    )
    assert (whole.usage.input_tokens + 2, whole.usage.cache_read_input_tokens) == (answer.prompt_tokens, 2)

    form, streamed, buffers = format_of(heading), None, {}
    events = [*form.opening(), *form.begin(0, answer.markup)]
    events += [event for piece in answer.pieces for event in form.piece(0, piece, None)]
    for event in [*events, *form.end(0, answer), *form.closing([answer])]:
        streamed = accumulate_event(
            event=EVENT.validate_python(event), current_snapshot=streamed, json_bufs=buffers
        )
    assert streamed.to_dict(exclude_none=True) == {
        k: v for k, v in whole.to_dict(exclude_none=True).items() if k != "shoal"
    }


def test_a_call_keeps_its_digits_and_a_cut_one_has_no_input(toy):
    arguments = '{"sea": "a", "m": 0.12345678901234567890123}'
    heading, answer = reply_to(toy, TAGS, {"tools": [TOOL]}, called(arguments))
    assert arguments.replace(" ", "").encode() in msgspec.json.encode(format_of(heading).whole([answer]))
    heading, answer = reply_to(toy, TAGS, {"tools": [TOOL], "max_tokens": 52}, called(arguments))
    whole = format_of(heading).whole([answer])
    assert (whole["content"][0]["input"], whole["stop_reason"]) == ({}, "max_tokens")
