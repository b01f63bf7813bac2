"""Known bugs of going back. Each test asks for the right behaviour."""

import contextlib

import msgspec
import pytest

from shoal.store import election
from tests.store.test_mark import used_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.2.0 reads no mark, and only SQLite stops it")
async def test_release_0_2_0_cannot_lead_an_upgraded_store(tmp_path):
    store, _ = await used_store(tmp_path)
    await election.outrank(store, 1)
    old_seat, seat = msgspec.defstruct("Seat", [("epoch", int), ("name", str), ("candidate", str)]), None
    with contextlib.suppress(msgspec.ValidationError):
        seat = msgspec.json.decode(store.records[election.KEY].value, type=old_seat)
    assert seat is None
