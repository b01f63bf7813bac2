"""Open bugs of check keys and of going back."""

import asyncio
import json
from functools import partial

import msgspec
import pytest

from shoal.front.ids import sealing
from shoal.front.ids.records import PREFIX
from shoal.model.toy import make_toy
from tests.front.conftest import *  # noqa: F403
from tests.front.ids.test_going_back import HASHED, SAID, USER
from tests.front.jobs.test_one_id import charges  # noqa: F401
from tests.front.scripted import chat
from tests.origin.test_key_maker import has_right_keys, origins

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/one-machines-check-keys-reached-all.md")
async def test_a_faulty_coordinator_that_made_its_keys_alone_is_outvoted_later(tmp_path, monkeypatch):
    toy = make_toy(tmp_path / "toy")
    monkeypatch.setattr("shoal.origin.replicator.SCRUB_S", 3600.0)
    async with origins(tmp_path, toy, monkeypatch) as ((faulty, *others), _):
        with monkeypatch.context() as alone:
            alone.setattr(faulty.key_maker, "_peers", dict)
            await faulty.install(toy.version)
        await asyncio.gather(*(origin.install(toy.version) for origin in others))
        assert all(has_right_keys(origin, toy) for origin in others)
        for origin in *others, faulty:
            await origin._scrub(toy.version)
        assert has_right_keys(faulty, toy)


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
