"""Beside another release, a request gets its one answer or a 503, and no engine misreads it."""

import msgspec
import pytest

from shoal.front.engines import chat as chat_module
from shoal.front.ids.records import Binding
from shoal.front.requests import admission
from shoal.model.text.body import REVISION
from shoal.wire.cluster_map import Coordinator, Process
from tests.front.scripted import Rig, chat, events

JSON = {"response_format": {"type": "json_object"}}


async def age(rig: Rig, revision: int, *indices: int) -> None:
    """The new room shows that the fronts have heard it."""
    for index in indices:
        rig.engines[index].load = {"revision": revision, "room": 100}
        rig.engines[index].report()
    await rig.until_metric("room", 3000 - 900 * len(indices))


async def add_old_coordinator(rig: Rig, revision: int) -> None:
    await age(rig, revision, 2)
    rig.roles[0].map.coordinators.append(Coordinator("c2", "http://c2", ""))


def error_of(answer):
    return answer[0], answer[1].get("error", {}).get("code")


async def test_an_id_is_bound_under_the_lowest_revision_that_gives_its_answer(rig: Rig):
    revisions = []
    for more in ({}, JSON):
        assert (await rig.ask(chat(**more), "id"))[0] == 200
        ((key, record),) = await rig.store.real.scan("request/")
        revisions.append(msgspec.msgpack.decode(record.value, type=Binding).defaults.revision)
        await rig.store.real.delete(key)
    assert revisions == [2, 8]


async def test_a_changed_request_runs_and_is_mirrored_only_on_engines_of_its_release(rig: Rig):
    await age(rig, 1, 2)
    for number in range(20):
        assert (await rig.ask(chat(f"hello {number}", **JSON)))[0] == 200
        stream = await rig.next_stream()
        assert {stream.engine.name, stream.start.mirror} == {"c0/engine-0", "c1/engine-0"}


async def test_where_only_older_engines_are_left_only_changed_requests_get_503(rig: Rig):
    await age(rig, 3, 0, 1, 2)
    assert error_of(await rig.ask(chat(**JSON))) == (503, "unavailable")
    assert rig.started.empty()
    assert (await rig.ask(chat(top_k=3), "id"))[0] == 200


async def test_an_older_engine_does_not_take_over_a_changed_reply(rig: Rig, monkeypatch):
    monkeypatch.setattr(chat_module, "RESTART_S", 0.0)
    rig.script(automatic=False)
    await age(rig, 1, 1, 2)
    async with await rig.post(chat(stream=True, **JSON)) as response:
        (await rig.next_stream()).engine.die()
        last = [event async for event in events(response)][-1]
    assert last["error"]["status"] == 503
    assert rig.started.empty()


@pytest.mark.parametrize("revision", [3, 4])
async def test_no_id_is_bound_that_a_serving_front_would_refuse_for_good(rig: Rig, revision):
    await add_old_coordinator(rig, revision)
    assert error_of(await rig.ask(chat(**JSON), "changed")) == (503, "unavailable")
    assert not await rig.store.real.scan("request/")
    assert (await rig.ask(chat(), "plain"))[0] == (await rig.ask(chat(**JSON)))[0] == 200
    rig.engines[2].die()
    await rig.until_metric("engines_reached", 2)
    assert error_of(await rig.ask(chat(**JSON), "changed")) == (503, "unavailable")
    rig.unmap(rig.engines[2])
    assert (await rig.ask(chat(**JSON), "changed"))[0] == 200


async def test_an_old_id_is_gone_only_once_its_release_is(rig: Rig, monkeypatch):
    rig.script(automatic=False)
    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: 1)
        async with await rig.post(chat(stream=True, **JSON), "id"):
            await rig.next_stream()
    await add_old_coordinator(rig, 1)
    assert error_of(await rig.ask(chat(**JSON), "id")) == (503, "unavailable")
    rig.engines[2].die()
    await rig.until_metric("engines_reached", 2)
    assert error_of(await rig.ask(chat(**JSON), "id")) == (503, "unavailable")
    rig.unmap(rig.engines[2])
    assert error_of(await rig.ask(chat(**JSON), "id")) == (410, "version_gone")


def add_unheard_coordinator(rig: Rig) -> None:
    """As a front sees any other just after its own start. The engine listens nowhere."""
    cluster_map = rig.roles[0].map
    cluster_map.coordinators.append(Coordinator("c3", "http://c3", ""))
    cluster_map.engines = [*cluster_map.engines, Process("c3/engine-0", "c3", "127.0.0.1", 0)]
    rig.fronts[0]._follow(cluster_map)


async def test_a_coordinator_that_was_never_heard_may_be_old_unless_the_map_knows_better(rig: Rig):
    add_unheard_coordinator(rig)
    assert error_of(await rig.ask(chat(**JSON), "changed")) == (503, "unavailable")
    assert not await rig.store.real.scan("request/")
    assert (await rig.ask(chat(), "plain"))[0] == 200
    rig.roles[0].map.revisions = {"c3": REVISION}
    assert (await rig.ask(chat(**JSON), "changed"))[0] == 200


async def test_nor_is_an_old_id_gone_at_a_front_that_gets_its_first_map_meanwhile(rig: Rig, monkeypatch):
    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: 1)
        await rig.ask(chat(**JSON), "id")
    await add_old_coordinator(rig, 1)
    cluster_map, rig.roles[0].map = rig.roles[0].map, None

    async def find_none(key, binding, seal):
        rig.roles[0].map = cluster_map
        return []

    monkeypatch.setattr(rig.fronts[0]._answers, "find", find_none)
    assert error_of(await rig.ask(chat(**JSON), "id")) == (503, "unavailable")


async def test_an_id_that_an_unheard_old_front_has_yet_to_store_is_not_gone(rig: Rig, monkeypatch):
    """Earlier releases store an answer only after its reply has ended."""
    with monkeypatch.context() as older:
        older.setattr(admission, "lowest_revision", lambda request, text: 1)
        first = await rig.ask(chat(**JSON), "id")
    await rig.until_answers_kept(1)
    ((key, answer),) = await rig.store.real.scan("answer/")
    await rig.store.real.delete(key)
    add_unheard_coordinator(rig)
    assert error_of(await rig.ask(chat(**JSON), "id")) == (503, "unavailable")
    await rig.store.real.put_if_absent(key, answer.value)
    assert await rig.ask(chat(**JSON), "id") == first


async def test_no_job_is_accepted_that_would_wait_for_the_upgrades_end(rig: Rig):
    add_unheard_coordinator(rig)
    for more, status in ({"text": {"format": {"type": "json_object"}}}, 503), ({}, 200):
        body = {"input": "hello", "max_output_tokens": 4, "background": True} | more
        async with rig.session.post(f"{rig.urls[0]}/v1/responses", json=body) as response:
            assert response.status == status
