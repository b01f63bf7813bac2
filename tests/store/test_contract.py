"""What every store promises, on SQLite and on a real replica set of three."""

import asyncio
import secrets

import pytest
import pytest_asyncio
from filelock import FileLock

from shoal.errors import BadInput
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.store.base import MAX_VALUE_BYTES, StoreAway, scan_all
from shoal.store.replicas.member import connect
from shoal.store.sqlite import SqliteStore
from tests.store.members import founded

pytestmark = [pytest.mark.asyncio(loop_scope="module"), pytest.mark.xdist_group("store-contract")]


@pytest_asyncio.fixture(
    scope="module", loop_scope="module", params=["sqlite", pytest.param("mongo", marks=pytest.mark.cluster)]
)
async def stores(request, tmp_path_factory):
    """Four clients of one store."""
    folder = tmp_path_factory.mktemp(request.param)
    if request.param == "sqlite":
        clients = [SqliteStore(folder / "store.sqlite") for _ in range(4)]
        yield clients
        await asyncio.gather(*(client.close() for client in clients))
        return
    async with founded(folder) as members:
        clients = [connect(members.settings()) for _ in range(4)]
        yield clients
        await asyncio.gather(*(client.close() for client in clients))


@pytest.fixture
def store(stores):
    return stores[0]


@pytest.fixture
def key():
    return f"{secrets.token_hex(6)}/"


async def test_the_first_put_wins(store, key):
    assert await store.get(key) is None
    first = await store.put_if_absent(key, b"\0first")
    assert first.value == b"\0first"
    assert await store.put_if_absent(key, b"second") == first == await store.get(key)


async def test_a_value_that_loses_is_never_spelled_out(store, key):
    spelled = []

    class Watched(bytes):
        def __repr__(self):
            spelled.append(self)
            return "watched"

    first = await store.put_if_absent(key, b"first")
    assert await store.put_if_absent(key, Watched(b"second")) == first and not spelled


async def test_racing_puts_agree_on_one_winner(stores, key):
    puts = [stores[index % 4].put_if_absent(key, b"%d" % index) for index in range(16)]
    assert set(await asyncio.gather(*puts)) == {await stores[0].get(key)}


async def test_cas_needs_the_current_edition(store, key):
    assert not await store.cas(key, 1, b"no such record")
    assert await store.get(key) is None
    edition = (await store.put_if_absent(key, b"")).edition
    assert await store.cas(key, edition, b"")
    assert not await store.cas(key, edition, b"stale")
    assert await store.get(key) == (b"", edition + 1)


async def test_racing_increments_are_all_counted(stores, key):
    async def count_to_ten(store):
        done = 0
        while done < 10:
            record = await store.get(key)
            done += await store.cas(key, record.edition, record.value + b"+")

    await stores[0].put_if_absent(key, b"")
    await asyncio.gather(*map(count_to_ten, stores))
    assert (await stores[0].get(key)).value == b"+" * 40


async def test_an_edition_does_not_outlive_a_delete(store, key):
    old = await store.put_if_absent(key, b"old")
    await store.delete(key)
    await store.delete(key)
    assert await store.get(key) is None
    await store.put_if_absent(key, b"new")
    assert not await store.cas(key, old.edition, b"late")


async def test_scan_is_ordered_bounded_and_literal(stores, key):
    names = ["", "$gt", "%", ".*", "A", "_", "a", "a/b", "é", "\uffff", "🐟"]
    for name in reversed(names):
        await stores[0].put_if_absent(key + name, name.encode())
    await stores[0].put_if_absent(key[:-1] + "0", b"the next prefix")

    async def scan(*arguments):
        return [record.value.decode() for _, record in await stores[1].scan(*arguments)]

    assert await scan(key) == names
    assert await scan(key, key + "A", 2) == ["_", "a"]
    assert await scan(key + "%") == ["%"]
    assert await scan(key + "a", key) == ["a", "a/b"]
    assert await scan(key, "", 0) == []
    assert [found async for found, _ in scan_all(stores[2], key, page=3)] == [key + name for name in names]


async def test_the_largest_records_fit_and_larger_are_refused(store, key):
    value = bytes(MAX_VALUE_BYTES)
    for name in "ab":
        await store.put_if_absent(key + name, value)
    assert [record.value for _, record in await store.scan(key)] == [value, value]
    with pytest.raises(BadInput, match="limit"):
        await store.put_if_absent(key + "c", value + b"!")


async def test_a_caller_can_be_cancelled_at_any_moment(store, key):
    async def read_forever():
        while True:
            await store.get(key)

    for turns in range(60):
        reader = asyncio.create_task(read_forever())
        for _ in range(turns):
            await asyncio.sleep(0)
        reader.cancel()
        await asyncio.wait([reader], timeout=30)
        assert reader.cancelled()


async def test_the_ledger_runs_on_it(stores):
    writer, claimer, balances = CreditWriter(stores[0]), CreditWriter(stores[1]), Balances(stores[2])
    run, first = writer.issue("device", 8)
    writer.credit("device", run, first, 8)
    await writer.commit()
    await Folder(stores[3]).fold(0, "2031-01-01")
    claimer.credit("device", run, first, 8)
    claimer.credit("device", run, 8, 3)
    await claimer.commit()
    assert await balances.page() == {"device": 11}


async def test_an_sqlite_write_waits_for_another_process_s_turn_and_a_read_does_not(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.store.sqlite.BUSY_TIMEOUT_S", 0.05)
    store = SqliteStore(tmp_path / "store")
    with FileLock(tmp_path / "store-turn"):
        with pytest.raises(StoreAway):
            await store.put_if_absent("key", b"first")
        assert await store.get("key") is None
    assert (await store.put_if_absent("key", b"second")).value == b"second"
    await store.close()


@pytest.mark.parametrize("size", [0, MAX_VALUE_BYTES])
async def test_fenced_writes_happen_only_at_the_records_edition(store, key, size):
    if isinstance(store, SqliteStore):
        return  # It cannot go back under a running command.
    _, edition = await store.put_if_absent(key, b"claim")
    first = await store.put_if_absent(key + "old", b"first")
    values = {key + "old": b"second", key + "$new": bytes(size)}
    for fence in (key, edition + 1), (key + "absent", edition):
        await store.put_all_if(*fence, values)
        assert not await store.delete_if(*fence)
    assert await store.get(key + "$new") is None
    for some in {}, values:
        await store.put_all_if(key, edition, some)
    new = await store.get(key + "$new")
    assert new.value == bytes(size) and await store.cas(key + "$new", new.edition, b"")
    assert await store.get(key + "old") == first
    assert await store.delete_if(key, edition) and await store.get(key) is None
