"""A follow-up that adds a schema begins with the tokens that are cached."""

import json

import pytest

from shoal.api.request import parse_request
from shoal.text.conversation import last_formless_reply
from shoal.text.fields import MAX_DEPTH
from shoal.text.request import lowest_revision
from tests.model.test_tools import LISTS, TAGS, TURNS, prepare
from tests.promises.toys import toy

COUNT = {"type": "object", "properties": {"lamps": {"type": "integer", "minimum": 0}}, "required": ["lamps"]}
SCHEMA = {"response_format": {"type": "json_schema", "json_schema": {"name": "count", "schema": COUNT}}}
TOOLS = {"tools": [{"type": "function", "function": {"name": name, "parameters": COUNT}} for name in "ab"]}
ONLY_SCHEMA = TOOLS | SCHEMA | {"tool_choice": "none"}
REQUIRED = TOOLS | {"tool_choice": "required"}
NAMED = TOOLS | {"tool_choice": {"type": "function", "function": {"name": "b"}}}

ASKED = [{"role": "user", "content": "the whole document"}]
WORDS = [{"role": "assistant", "content": "I read it"}, {"role": "user", "content": "count"}]
JSON = [{"role": "assistant", "content": json.dumps({"lamps": 3})}, {"role": "user", "content": "again"}]


def call(name):
    calls = [{"id": "1", "type": "function", "function": {"name": name, "arguments": '{"lamps": 1}'}}]
    return [
        {"role": "assistant", "tool_calls": calls},
        {"role": "tool", "tool_call_id": "1", "content": "ok"},
    ]


def prompt_of(template, messages, fields):
    body = {"messages": messages, "temperature": 0, "max_tokens": 1} | fields
    vocabulary, request, resolved = prepare(toy(), template, body)
    return vocabulary.text.show(resolved.prompt), lowest_revision(request, vocabulary.text)


def keeps_document(earlier, later):
    return later.startswith(earlier[: earlier.index("document") + len("document")])


@pytest.mark.parametrize("template", [TURNS, LISTS, TAGS])
@pytest.mark.parametrize(
    ("before", "after", "hint", "next_reply"),
    [
        ({}, SCHEMA, "meets this schema", JSON),
        (TOOLS, TOOLS | SCHEMA, "meets this schema", call("a")),
        (TOOLS, ONLY_SCHEMA, "meets this schema", JSON),
    ],
)
def test_the_model_is_told_after_the_last_reply_that_did_without(template, before, after, hint, next_reply):
    first, _ = prompt_of(template, ASKED, before)
    second, revision = prompt_of(template, ASKED + WORDS, after)
    third, _ = prompt_of(template, ASKED + WORDS + next_reply, after)
    assert keeps_document(first, second) and revision == 9
    assert second.index("I read it") < second.index(hint) and second.count(hint) == 1
    assert third.startswith(second[: second.rindex("count")])


@pytest.mark.parametrize(("after", "hint"), [(NAMED, "must call b"), (ONLY_SCHEMA, "meets this schema")])
def test_granite_is_told_after_a_result_too(after, hint):
    later, revision = prompt_of(LISTS, ASKED + call("a"), after)
    assert keeps_document(prompt_of(LISTS, ASKED, TOOLS)[0], later) and revision == 9
    assert later.index("tool:ok") < later.index(hint)


def test_others_are_then_told_of_a_schema_in_the_last_question():
    later, _ = prompt_of(TAGS, ASKED + WORDS + call("a"), ONLY_SCHEMA)
    assert keeps_document(prompt_of(TAGS, ASKED, TOOLS)[0], later) and "meets this schema" in later


@pytest.mark.parametrize("template", [TURNS, LISTS, TAGS])
@pytest.mark.parametrize(("fields", "reply"), [(SCHEMA, JSON), (REQUIRED, call("a"))])
def test_a_form_that_every_turn_has_stays_in_the_system_message(template, fields, reply):
    first, _ = prompt_of(template, ASKED, fields)
    second, revision = prompt_of(template, ASKED + reply, fields)
    assert keeps_document(first, second) and revision == (9 if "tools" in fields else 8)


@pytest.mark.parametrize(("depth", "has_form"), [(MAX_DEPTH, True), (MAX_DEPTH + 1, False)])
def test_how_deep_a_reply_may_be_does_not_depend_on_the_stack(depth, has_form):
    """Or a front, the reference and another Python could each make another prompt of it."""
    reply = [
        {"role": "assistant", "content": "[" * depth + "]" * depth},
        {"role": "user", "content": "again"},
    ]
    extras = parse_request(json.dumps({"messages": ASKED} | SCHEMA).encode(), "chat").extras
    assert (last_formless_reply(ASKED + reply, extras) is None) == has_form
