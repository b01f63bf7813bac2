import contextlib

import pytest

from shoal.store import guard
from shoal.store.base import StoreAway
from tests.store.test_mark import used_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/a-store-went-back-in-silence.md")
async def test_a_store_of_members_that_has_lost_a_write_since_the_last_beat_is_refused(tmp_path, monkeypatch):
    """It takes two bad disks or `force-start`. Only under `store_uri` is each write counted."""
    monkeypatch.setattr(guard, "TRUSTED_S", 0)
    store, first = await used_store(tmp_path)
    snapshot = dict(store.records)
    await first.store.put_if_absent("request/1", b"first answer")
    store.records.clear()
    store.records.update(snapshot)
    with contextlib.suppress(StoreAway):
        assert (await first.store.put_if_absent("request/1", b"second answer")).value == b"first answer"
