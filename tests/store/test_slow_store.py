"""What a client sends to a real replica set whose commits are slow."""

import asyncio
import signal
from collections import Counter

import pytest
from pymongo import monitoring

from shoal.store import mongo
from shoal.store.mongo import MongoStore
from tests.store.members import TIMEOUT_S, founded

pytestmark = pytest.mark.cluster


class Commands(monitoring.CommandListener):
    def __init__(self):
        self.sent = Counter()

    def started(self, event):
        self.sent[event.command_name] += 1

    succeeded = failed = lambda self, event: None


@pytest.fixture
async def watched(tmp_path, monkeypatch):
    monkeypatch.setattr(mongo, "TIMEOUT_S", TIMEOUT_S)
    async with founded(tmp_path) as members:
        commands, settings = Commands(), members.settings()
        hosts = ",".join(address.mongod for address in members.addresses.values())
        store = MongoStore(
            f"mongodb://{hosts}/shoal?replicaSet=shoal",
            username="shoal",
            password=settings.password("clients"),
            event_listeners=[commands],
        )
        await store.put_if_absent("first", b"")
        commands.sent.clear()
        yield members, store, commands.sent
        await store.close()


async def test_a_crowd_shares_a_few_commands_and_each_caller_gets_its_own_answer(watched):
    _, store, sent = watched
    keys = [f"id/{index}" for index in range(1000)]
    first = await asyncio.gather(*(store.put_if_absent(key, key.encode()) for key in keys[::2]))
    assert await asyncio.gather(*map(store.get, keys)) == [each for one in first for each in (one, None)]
    records = await asyncio.gather(*(store.put_if_absent(key, b"again") for key in keys * 2))
    assert records[:1000] == records[1000:] and records[:1000:2] == first
    assert [record.value for record in first] == [key.encode() for key in keys[::2]]
    assert {record.value for record in records[1::2]} == {b"again"}
    assert sent.total() < 100


async def test_a_write_that_waits_for_a_majority_is_neither_acknowledged_nor_repeated(watched, monkeypatch):
    members, store, sent = watched
    monkeypatch.setattr(mongo, "ATTEMPT_S", 0.05)
    primary = await members.primary()
    others = "abc".replace(primary, "")
    members.signal(others, signal.SIGSTOP)
    await asyncio.sleep(0.1)  # Until the signal has reached every thread.
    writes = [asyncio.create_task(store.put_if_absent(key, b"")) for key in ("new", "first")]
    done, _ = await asyncio.wait(writes, timeout=0.5)
    inserts = sent["insert"]
    members.signal(others, signal.SIGCONT)
    await asyncio.gather(*writes)
    # On a machine so busy that the primary stepped down meanwhile, a repeat is right.
    log = (members.folder / primary / "mongod.log").read_text()
    assert not done and (inserts <= 2 or "relinquishing primary" in log)
