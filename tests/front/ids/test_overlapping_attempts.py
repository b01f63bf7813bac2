"""An id is free again once all its attempts were refused, and never while one may have run."""

import itertools

import msgspec
import pytest
from msgspec.structs import replace

from shoal.front.errors import ApiError
from shoal.front.ids import records
from shoal.front.ids.records import Binding, Records
from shoal.model.text.body import REVISION, Defaults
from shoal.store.base import StoreAway
from tests.front.ids.test_request_ids import until_fronts_have_met, until_void
from tests.front.scripted import Rig, chat

FIRST = Binding(b"content", "version", "toy", 1, 0.0, "engine", None, Defaults(revision=2), read_as=REVISION)


@pytest.fixture
def ids(rig: Rig) -> Records:
    return rig.fronts[0]._records


async def test_an_id_whose_two_attempts_overlapped_and_were_refused_is_free(rig: Rig, monkeypatch):
    void = Records.void

    async def void_after_a_retry(*arguments):
        monkeypatch.setattr(Records, "void", void)
        assert (await rig.ask(chat(), "id", front=1))[0] == 429
        await void(*arguments)

    await until_fronts_have_met(rig)
    monkeypatch.setattr(Records, "void", void_after_a_retry)
    rig.script(busy_for_s=1e6)
    assert (await rig.ask(chat(), "id"))[0] == 429
    rig.script(busy_for_s=None)
    rig.serve(rig.models[1])
    assert (await rig.ask(chat(), "id"))[0] == 200


async def test_a_refused_retry_leaves_the_id_of_a_reply_that_has_begun_bound(rig: Rig):
    await until_fronts_have_met(rig)
    rig.script(automatic=False)
    async with await rig.post(chat(stream=True), "id"):
        await rig.next_stream()
        rig.script(busy_for_s=1e6)
        assert (await rig.ask(chat(), "id", front=1))[0] == 429
    assert (await rig.ask(chat("other words"), "id"))[0] == 409


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
async def test_only_the_last_of_the_attempts_frees_it_however_often_the_others_withdraw(ids: Records, order):
    claims = [await ids.bind("id", FIRST), await ids.confirm("id", FIRST), await ids.confirm("id", FIRST)]
    for index in order[:2] * 2:
        await ids.void("id", claims[index])
    assert await ids.binding("id")
    await ids.void("id", claims[order[2]])
    assert not await ids.binding("id") and not await ids.confirm("id", FIRST)


@pytest.mark.parametrize("doubt", ["older binder", "older retry", "too many"])
async def test_it_stays_bound_beside_an_attempt_that_is_not_listed(rig: Rig, ids: Records, doubt):
    first = await ids.bind("id", replace(FIRST, read_as=REVISION - (doubt == "older binder")))
    retries = records.MOST_ATTEMPTS if doubt == "too many" else 1
    claims = [first] + [await ids.confirm("id", first) for _ in range(retries)]
    record = await rig.store.get("request/id")
    # Revision 2 reads only this, both to free an id and to run one without a write.
    assert msgspec.msgpack.decode(record.value).get("is_retried", False) == (doubt != "older retry")
    if doubt == "older retry":
        await rig.store.cas(
            "request/id", record.revision, msgspec.msgpack.encode(replace(first, is_retried=True))
        )
    for claim in [*claims, await ids.confirm("id", await ids.binding("id"))]:
        await ids.void("id", claim)
    assert await ids.binding("id")


async def test_a_retry_whose_write_seemed_to_fail_withdraws_later(rig: Rig, ids: Records, monkeypatch):
    cas = rig.store.real.cas

    async def write_and_go_away(key, *more):
        has_written = await cas(key, *more)
        if key.startswith("request/"):
            rig.store.away = True
            raise StoreAway
        return has_written

    await ids.bind("id", FIRST)
    with monkeypatch.context() as outage, pytest.raises(ApiError):
        outage.setattr(rig.store.real, "cas", write_and_go_away)
        await ids.confirm("id", FIRST)
    rig.store.away = False
    await ids.void("id", FIRST)
    await until_void(rig)


async def test_what_an_earlier_release_left_to_be_freed_is_freed(rig: Rig, ids: Records):
    first = await ids.bind("id", replace(FIRST, read_as=REVISION - 1))
    await ids._unwanted.add("id", msgspec.msgpack.encode(first))
    await until_void(rig)
