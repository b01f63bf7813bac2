"""Release 0.2.1 knows the retry of a request that it reads less of, and computes no answer for it."""

import json

import msgspec
import pytest

from shoal.front.ids import sealing
from shoal.front.ids.records import PREFIX
from tests.front.scripted import Rig, chat

USER, SAID = {"role": "user", "content": "hello"}, {"role": "assistant", "content": "so"}
# All that 0.2.1 hashes of these bodies, but for the binding's revision.
HASHED = [[["assistant", "so"], ["user", "hello"]], "", 1.0, 1.0, 6, [], None]


@pytest.mark.parametrize("unread", ["name", "reasoning_content", "reasoning", "refusal"])
async def test_release_0_2_1_knows_a_retry_with_a_field_that_it_drops(rig: Rig, monkeypatch, unread):
    monkeypatch.setattr("shoal.front.requests.versions.Versions.may_go_back", True, raising=False)
    body = chat(messages=[SAID | {unread: "hm"}, USER])
    first = await rig.ask(body, "id")
    [(key, record)] = await rig.store.real.scan(PREFIX)
    stored = msgspec.msgpack.decode(record.value)
    revision = stored["defaults"]["revision"]
    packed = json.dumps([key.removeprefix(PREFIX), *HASHED, revision], separators=(",", ":")).encode()
    assert stored["content"] == sealing._hash(packed, rig.roles[0].secret("content")) and revision < 0

    assert (await rig.ask(chat(messages=[SAID, USER]), "id"))[0] == 409
    for key in dict(await rig.store.real.scan("answer/")):
        await rig.store.real.delete(key)
    assert first[0] == 200 and await rig.ask(body, "id", front=1) == first
