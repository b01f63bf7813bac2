"""Credit that waits on a coordinator's disk reaches the ledger as it was, whatever the settings become."""

import asyncio
import threading
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.dispatch.service import DispatcherService
from shoal.dispatch.unstored import Unstored
from shoal.ledger.balances import Balances
from shoal.ledger.records import encode, new_run
from shoal.ledger.writer import CreditWriter
from shoal.store.base import StoreAway
from tests.clusters import TIMEOUT_S
from tests.store.fakes import MemoryStore


def owing(pieces):
    writer = CreditWriter(MemoryStore())
    writer.credit("d", *writer.issue("d", pieces), pieces)
    return writer


async def paid_after_start(folder, dispatchers=1):
    store = MemoryStore()
    for index in range(dispatchers):
        unstored = Unstored(folder, writer := CreditWriter(store), index, dispatchers)
        await writer.commit()
        unstored.on_committed()
    return (await Balances(store).of("d")).total


def test_no_flipped_bit_is_adopted(tmp_path):
    Unstored(tmp_path, owing(1000)).keep()
    [path] = tmp_path.iterdir()
    sound = path.read_bytes()
    for bit in range(8 * len(sound)):
        path.write_bytes((int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound)))
        Unstored(tmp_path, writer := CreditWriter(MemoryStore()))
        assert not writer.unstored().runs


@pytest.mark.parametrize("dispatchers", [1, 2, 5])
async def test_any_number_of_dispatchers_stores_what_three_left(tmp_path, dispatchers):
    for index in range(3):
        Unstored(tmp_path, owing(10**index), index, 3).keep()
    assert await paid_after_start(tmp_path, dispatchers) == 111
    assert not list(tmp_path.iterdir())


async def test_a_file_of_an_earlier_release_outlasts_more_stops_without_the_store(tmp_path):
    (tmp_path / "unstored-credit-0").write_bytes(encode(owing(1).unstored()))
    for writer in owing(10), CreditWriter(MemoryStore()):
        Unstored(tmp_path, writer).keep()
        assert len(list(tmp_path.iterdir())) == 1
    assert await paid_after_start(tmp_path) == 11


async def test_credit_that_waits_for_the_store_outlasts_a_crash(tmp_path, monkeypatch):
    async def commit():
        if len(writer.unstored().runs) == 3:
            raise MemoryError
        writer.credit("d", new_run(0), 0, 5)
        raise StoreAway

    monkeypatch.setattr("shoal.dispatch.service.cadence.rest", AsyncMock())
    writer, successor = CreditWriter(MemoryStore()), CreditWriter(MemoryStore())
    service = Mock(_dispatcher=Mock(commit=commit), _blocks=Mock(dispatchers=1))
    with pytest.raises(MemoryError):
        await DispatcherService.commit_forever(service, unstored := Unstored(tmp_path, writer))
    Unstored(tmp_path, successor)
    assert successor.unstored().runs == writer.unstored().runs and len(list(tmp_path.iterdir())) == 1
    unstored.on_committed()
    assert not list(tmp_path.iterdir())


async def test_a_draft_that_a_crash_left_is_removed(tmp_path):
    for name in "unstored-credit-0.partial", "unstored-credit-3-0123456789abcdef.partial":
        (tmp_path / name).write_bytes(encode(owing(1).unstored())[:-3])
    Unstored(tmp_path, owing(10), 1, 4).keep()
    assert await paid_after_start(tmp_path) == 10
    assert not list(tmp_path.iterdir())


async def test_credit_reaches_a_store_that_is_back_while_the_disk_still_hangs(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.system.disk.TIMEOUT_S", 0.05)
    monkeypatch.setattr("shoal.dispatch.service.cadence.rest", AsyncMock())
    mended, on_saved = threading.Event(), Mock()
    monkeypatch.setattr("os.fsync", lambda _: mended.wait())
    commit = AsyncMock(side_effect=[StoreAway, StoreAway, None, MemoryError])
    service = Mock(_dispatcher=Mock(commit=commit), _blocks=Mock(dispatchers=1))
    try:
        with pytest.raises(MemoryError):
            async with asyncio.timeout(TIMEOUT_S):
                await DispatcherService.commit_forever(service, Unstored(tmp_path, owing(1)), on_saved)
    finally:
        mended.set()
    on_saved.assert_called_once()
