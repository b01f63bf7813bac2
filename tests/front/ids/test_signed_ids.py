"""An id that a front made is retried like any other, though the store keeps nothing of it for good."""

import pytest

from shoal.api.request import parse_request
from shoal.front.ids.answers import ANSWER_KEPT_S
from shoal.front.ids.sealing import Sealing
from shoal.front.ids.signed import SignedId, new_nonce
from tests.front.accounts.test_keys import bearer
from tests.front.ids.test_answers import once_stored
from tests.front.ids.test_request_ids import sweep_after
from tests.front.scripted import Rig, chat


async def answered(rig: Rig, body: dict, **headers: str) -> tuple[str, dict]:
    _, answer = await rig.ask(body, **headers)
    await rig.until_answers_kept(1)
    return answer["shoal"]["request_id"], answer


@pytest.mark.parametrize("body", [chat(), chat(seed=-5, n=2), {"prompt": "hello", "max_tokens": 3}])
async def test_after_a_day_nothing_is_left_and_a_retry_gets_the_same_answer(rig: Rig, body):
    id, first = await answered(rig, body)
    await sweep_after(rig, ANSWER_KEPT_S + 2)
    assert not await rig.store.real.scan("request/") and not await rig.store.real.scan("answer/")
    rig.serve(*reversed(rig.models))
    assert (await rig.ask(body | {"temperature": 0.5}, id))[0] == 409
    assert await rig.ask(body | {"temperature": 1}, id, front=1) == (200, first)


async def test_its_stored_answer_outlives_its_version_and_then_it_is_gone(rig: Rig):
    id, first = await answered(rig, chat())
    rig.serve(rig.models[1])
    del rig.library[rig.models[0].version]
    assert await rig.ask(chat(), id, front=1) == (200, first)
    assert (await rig.ask(chat("other"), id))[0] == 409
    await sweep_after(rig, ANSWER_KEPT_S + 2)
    assert (await rig.ask(chat(), id))[0] == 410


@pytest.mark.parametrize(
    "field", ["nonce", "created_s", "version", "revision", "max_tokens", "signature", "name_tag", "fleet_tag"]
)
async def test_an_id_with_any_part_changed_is_refused(rig: Rig, field):
    id, _ = await answered(rig, chat())
    rig.serve(*rig.models)
    other = SignedId(new_nonce(), 1, rig.models[1].version, 255, 7, b"1234567", 0, "a" * 6, "b" * 6)
    forged = SignedId.read(id)._replace(**{field: getattr(other, field)})
    assert (await rig.ask(chat(), forged.text))[0] == 409


@pytest.mark.parametrize("settings", [{"api_keys": True}])
async def test_its_retry_is_the_same_chat_of_the_same_account(rig: Rig):
    ada, bob = await bearer(rig, "create", "ada", "--chats", "1"), await bearer(rig, "create", "bob")
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), **ada) as first:
        id = first.headers["X-Request-Id"]
        async with await rig.post(chat(stream=True), id, **ada) as retry:
            assert retry.status == 200
            one, other = await rig.next_stream(), await rig.next_stream()
    assert (one.engine.name, one.start.key) == (other.engine.name, other.start.key)
    assert (await rig.ask(chat(), id, **bob))[0] == 409


async def test_a_request_without_an_id_needs_no_store_to_begin(rig: Rig):
    rig.store.away = True
    status, first = await rig.ask(chat())
    rig.store.away = False
    await rig.until_answers_kept(1)
    rig.serve(rig.models[1])
    assert status == 200 and await rig.ask(chat(), first["shoal"]["request_id"], front=1) == once_stored(
        first
    )


def test_a_signature_outlasts_a_rotation_of_the_secret():
    request = parse_request(b'{"prompt": "hello"}', "completion")
    before, after = Sealing([b"first"], b""), Sealing([b"second", b"first"], b"")
    signed = before.sign("ada", SignedId(new_nonce(), 1, "ab" * 32, 5, 0), request)
    read = SignedId.read(signed.text)
    assert after.hash_of_signed("ada", read, "key", request) == before.content("key", request).hash
