"""A parameter is honoured or refused by name, at any depth and on every route."""

import json

import msgspec
import pytest

from shoal.api.request import parse_request
from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.text.fields import RequestError
from shoal.text.grammar import Vocabulary
from shoal.text.request import check_grammar, resolve_batch

SCHEMA = {"type": "object", "properties": {"ok": {"const": True}}}
BODIES = {"chat": {"messages": [{"role": "user", "content": "hi"}]}, "response": {"input": "hi"}}


def parsed(kind, **more):
    return parse_request(json.dumps(BODIES[kind] | more).encode(), kind)


@pytest.mark.parametrize(
    ("kind", "more", "param"),
    [
        ("chat", {"response_format": {"type": "json_object", "schema": SCHEMA}}, "response_format"),
        ("chat", {"response_format": {"type": "json_schema", "json_schema": SCHEMA}}, "response_format"),
        ("chat", {"response_format": {"type": "text", "json_schema": {"schema": SCHEMA}}}, "response_format"),
        ("chat", {"tools": [{"type": "function", "function": {"name": "f"}, "parameters": SCHEMA}]}, "tools"),
        (
            "chat",
            {"tools": [{"type": "function", "function": {"name": "f", "input_schema": SCHEMA}}]},
            "tools",
        ),
        ("response", {"text": {"format": {"type": "json_object", "schema": SCHEMA}}}, "text.format"),
        (
            "response",
            {"text": {"format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}}}},
            "text.format",
        ),
        ("response", {"text": {"type": "json_object"}}, "text"),
        ("response", {"text": {"verbosity": "terse"}}, "text.verbosity"),
        ("response", {"reasoning": {"budget": 5}}, "reasoning"),
        ("response", {"tools": [{"type": "function", "name": "f", "input_schema": SCHEMA}]}, "tools"),
        ("response", {"max_output_tokens": 2, "max_completion_tokens": 3}, "max_completion_tokens"),
        ("response", {"max_output_tokens": 0}, "max_output_tokens"),
        ("response", {"input": []}, "input"),
    ],
    ids=range(14),
)
def test_what_would_go_unheeded_is_refused_by_the_name_that_was_sent(kind, more, param):
    with pytest.raises(RequestError, match=f"'{param}'") as refusal:
        parsed(kind, **more)
    assert refusal.value.param == param


def test_a_chats_names_are_honoured_in_a_response():
    request = parsed("response", max_completion_tokens=2, reasoning_effort="low")
    assert (request.max_tokens, request.effort) == (2, "low")


def test_values_that_ask_for_nothing_may_stand_in_any_place():
    tool = {"type": "function", "function": {"name": "f"}}
    assert (
        parsed("chat", tools=[tool | {"strict": False}]).content() == parsed("chat", tools=[tool]).content()
    )
    assert parsed("response", n=1).content() == parsed("response").content()
    with pytest.raises(RequestError, match="'strict'"):
        parsed("chat", tools=[tool | {"strict": True}])
    with pytest.raises(RequestError, match="'n'"):
        parsed("response", n=2)


def test_other_servers_samplers_may_be_sent_while_they_are_off():
    off = {"min_tokens": 0, "typical_p": 1, "top_a": 0, "repeat_penalty": 1.0, "mirostat": 0}
    assert parsed("chat", **off, cache_prompt=True, keep_alive="5m").content() == parsed("chat").content()
    for name in off.keys() - {"repeat_penalty"}:
        with pytest.raises(RequestError, match=name):
            parsed("chat", **{name: 2})


def test_other_servers_names_and_notes_are_understood():
    sent = parsed("chat", repeat_penalty=1.1, usage={"include": True}, chat_id="a")
    assert sent.content() == parsed("chat", repetition_penalty=1.1).content()
    for wrong in {"repeat_penalty": 0}, {"repeat_penalty": 2, "repetition_penalty": 3}:
        with pytest.raises(RequestError, match="'repeat_penalty'"):
            parsed("chat", **wrong)


@pytest.mark.parametrize(
    ("opening", "closing", "levels"),
    [
        ('"chat_template_kwargs":{"a":', "}", 2),
        ('"tools":[{"type":"function","function":{"name":"f","parameters":{"default":', "}}}]", 5),
    ],
    ids=["variables", "tools"],
)
def test_a_body_may_be_nested_up_to_its_limit(tmp_path, opening, closing, levels):
    def body(depth):
        nested = "[" * (depth - levels) + "]" * (depth - levels)
        return f"{json.dumps(BODIES['chat'])[:-1]},{opening}{nested}{closing}}}".encode()

    request, toy = parse_request(body(999), "chat"), make_toy(tmp_path, layers=1)
    reading_a = msgspec.json.encode(toy.manifest).replace(b"<|assistant|>", b"{{ a | length }}<|assistant|>")
    vocabulary = Vocabulary(Model(reading_a, toy.files))
    msgspec.json.encode(request.content())
    check_grammar(request, *resolve_batch(request, vocabulary), vocabulary)
    for depth in (1000, 100_000):
        with pytest.raises(RequestError, match="nested too deeply"):
            parse_request(body(depth), "chat")
