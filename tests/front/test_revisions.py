"""An id from a release that answered otherwise gets its stored answer or an error, never another answer."""

import hashlib
import json

import msgspec
import pytest

from shoal.front import admission
from shoal.model.text.body import Defaults, parse_request
from tests.front.scripted import Rig, chat

TOOLS = [{"type": "function", "function": {"name": "f"}}]
HELLO = {"role": "user", "content": "hi"}
BEGUN = {"role": "assistant", "content": "so", "reasoning_content": "hm"}


def calling(*arguments):
    calls = [{"id": "1", "function": {"name": "f", "arguments": each}} for each in arguments]
    return [{"role": "assistant", "tool_calls": calls}, {"role": "tool", "content": "x"}]


def test_calls_hash_as_they_did_under_protocol_2():
    body = {"messages": calling(r'{"a":"\u00fc"}', '{"cut', ""), "tools": TOOLS, "reasoning_effort": "none"}
    request = parse_request(json.dumps(body).encode(), "chat").with_defaults(Defaults({}, True))
    assert hashlib.sha256(msgspec.json.encode(request.content())).hexdigest()[:16] == "928bd4a28408f8ec"


@pytest.mark.parametrize(
    ("more", "released"),
    [
        ({"tools": TOOLS}, "dea1d537532ee35c"),
        ({"tools": TOOLS, "tool_choice": "none"}, "9b984c148659a271"),
        ({"response_format": {"type": "json_object"}}, "49e4fb293760c5f3"),
        ({"messages": [HELLO, BEGUN], "continue_final_message": True}, "aa251526960043bc"),
        ({"messages": [HELLO, BEGUN | {"prefix": True}]}, "19a94ee643444fb2"),
        ({"messages": [HELLO, BEGUN, HELLO]}, "7d9991fc26e973c2"),
    ],
)
def test_an_id_of_revision_1_has_the_hash_that_release_0_2_0_gave_it(more, released):
    """Otherwise its retry would get 409, in place of its stored answer."""
    request = parse_request(json.dumps({"messages": [HELLO]} | more).encode(), "chat")
    content = msgspec.json.encode(request.with_defaults(Defaults(revision=1)).content())
    assert hashlib.sha256(content).hexdigest()[:16] == released


@pytest.mark.parametrize(
    ("more", "status"),
    [
        ({}, 200),
        ({"tools": []}, 200),
        ({"tools": TOOLS}, 410),
        ({"tools": TOOLS, "tool_choice": "none"}, 410),
        ({"messages": calling("{}")[1:]}, 410),
        ({"messages": [HELLO, BEGUN | {"reasoning_content": None}], "continue_final_message": True}, 410),
        ({"response_format": {"type": "json_object"}}, 410),
        ({"messages": calling("{}")}, 410),
    ],
)
@pytest.mark.parametrize("revision", [0, 1])
async def test_an_older_id_is_computed_again_only_if_nothing_has_changed_for_it(
    rig: Rig, monkeypatch, more, status, revision
):
    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: revision)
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
