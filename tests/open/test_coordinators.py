"""Open bugs of going back."""

import json
from functools import partial

import msgspec
import pytest

from shoal.front.ids import sealing
from shoal.front.ids.records import PREFIX
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_going_back import HASHED, SAID, USER
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import chat

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/a-false-409-after-going-back.md")
async def test_release_0_2_1_knows_the_retry_of_an_id_that_was_bound_without_a_mask(rig, monkeypatch):
    """0.3.0 bound every id so. 0.2.1 says 409 unless the stored hash is the one that it computes."""
    body = chat(messages=[SAID | {"name": "hm"}, USER])
    first = await rig.ask(body, "id")
    monkeypatch.setattr("shoal.front.requests.versions.Versions.may_go_back", True)
    assert first[0] == 200 and await rig.ask(body, "id", front=1) == first
    [(key, record)] = await rig.store.real.scan(PREFIX)
    stored = msgspec.msgpack.decode(record.value)
    hashed = [key.removeprefix(PREFIX), *HASHED, stored["defaults"]["revision"]]
    packed = json.dumps(hashed, separators=(",", ":")).encode()
    assert stored["content"] == sealing._hash(packed, rig.roles[0].secret("content"))
