"""Members and clients, while the rest of the store is not there."""

import asyncio
import gc
import logging

import pytest
from pymongo.asynchronous.collection import AsyncCollection
from pymongo.errors import AutoReconnect, BulkWriteError, ExecutionTimeout, OperationFailure

from shoal.cluster.stores import open_guarded
from shoal.config.settings import parse_settings
from shoal.store import guard, mongo
from shoal.store.base import StoreAway
from shoal.store.replicas import member
from tests.store.members import TIMEOUT_S, Members
from tests.store.test_identity import used_store


@pytest.mark.parametrize(("usual_wait_s", "warnings"), [(3600, 0), (0, 1)])
async def test_only_an_unusual_wait_is_warned_of_and_only_once(
    tmp_path, monkeypatch, caplog, usual_wait_s, warnings
):
    monkeypatch.setattr(member, "USUAL_WAIT_S", usual_wait_s)
    waits, obstacle = asyncio.Semaphore(0), member.gate.obstacle
    monkeypatch.setattr(member.gate, "obstacle", lambda *facts: waits.release() or obstacle(*facts))
    running = asyncio.create_task(member.run_member(Members(tmp_path).settings()))
    for _ in range(8):
        await waits.acquire()
    running.cancel()
    await asyncio.wait([running])
    logged = [record.getMessage() for record in caplog.records if record.levelno >= logging.WARNING]
    assert len(logged) == warnings and all("force-start" in message for message in logged)


async def test_callers_that_give_up_on_an_absent_store_neither_jam_the_driver_nor_log(
    tmp_path, monkeypatch, caplog
):
    for name in "ATTEMPT_S", "TIMEOUT_S":
        monkeypatch.setattr(mongo, name, 0.2)
    store = member.connect(Members(tmp_path).settings())
    callers = [asyncio.create_task(store.get("key")) for _ in range(50)]
    await asyncio.sleep(0.05)
    for _ in range(2):
        for caller in callers:
            caller.cancel()
        await asyncio.sleep(0)
    await asyncio.wait(callers)
    assert all(caller.cancelled() for caller in callers)
    with pytest.raises(StoreAway):
        await asyncio.wait_for(store.get("key"), TIMEOUT_S)
    await store.close()
    del callers, caller
    gc.collect()
    assert not caplog.records


async def test_a_call_gives_up_although_the_driver_hangs_past_its_timeout(tmp_path, monkeypatch):
    for name in "ATTEMPT_S", "TIMEOUT_S":
        monkeypatch.setattr(mongo, name, 0.2)
    handshake = asyncio.Event()
    monkeypatch.setattr(AsyncCollection, "find_one", lambda *_: handshake.wait())
    store = member.connect(Members(tmp_path).settings())
    with pytest.raises(StoreAway):
        await asyncio.wait_for(store.get("key"), TIMEOUT_S)
    handshake.set()
    await store.close()


@pytest.mark.parametrize(
    ("error", "said"),
    [
        (OperationFailure("not authorized on shoal", 13), "MongoDB refuses: not authorized"),
        (OperationFailure("Authentication failed.", 18), "MongoDB refuses: Authentication"),
        (BulkWriteError({"writeErrors": [{"code": 121, "errmsg": "invalid"}]}), "MongoDB refuses: invalid"),
        (BulkWriteError({"writeErrors": []}), "the store is away: no majority"),
        (OperationFailure("Failed to confirm that read was linearizable.", 187), "the store is away"),
        (ExecutionTimeout("operation exceeded time limit", 50), "the store is away"),
        (AutoReconnect("connection closed"), "the store is away"),
    ],
)
async def test_a_refusal_is_not_called_an_absence(monkeypatch, error, said):
    async def attempt():
        raise error

    monkeypatch.setattr(mongo, "TIMEOUT_S", 0.01)
    with pytest.raises(StoreAway, match=f"^{said}"):
        await mongo._persist(attempt)


async def test_a_call_leaves_a_silent_primary_once_there_is_another(tmp_path, monkeypatch):
    monkeypatch.setattr(mongo, "TIMEOUT_S", 2 * TIMEOUT_S)
    primary, asked, woken = "frozen", asyncio.Event(), asyncio.Event()

    async def find_one(*_):
        asked.set()
        if primary == "frozen":
            await woken.wait()
        return {"value": primary.encode(), "revision": 1}

    monkeypatch.setattr(AsyncCollection, "find_one", find_one)
    monkeypatch.setattr(mongo.MongoStore, "_primary", lambda _: primary)
    store = member.connect(Members(tmp_path).settings())
    call = asyncio.create_task(store.get("key"))
    await asked.wait()
    primary = "next"
    assert (await asyncio.wait_for(call, TIMEOUT_S)).value == b"next"
    woken.set()
    await store.close()


async def test_an_insert_is_not_tried_again_on_a_store_that_has_returned_empty(tmp_path, monkeypatch):
    kept, _ = await used_store(tmp_path)
    attempts = []

    async def insert(self, documents):
        attempts.append(documents)
        kept.records.clear()
        if len(attempts) == 1:
            raise AutoReconnect
        return [True]

    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    monkeypatch.setattr(mongo, "TIMEOUT_S", TIMEOUT_S)
    monkeypatch.setattr(mongo, "ATTEMPT_S", TIMEOUT_S)
    monkeypatch.setattr(mongo.MongoStore, "_insert", insert)
    for name in "get", "scan":
        monkeypatch.setattr(mongo.MongoStore, name, getattr(kept, name))
    uri = f"mongodb://{Members(tmp_path).settings().address.mongod}"
    values = {"name": "a", "dir": "a", "secret_file": "secret-a", "store_uri": uri}
    store = open_guarded(parse_settings(values, tmp_path), may_name=True)
    with pytest.raises(StoreAway, match="store is empty"):
        await store.put_if_absent("request/1", b"")
    await store.close()
    assert len(attempts) == 1
