"""An id from a release that answered otherwise gets its stored answer or an error, never another answer."""

import hashlib
import json

import msgspec
import pytest

from shoal.api.request import parse_request
from shoal.front.requests import admission
from shoal.text.body import Defaults
from tests.front.scripted import Rig, chat

TOOLS = [{"type": "function", "function": {"name": "f"}}]
HELLO = {"role": "user", "content": "hi"}
BEGUN = {"role": "assistant", "content": "so", "reasoning_content": "hm"}


def calling(*arguments):
    calls = [{"id": "1", "function": {"name": "f", "arguments": each}} for each in arguments]
    return [{"role": "assistant", "tool_calls": calls}, {"role": "tool", "content": "x"}]


@pytest.mark.parametrize("unread", [{}, {"namespace": "q"}])
def test_calls_hash_as_they_did_under_protocol_2(unread):
    tools = [{"type": "function", "function": {"name": "f"} | unread}]
    body = {"messages": calling(r'{"a":"\u00fc"}', '{"cut', ""), "tools": tools, "reasoning_effort": "none"}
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
        older.setattr(admission, "CONFIRMING_REVISION", 0)
        _, first = await rig.ask(chat(**more), "old")
    await rig.until_answers_kept(1)
    assert await rig.ask(chat(**more), "old", front=1) == (200, first)
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    again_status, again = await rig.ask(chat(**more), "old", front=1)
    assert again_status == status
    assert again == first if status == 200 else again["error"]["code"] == "version_gone"


@pytest.mark.parametrize(
    ("more", "revision"),
    [
        ({"logprobs": True}, 2),
        ({"messages": calling("{}"), "ignore_eos": True}, 8),
        ({"messages": [HELLO, BEGUN | {"reasoning_content": None}], "continue_final_message": True}, 2),
        ({"tools": TOOLS}, 9),
        ({"response_format": {"type": "json_object"}}, 8),
        ({"tools": TOOLS, "tool_choice": "none"}, 8),
        ({"messages": calling("{}")}, 8),
    ],
)
@pytest.mark.parametrize("bound", [2, 3, 4, 5, 6, 7])
async def test_an_id_is_computed_again_unless_a_later_revision_has_changed_it(
    rig: Rig, monkeypatch, more, revision, bound
):
    assert (await rig.ask(chat(**more), "new"))[0] == 200
    ((_, record),) = await rig.store.real.scan("request/")
    assert msgspec.msgpack.decode(record.value)["defaults"]["revision"] == revision
    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: bound)
        await rig.ask(chat(**more), "old")
    await rig.until_answers_kept(2)
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    assert (await rig.ask(chat(**more), "old", front=1))[0] == (200 if revision == 2 else 410)


async def test_another_spelling_of_a_call_is_another_request(rig: Rig):
    assert (await rig.ask(chat(messages=calling('{"a": 1}')), "id"))[0] == 200
    assert (await rig.ask(chat(messages=calling('{"a":1}')), "id"))[0] == 409


async def send(rig: Rig, body, front=0):
    route = "responses" if "input" in body else "chat/completions"
    headers = {"Idempotency-Key": "id"}
    async with rig.session.post(f"{rig.urls[front]}/v1/{route}", json=body, headers=headers) as response:
        return response.status, await response.json()


async def unsign_id_record(rig: Rig, **signed) -> None:
    """As an earlier release would have written it."""
    ((key, record),) = await rig.store.real.scan("request/")
    id_record = msgspec.msgpack.decode(record.value)
    id_record.pop("read_as", None)
    id_record |= signed
    assert await rig.store.real.cas(key, record.edition, msgspec.msgpack.encode(id_record))


RESPONSE, TEXT = {"input": "hi", "max_output_tokens": 6}, {"type": "text"}
# What earlier releases made of a body, the keys that they passed over, and what those get now.
PASSED_OVER = [
    (chat(), {"response_format": TEXT | {"schema": {}}}, 400),
    (chat(), {"messages": [{"role": "user", "content": "hello", "prefix": True}]}, 409),
    (chat(), {"n": 1.0, "frequency_penalty": False, "presence_penalty": False, "top_logprobs": 0.0}, 400),
    (chat(), {"messages": [{"role": "user", "content": "hello", "tool_calls": {}}]}, 400),
    (RESPONSE, {"text": {"verbosity": "low"}}, 409),
    (RESPONSE, {"text": {"format": TEXT, "more": 1}}, 400),
    (RESPONSE, {"text": {"format": TEXT}, "response_format": {"type": "json_object"}}, 400),
    (RESPONSE, {"reasoning": {"max_tokens": 5}}, 409),
    (RESPONSE, {"max_completion_tokens": 3}, 400),
    (RESPONSE | {"max_output_tokens": None, "stop": "e"}, {"max_completion_tokens": 1}, 409),
]


async def test_an_old_response_that_could_call_no_tool_is_replayed_without_its_tools(rig: Rig, monkeypatch):
    monkeypatch.setattr(admission, "CONFIRMING_REVISION", 0)
    first = await send(rig, RESPONSE)
    await rig.until_answers_kept(1)
    await unsign_id_record(rig)
    offered = {"tools": [{"type": "function", "name": "get_tide"}], "tool_choice": "none"}
    assert await send(rig, RESPONSE | offered, front=1) == first


@pytest.mark.parametrize(("heeded", "more", "status"), PASSED_OVER)
async def test_an_old_id_keeps_its_answer_though_its_body_is_now_read_otherwise(
    rig: Rig, monkeypatch, heeded, more, status
):
    monkeypatch.setattr(admission, "CONFIRMING_REVISION", 0)
    first = await send(rig, heeded)
    await rig.until_answers_kept(1)
    assert first[0] == 200 and (await send(rig, heeded | more))[0] == status
    await unsign_id_record(rig)
    assert await send(rig, heeded | more, front=1) == first
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    assert await send(rig, heeded | more, front=1) == first
    assert (await send(rig, heeded | more | {"seed": 5}))[0] == 409


@pytest.mark.parametrize(
    ("more", "status"),
    [
        ({"refusal": "no"}, 409),
        ({"reasoning_content": "hm"}, 409),
        ({"name": "a"}, 409),
        ({"images": [1]}, 400),
    ],
)
async def test_an_id_of_0_2_1_keeps_its_answer_though_more_of_a_message_is_read(rig: Rig, more, status):
    said = {"role": "assistant", "content": "so"}
    first, body = await send(rig, chat(messages=[said, HELLO])), chat(messages=[said | more, HELLO])
    await rig.until_answers_kept(1)
    assert first[0] == 200 and (await send(rig, body))[0] == status
    await unsign_id_record(rig, read_as=3)
    assert await send(rig, body, front=1) == first
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    assert await send(rig, body, front=1) == first


async def test_a_new_id_is_refused_such_a_body_and_stays_free(rig: Rig):
    assert (await send(rig, RESPONSE | {"text": {"verbosity": "terse"}}))[0] == 400
    assert not await rig.store.real.scan("request/")


@pytest.mark.parametrize("more", [{"max_completion_tokens": 6}, {"reasoning_effort": "none"}])
async def test_a_response_that_revision_1_read_otherwise_is_of_revision_2(rig: Rig, more):
    assert (await send(rig, RESPONSE | more))[0] == 200
    ((_, record),) = await rig.store.real.scan("request/")
    assert msgspec.msgpack.decode(record.value)["defaults"]["revision"] == 2
