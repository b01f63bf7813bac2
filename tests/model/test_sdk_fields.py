"""Every field of the SDKs' requests is honoured, refused by name, or listed here as harmless.

The walk begins at a body that has each kind of part which Shoal takes. So a new field of an SDK fails it.
"""

import copy
import json
import types
import typing
from collections import abc

import pytest
from anthropic.types import message_create_params
from anthropic.types.beta import message_create_params as beta_params
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_params
from openai.types.responses import response_create_params
from typing_extensions import get_type_hints, is_typeddict

from shoal.api.legacy import parse_as_before
from shoal.api.request import parse_request
from shoal.text.body import REPLY_REVISION, Defaults
from shoal.text.fields import RequestError

SCHEMA = {"type": "object"}
TEXT, INPUT = {"type": "text", "text": "a"}, {"type": "input_text", "text": "a"}
USER, FUNCTION = {"role": "user", "content": "a"}, {"name": "f", "parameters": SCHEMA}
USE = {"type": "tool_use", "id": "1", "name": "f", "input": {}}
RESULT = {"type": "tool_result", "tool_use_id": "1"}
MESSAGE = {
    "system": [TEXT],
    "messages": [
        {"role": "user", "content": [TEXT]},
        {"role": "system", "content": [TEXT], "output_config": {}},
        {"role": "assistant", "content": [{"type": "thinking", "thinking": "a"}, TEXT, USE]},
        {
            "role": "user",
            "content": [RESULT | {"content": [TEXT, {"type": "tool_reference", "tool_name": "f"}]}],
        },
    ],
    "tools": [{"type": "custom", "name": name, "input_schema": SCHEMA} for name in "fg"],
    "tool_choice": {"type": "auto"},
    "thinking": {"type": "enabled"},
    "output_config": {"format": {"type": "json_schema", "schema": SCHEMA}},
    "context_management": {"edits": [{"type": "clear_thinking_20251015"}]},
}
CALL = {"type": "function", "id": "1", "function": {"name": "f", "arguments": "{}"}}
CHAT = {
    "messages": [
        *({"role": role, "content": [TEXT]} for role in ("system", "developer", "user")),
        {"role": "assistant", "content": [TEXT], "tool_calls": [CALL]},
        {"role": "tool", "content": [TEXT]},
    ],
    "tools": [{"type": "function", "function": FUNCTION}],
    "response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}},
    "stream_options": {},
    "prompt_cache_options": {},
}
NAMED = {"prompt_cache_options": {}, "tool_choice": {"type": "function", "function": {"name": "f"}}}
RESPONSE = {
    "input": [
        {"type": "message", "role": "user", "content": [INPUT]},
        {"type": "reasoning", "summary": [{"type": "summary_text", "text": "a"}]},
        {"type": "message", "role": "assistant", "content": [{"type": "output_text", "text": "a"}]},
        {"type": "function_call", "call_id": "1", "name": "f", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "1", "output": [INPUT]},
    ],
    "tools": [
        {"type": "function", **FUNCTION},
        {"type": "namespace", "name": "n", "tools": [{"type": "function", **FUNCTION}]},
    ],
    "text": {"format": {"type": "json_schema", "schema": SCHEMA}},
    "reasoning": {},
    "prompt_cache_options": {},
    "stream_options": {},
}
WALKS = [
    ("message", beta_params, MESSAGE),
    ("message", beta_params, MESSAGE | {"thinking": {"type": "adaptive"}, "tool_choice": {"type": "any"}}),
    ("message", message_create_params, MESSAGE),
    ("chat", chat_params, CHAT),
    ("chat", chat_params, {"messages": [USER], "tools": CHAT["tools"]} | NAMED),
    ("response", response_create_params, RESPONSE),
    ("completion", completion_create_params, {"prompt": "a", "stream_options": {}}),
]

# By its key, after that of the part around it, or its type. With a value, it is harmless only at that.
HARMLESS = {
    # For caches, bills and records.
    *("cache_control", "prompt_cache_breakpoint", "prompt_cache_key", "comparison_response_id", "metadata"),
    *("prompt_cache_retention", "safety_identifier", "service_tier", "speed", "store", "user", "prediction"),
    *("diagnostics", "user_profile_id", "workspace_id", "include_obfuscation", "json_schema.name", "id"),
    *("prompt_cache_options.mode", "prompt_cache_options.ttl"),
    # What an earlier reply had beside its text.
    *("citations", "signature", "annotations", "output_text.logprobs", "phase", "caller=direct"),
    *("status=completed", "status=in_progress", "status=incomplete", "function_call.async"),
    *("function_call_output.name", "function_call_output.namespace", "reasoning.encrypted_content"),
    # The model sees every tool, waits for each result, and its calls are always streamed.
    *("defer_loading", "eager_input_streaming", "function.async", "output_schema", "allowed_callers=direct"),
    # Thinking comes back whole, and the template decides whether earlier thinking is shown.
    *("display", "block_binding", "reasoning.summary", "generate_summary", "context", "keep", "include"),
    # A format is always enforced.
    "json_schema.strict",
    # Each asks for what happens anyway.
    *(
        "clear_at=never",
        "verbosity=medium",
        "truncation=disabled",
        "function_call=none",
        "function_call=auto",
    ),
    *(
        "modalities=text",
        "tool_choice=auto",
        "reasoning_effort=none",
        "parallel_tool_calls",
        "response_format=text",
    ),
}


def alternatives(hint):
    is_union = typing.get_origin(hint) in (typing.Union, types.UnionType)
    return [each for inner in typing.get_args(hint) for each in alternatives(inner)] if is_union else [hint]


def is_list(hint):
    origin = typing.get_origin(hint)
    return (origin in (list, abc.Iterable, abc.Sequence)) or "SequenceNotStr" in str(origin)


def samples(hint, depth=0):
    """Values that ask for something."""
    for each in alternatives(hint):
        if typing.get_origin(each) is typing.Literal:
            yield from typing.get_args(each)
        elif is_list(each):
            yield from ([inner] for inner in samples(typing.get_args(each)[0], depth))
        elif is_typeddict(each):
            hints = get_type_hints(each) if depth < 2 else {}
            yield {key: next(samples(inner, depth + 1), None) for key, inner in hints.items()}
        elif each is not type(None):
            yield {str: "x", int: 3, float: 0.5, bool: True}.get(each, {"7": 1})


def fields(hint, value, path=()):
    """Each key that the SDK's type of this value has, at any depth, with its path and its type."""
    for each in alternatives(hint):
        if isinstance(value, list) and is_list(each):
            for at, member in enumerate(value):
                yield from fields(typing.get_args(each)[0], member, (*path, at))
        elif isinstance(value, dict) and is_typeddict(each):
            hints = get_type_hints(each)
            if all(value.get(key) in [*samples(hints[key]), None] for key in {"type", "role"} & set(hints)):
                if "type" in hints and "type" not in value:
                    continue
                for key, inner in hints.items():
                    yield (*path, key), inner
                    yield from fields(inner, value.get(key), (*path, key))


def changed(body, path, value):
    body = part = json.loads(json.dumps(body))
    for step in path[:-1]:
        part = part[step]
    before, part[path[-1]] = part.get(path[-1]), value
    owner = part.get("type") or next((step for step in path[-2::-1] if isinstance(step, str)), "")
    return body, owner, before


def parse(body, kind):
    return parse_request(json.dumps(body).encode(), kind)


def meaning(body, kind):
    request = parse(body, kind)
    content = request.with_defaults(Defaults(revision=REPLY_REVISION)).content()
    return content, request.effort, request.model, request.stream, request.include_usage


def names(owner, key, value):
    word = value[0] if isinstance(value, list) else value
    return {key, f"{owner}.{key}", f"{key}={word.get('type') if isinstance(word, dict) else word}"}


@pytest.mark.parametrize(("kind", "module", "body"), WALKS)
def test_every_field_is_honoured_refused_by_name_or_harmless(kind, module, body):
    (root,) = (each for name, each in vars(module).items() if name.endswith("CreateParamsStreaming"))
    if module is message_create_params:  # Only its beta has these.
        body = {key: value for key, value in copy.deepcopy(body).items() if key != "context_management"}
    usual, passed_over, unnamed, count = meaning(body, kind), set(), set(), 0
    for path, hint in fields(root, body):
        for value in samples(hint) if path[-1] not in ("type", "role") else ():
            other, owner, before = changed(body, path, value)
            count += 1
            is_walked = isinstance(before, dict | list)  # Each of its own fields has its turn.
            try:
                if value != before and not is_walked and meaning(other, kind) == usual:
                    passed_over |= set() if names(owner, path[-1], value) & HARMLESS else {(path, str(value))}
            except RequestError as refusal:
                if before is None and path[-1] not in f"{refusal} {refusal.param}":
                    unnamed.add((path, str(refusal)))
    assert count > 15 and not passed_over and not unnamed


@pytest.mark.parametrize(("kind", "module", "body"), WALKS[:-1])
def test_an_unknown_key_is_refused_in_every_part_of_a_conversation(kind, module, body):
    def parts(value, path):
        if isinstance(value, list):
            for at, member in enumerate(value):
                yield (*path, at)
                for key in ("content", "output", "summary"):
                    yield from parts(member.get(key), (*path, at, key))

    for name in body.keys() & {"messages", "input", "system"}:
        for path in parts(body[name], (name,)):
            other, _, _ = changed(body, (*path, "unheard_of"), "x")
            with pytest.raises(RequestError, match="unheard_of"):
                parse(other, kind)
            assert meaning(changed(body, (*path, "unheard_of"), None)[0], kind) == meaning(body, kind)


def with_result(**more):
    return MESSAGE | {"messages": [*MESSAGE["messages"][:3], {"role": "user", "content": [RESULT | more]}]}


NOTE = {"role": "system", "content": "b"}
SAID = {"role": "assistant", "content": "c"}
ONCE, EFFORT = (
    NOTE | {"clear_at": "next_user_message"},
    {"role": "system", "output_config": {"effort": "low"}},
)
TOOL = {"name": "f", "input_schema": SCHEMA}
OUTPUT = {"type": "function_call_output", "call_id": "1", "output": "a"}
FAILED = {"role": "tool", "content": "a", "status": "error"}
# A body, one that means the same, and one that means what release 0.4.0 took it for.
MEANINGS = [
    ("message", with_result(status="failed"), with_result(is_error=True), with_result()),
    (
        "message",
        {"messages": [USER, ONCE, SAID, USER, ONCE]},
        {"messages": [USER, SAID, USER, NOTE]},
        {"messages": [USER, NOTE, SAID, USER, NOTE]},
    ),
    (
        "message",
        {"messages": [USER, NOTE | EFFORT]},
        {"messages": [USER, NOTE], "output_config": {"effort": "low"}},
        {"messages": [USER, NOTE]},
    ),
    (
        "message",
        {"messages": [USER], "tools": [TOOL | {"allowed_callers": ["code_execution_20250825"]}]},
        {"messages": [USER]},
        {"messages": [USER], "tools": [TOOL]},
    ),
    (
        "chat",
        {"messages": [FAILED]},
        {"messages": [{"role": "tool", "content": "Error: a"}]},
        {"messages": [{"role": "tool", "content": "a"}]},
    ),
    *(
        (
            "response",
            {"input": [OUTPUT | {"status": status}]},
            {"input": [OUTPUT | {"output": "Error: a"}]},
            {"input": [OUTPUT]},
        )
        for status in ("failed", "cancelled")
    ),
]


@pytest.mark.parametrize(("kind", "body", "same", "before"), MEANINGS)
def test_a_key_is_honoured_and_an_earlier_id_is_still_known_by_its_body(kind, body, same, before):
    assert meaning(body, kind) == meaning(same, kind) != meaning(before, kind)
    then = parse_as_before(json.dumps(body).encode(), kind, 9)
    defaults = Defaults(revision=9)
    assert then.with_defaults(defaults).content() == parse(before, kind).with_defaults(defaults).content()


def test_a_block_with_a_role_is_no_turn_for_an_earlier_id():
    def body(**more):
        call = {"type": "tool_use", "id": "a", "name": "f", "input": {}}
        result = {"type": "tool_result", "tool_use_id": "a", "content": "done", **more}
        turns = [USER, {"role": "assistant", "content": [call]}, {"role": "user", "content": [result]}]
        return {"messages": turns, "max_tokens": 5}

    then = parse_as_before(json.dumps(body(role="tool")).encode(), "message", 9)
    assert then.content() == parse(body(), "message").content()


@pytest.mark.parametrize(("kind", "module", "body"), WALKS)
def test_what_is_refused_now_is_read_as_before_for_an_earlier_id(kind, module, body):
    name = next(name for name in ("messages", "input", "prompt") if name in body)
    first = body[name][0]
    has_parts = isinstance(first, dict) and isinstance(first["content"], list)
    other = changed(body, (name, 0, "content", 0, "unheard_of"), "x")[0] if has_parts else body
    then = parse_as_before(json.dumps(other).encode(), kind, 9)
    assert (then.content(), then.echoed) == (parse(body, kind).content(), parse(body, kind).echoed)
