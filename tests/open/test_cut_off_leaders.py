"""A leader whose market reaches no other coordinator's dispatcher, though another's market would."""

import asyncio
import socket
from pathlib import Path
from types import SimpleNamespace

import msgspec
import pytest

from shoal.cluster.settings import Address, Settings
from shoal.cluster.state import MEMBERS_PREFIX, CoordinatorRecord
from shoal.cluster.steward.leader import Leader
from shoal.cluster.steward.membership import OUTDONE_S
from shoal.market.service import MarketService
from shoal.wire.cluster_map import Coordinator, Process
from shoal.wire.peers import Security
from tests.store.fakes import MemoryStore

HERE, ROUND_S = "127.0.0.1", 0.5


@pytest.fixture
def shut_port():
    with socket.socket() as bound:
        bound.bind((HERE, 0))
        yield bound.getsockname()[1]


async def beat(store, name, reaches, port):
    dispatchers = [] if name == "a" else [Process(f"{name}/d", name, HERE, port)]
    member = CoordinatorRecord(
        Coordinator(name, "url", ""), Address(HERE), "", [], dispatchers, 1, [], [], reaches=tuple(reaches)
    )
    key, value = MEMBERS_PREFIX + name, msgspec.msgpack.encode(member)
    await store.cas(key, (await store.put_if_absent(key, value)).revision, value)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/cuts-that-move-no-lead.md")
@pytest.mark.parametrize(
    "hears",
    [{"a": "", "b": "a"}, {"a": "bc", "b": "ac", "c": "ab"}],
    ids=["one of two", "only the dispatchers' ports"],
)
async def test_it_leaves_the_lead(shut_port, hears):
    settings = Settings(name="a", dir=Path(), secret_file=Path(), store_uri="mongodb://unused")
    store, market = MemoryStore(), MarketService(1, Security(bytes(32)), lambda: True)
    leader = Leader(SimpleNamespace(settings=settings), store, 1, market, lambda state: None)
    async with asyncio.TaskGroup() as tasks:
        dialling = tasks.create_task(market.run())
        for _ in range(round(6 * OUTDONE_S / ROUND_S)):
            for name, reaches in hears.items():
                await beat(store, name, reaches, shut_port)
            await leader._round(ROUND_S)
            await asyncio.sleep(0)
        dialling.cancel()
    assert leader.heir == "b"
