"""An id knows the body that it was bound to, even once a later release reads that body otherwise."""

import asyncio
import hashlib
import json

import pytest
from msgspec.structs import replace

from shoal.api.canonical import canonical
from shoal.api.request import parse_request
from shoal.front.ids.sealing import Seal, Sealing
from shoal.front.requests import completions
from shoal.text.fields import RequestError
from tests.front.ids.test_binding import hold
from tests.front.scripted import Rig, chat, until


def heed_more(body, kind):
    return replace(parse_request(body, kind), temperature=0.25)


def refuse(body, kind):
    raise RequestError("that is refused now")


async def forget_answers(rig: Rig):
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)


def test_the_canonical_form_never_changes():
    body = b'{"stream": true, "n": 1.0,\n "model": "m", "a": {"z": [1e3, "\\u00fc \xc3\xbc"], "b": null}}'
    assert canonical(body, "chat") == b'["chat",{"a":{"z":[1e3,"\\u00fc \xc3\xbc"],"b":null},"n":1.0}]'
    spare_key = Sealing([b"secret"], b"").spare_key("key", b"body", Seal(bytes(64)))
    assert hashlib.sha256(spare_key).hexdigest()[:16] == "c7742103e4bf7442"


@pytest.mark.parametrize("id", ["id", None])
@pytest.mark.parametrize(("parse", "other_status"), [(heed_more, 409), (refuse, 400)])
async def test_the_same_body_gets_its_stored_answer_and_never_another(
    rig: Rig, monkeypatch, parse, other_status, id
):
    first = await rig.ask(chat(), id)
    await rig.until_answers_kept(1)
    await rig.next_stream()
    monkeypatch.setattr(completions, "parse_request", parse)
    retried, again = first[1]["shoal"]["request_id"], dict(reversed(chat(model="any", stream=False).items()))
    assert await rig.ask(again, retried, front=1) == first
    assert (await rig.ask(chat("other words"), retried))[0] == other_status
    await forget_answers(rig)
    assert (await rig.ask(chat(), retried))[0] == (410 if id else other_status)  # A signed id has no record.
    assert rig.started.empty()


async def test_a_respelled_retry_is_the_same_request(rig: Rig):
    first = await rig.ask(chat(), "id")
    parts = [{"role": "user", "content": [{"type": "text", "text": "hello"}]}]
    respelled = chat(messages=parts, temperature=1, n=1, user="ada", stop=None)
    assert await rig.ask(respelled, "id", front=1) == first
    await forget_answers(rig)
    assert await rig.ask(respelled, "id", front=1) == first


async def test_two_spellings_that_race_for_an_id_share_one_chat(rig: Rig, monkeypatch):
    has_come, may_go = hold(monkeypatch, rig.fronts[0]._records, "bind")
    losing = asyncio.create_task(rig.ask(chat(n=1), "id"))
    await until(has_come.is_set)
    won = await rig.ask(chat(), "id", front=1)
    may_go.set()
    assert await losing == won


async def test_a_schema_in_another_order_is_another_request(rig: Rig):
    def asking(keys):
        schema = {"type": "object", "properties": {key: {"type": "integer"} for key in keys}}
        return chat(response_format={"type": "json_schema", "json_schema": {"name": "n", "schema": schema}})

    assert [(await rig.ask(asking(keys), "id"))[0] for keys in ("ab", "ba")] == [200, 409]


def test_a_spare_key_outlasts_a_rotation_and_opens_only_for_its_id_and_body():
    before, after = Sealing([b"first"], b""), Sealing([b"second", b"first"], b"")
    body, seal = json.dumps(chat()).encode(), Seal(bytes(64))
    spare_key = before.spare_key("id", body, seal)
    assert after.seal_by_body("id", body, spare_key).key == seal.key
    assert not after.seal_by_body("other", body, spare_key)
    assert not after.seal_by_body("id", body + b" ", spare_key)
    assert not before.seal_by_body("id", body, after.spare_key("id", body, seal))
