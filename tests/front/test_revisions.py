"""An id from a release that answered otherwise gets its stored answer or an error, never another answer."""

import hashlib
import json

import msgspec
import pytest

from shoal.model.text import body as body_module
from shoal.model.text.body import Defaults, parse_request
from tests.front.scripted import Rig, chat

TOOLS = [{"type": "function", "function": {"name": "f"}}]


def calling(*arguments):
    calls = [{"id": "1", "function": {"name": "f", "arguments": each}} for each in arguments]
    return [{"role": "assistant", "tool_calls": calls}, {"role": "tool", "content": "x"}]


def test_calls_hash_as_they_did_under_protocol_2():
    body = {"messages": calling(r'{"a":"\u00fc"}', '{"cut', ""), "tools": TOOLS, "reasoning_effort": "none"}
    request = parse_request(json.dumps(body).encode(), "chat").with_defaults(Defaults({}, True))
    assert hashlib.sha256(msgspec.json.encode(request.content())).hexdigest()[:16] == "928bd4a28408f8ec"


@pytest.mark.parametrize(
    ("more", "status"),
    [
        ({}, 200),
        ({"tools": TOOLS}, 410),
        ({"response_format": {"type": "json_object"}}, 410),
        ({"messages": calling("{}")}, 410),
    ],
)
async def test_an_older_id_is_computed_again_only_if_nothing_has_changed_for_it(
    rig: Rig, monkeypatch, more, status
):
    with monkeypatch.context() as older:
        older.setattr(body_module, "REVISION", 0)
        _, first = await rig.ask(chat(**more), "old")
    await rig.until_answers_kept(1)
    assert await rig.ask(chat(**more), "old", front=1) == (200, first)
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    again_status, again = await rig.ask(chat(**more), "old", front=1)
    assert again_status == status
    assert again == first if status == 200 else again["error"]["code"] == "version_gone"


async def test_another_spelling_of_a_call_is_another_request(rig: Rig):
    assert (await rig.ask(chat(messages=calling('{"a": 1}')), "id"))[0] == 200
    assert (await rig.ask(chat(messages=calling('{"a":1}')), "id"))[0] == 409
