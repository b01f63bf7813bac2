"""A known bug of the ledger's second copies. The test asks for the right behaviour."""

import contextlib
import sqlite3

import pytest

from shoal.ledger import records
from shoal.ledger.writer import CreditWriter
from shoal.store.sqlite import SqliteStore


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-twin-shares-its-page.md")
async def test_a_batch_and_its_twin_are_on_different_pages(tmp_path):
    writer = CreditWriter(store := SqliteStore(path := tmp_path / "store.sqlite"))
    await writer.commit()
    writer.credit(device := "d" * 24, *writer.issue(device, 1), 1)
    await writer.commit()
    await store.close()
    with contextlib.closing(sqlite3.connect(path)) as database:
        [(size,)] = database.execute("PRAGMA page_size")
    data, names = path.read_bytes(), (records.BATCHES, records.twin_of(records.BATCHES))
    batches, twins = (
        {at for at in range(0, len(data), size) if name.encode() in data[at : at + size]} for name in names
    )
    if not (batches and twins):
        pytest.fail("The store has no batch with a twin.")
    assert not batches & twins
