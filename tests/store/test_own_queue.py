"""The embedded store is away when its thread stands still, and not when many calls wait for it."""

import asyncio
import threading
import time

import pytest

from shoal.store import sqlite
from shoal.store.base import StoreAway


@pytest.fixture
async def store(tmp_path, monkeypatch):
    store = sqlite.SqliteStore(tmp_path / "store.sqlite")
    await store.get("key")
    monkeypatch.setattr(sqlite, "TIMEOUT_S", 1.5)
    yield store
    await store.close()


async def test_a_call_waits_for_as_long_as_those_ahead_are_served(store, monkeypatch):
    monkeypatch.setattr(sqlite, "_get", lambda db, key: time.sleep(0.03))
    assert await asyncio.gather(*(store.get("key") for _ in range(100))) == [None] * 100


async def test_all_calls_give_up_while_none_is_served(store, monkeypatch):
    may_go = threading.Event()
    monkeypatch.setattr(sqlite, "_get", lambda db, key: may_go.wait())
    failures = await asyncio.gather(*(store.get("key") for _ in range(100)), return_exceptions=True)
    may_go.set()
    assert {type(failure) for failure in failures} == {StoreAway}
