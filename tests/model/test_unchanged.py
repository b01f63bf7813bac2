"""Only replies that every revision from 5 on would give count as unchanged."""

import pytest

from shoal.model.text.unchanged import has_same_prompt, is_same_reply
from tests.model.grammars import spelled
from tests.model.test_tools import DEPTH, LISTS, THINKS, TURNS, prepare, toy  # noqa: F401

CALL = '<tool_call>\n{"name": "depth", "arguments": {"sea": "red"}}\n</tool_call>'


def offering(sea=None, **more):
    parameters = DEPTH | {"properties": {"sea": sea}} if sea else DEPTH
    return {"tools": [{"type": "function", "function": {"name": "depth", "parameters": parameters}}], **more}


def held(**more):
    return {"response_format": {"type": "json_schema", "json_schema": {"name": "d", "schema": DEPTH, **more}}}


@pytest.mark.parametrize(
    ("template", "body", "revision", "is_same"),
    [
        (TURNS, offering(), 5, True),
        (TURNS, offering({"type": "string", "enum": ["red", "dead"]}), 5, True),
        (TURNS, held(), 7, True),
        (TURNS, offering(), 4, False),
        (TURNS, offering(logprobs=True), 6, False),
        (TURNS, offering(), 99, False),
        (TURNS, offering(tool_choice="required"), 5, False),
        (TURNS, offering({"type": "integer", "minimum": 1}), 5, False),
        (TURNS, offering({"type": "string", "enum": ["must be an integer"]}), 5, False),
        (TURNS, offering({"type": "string", "description": "<|system|>"}), 5, False),
        (TURNS, held(description="A sea."), 5, False),
        (TURNS, {"response_format": {"type": "json_object"}}, 5, False),
        (LISTS, held(), 5, False),
        (TURNS, held(schema=DEPTH | {"description": "It must be an integer."}), 5, False),
        (TURNS, held(schema=DEPTH | {"description": "It must be a sea."}), 5, True),
    ],
)
def test_which_prompts_are_the_same(toy, template, body, revision, is_same):  # noqa: F811
    vocabulary, request, resolved = prepare(toy, template, body, stop_tokens=[0])
    assert has_same_prompt(request, resolved, vocabulary, revision) == is_same


@pytest.mark.parametrize(
    ("body", "text", "is_same"),
    [
        (offering(), "It is deep.", True),
        (offering(), f"<think>Which?</think>\n\nI will look.{CALL}", True),
        (held(), '<think>Red.</think>\n\n{"sea": "red"}', True),
        (offering(), f"{CALL} Done.", False),
        (offering(), CALL.replace("depth", "tide"), False),
        (offering(), f"<think>{CALL}", False),
        (offering(tool_choice="none"), "<no_tool>", False),
        (held(), '{"sea": 1}', False),
        (held(), '{"sea": "red",}', False),
        (held(), '```json\n{"sea": "red"}\n```', False),
    ],
)
def test_which_replies_are_the_same(toy, body, text, is_same):  # noqa: F811
    vocabulary, _, resolved = prepare(toy, THINKS, body, stop_tokens=[0])
    assert is_same_reply(resolved, vocabulary, [*spelled(text), 0]) == is_same
